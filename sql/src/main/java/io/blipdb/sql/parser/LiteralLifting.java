package io.blipdb.sql.parser;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the tokens alone, which literals can become parameters without changing a statement's meaning.
 *
 * <p>A literal stays if it can name or type a result column (select list), be a position or be matched structurally
 * (GROUP BY, HAVING, WINDOW, ORDER BY), fix a result type ({@code ROUND(x, 2)}, {@code CHAR(8)}) or be required by the
 * grammar ({@code DATE '...'}). The rules list what is safe, so an omission costs a cache entry, never an answer.
 */
final class LiteralLifting {
    private enum Role {
        /** Starts a clause whose literals stay. */
        FIXED_CLAUSE("GROUP HAVING WINDOW RETURNING"),
        /** The same, except within a RANKING. */
        ORDER_CLAUSE("ORDER"),
        /** Applications sort by this function to keep the order of an IN list. */
        RANKING("FIELD"),
        DEDUPLICATION("DISTINCT DISTINCTROW"),
        /** The same, unless nothing depends on the text of the list. */
        SELECT_LIST("SELECT"),
        /** Ends such a clause. */
        LIFTED_CLAUSE("FROM WHERE LIMIT UPDATE"),
        /** A literal or parenthesis that follows is an ordinary operand. */
        OPERATOR("AND OR XOR NOT BETWEEN LIKE IN CASE WHEN THEN ELSE DIV MOD INTERVAL OFFSET ON VALUES VALUE"),
        /** The literals in the parentheses that follow are ordinary operands. */
        TRANSPARENT(
                "AS JOIN UNION ALL ANY SOME EXISTS ROW IF IFNULL NULLIF COALESCE GREATEST LEAST ABS CONCAT CONCAT_WS LOWER UPPER HEX UNHEX MD5 UUID_TO_BIN FIND_IN_SET DATE_ADD DATE_SUB TIMESTAMPADD JSON_OBJECT JSON_ARRAY JSON_SET JSON_INSERT JSON_REPLACE JSON_ARRAY_APPEND JSON_MERGE_PATCH JSON_CONTAINS LAST_INSERT_ID"),
        /** A literal that starts the first argument is an ordinary operand. */
        CONVERSION(
                "CAST CONVERT FROM_UNIXTIME STR_TO_DATE DATE REPLACE TRIM SHA1 SHA2 CRC32 INET_ATON INET6_ATON FROM_BASE64 AES_ENCRYPT"),
        /** Drivers put it before a byte array. */
        BINARY_INTRODUCER("_BINARY"),
        /** The arguments of the procedure are ordinary operands. */
        CALL("CALL"),
        OTHER("");

        private final String words;

        Role(String words) {
            this.words = words;
        }
    }

    private record Entry(String word, Role role, @Nullable Entry next) {}

    private static final Set<Role> NAME_ROLES =
            EnumSet.of(Role.OTHER, Role.CONVERSION, Role.RANKING, Role.DEDUPLICATION);
    private static final int NOT_FIXED = Integer.MAX_VALUE;
    private static final int BUCKET_COUNT = 512;

    /** A hash table that is probed with a range of the statement text, which avoids a string for each word. */
    private static final @Nullable Entry[] BUCKETS = createBuckets();

    private final @Nullable SelectListLookahead lookahead;
    private final boolean ignoresLabels;

    /** Decides within a subquery of the top-level select list, or within ORDER BY FIELD(...). */
    private @Nullable LiteralLifting nested;

    private boolean isInTopSelectList;
    private boolean isAtFirstArgument;
    private boolean isAtProcedureName;
    private boolean isInTopOrderClause;
    private boolean mayMatchOrderItems;
    private int depth;
    private int fixedDepth = NOT_FIXED;
    private boolean fixedByClause;
    private Role previousRole = Role.OTHER;

    /**
     * {@code lookahead} is null for a nested instance. With {@code ignoresLabels}, the plan need not name its columns.
     */
    LiteralLifting(@Nullable SelectListLookahead lookahead, boolean ignoresLabels) {
        this.lookahead = lookahead;
        this.ignoresLabels = ignoresLabels;
    }

    /** Returns whether a literal that follows the tokens seen so far can be lifted. */
    boolean canLiftNext() {
        if (nested != null) {
            return nested.canLiftNext();
        }
        return isAtFirstArgument || (fixedDepth == NOT_FIXED && !isAfterName() && previousRole != Role.TRANSPARENT);
    }

    boolean isAfterBinaryIntroducer() {
        return previousRole == Role.BINARY_INTRODUCER;
    }

    void observeToken(TokenType type, String sql, int start, int end) {
        boolean startsRanking = previousRole == Role.RANKING && sql.charAt(start) == '(' && depth == 0;
        isAtFirstArgument = false;
        if (type == TokenType.WORD) {
            previousRole = findRole(sql, start, end);
            observeWord(previousRole, end);
        } else if (type == TokenType.SYMBOL) {
            char symbol = sql.charAt(start);
            observeSymbol(symbol);
            boolean jsonPathOperator = symbol == '-' && end - start > 1;
            previousRole = symbol == ')' || jsonPathOperator ? Role.OTHER : Role.OPERATOR;
        } else {
            previousRole = Role.OTHER;
        }
        if (nested != null) {
            nested.observeToken(type, sql, start, end);
            nested = nested.depth < 0 ? null : nested;
        } else if (startsRanking && isInTopOrderClause && !mayMatchOrderItems) {
            nested = new LiteralLifting(null, false);
        }
    }

    private boolean isAfterName() {
        return NAME_ROLES.contains(previousRole);
    }

    private void observeWord(Role role, int end) {
        mayMatchOrderItems |= role == Role.FIXED_CLAUSE || role == Role.DEDUPLICATION;
        isAtProcedureName |= role == Role.CALL;
        if (role == Role.SELECT_LIST) {
            observeSelect(end);
        } else if (role == Role.FIXED_CLAUSE || role == Role.ORDER_CLAUSE) {
            isInTopOrderClause |= role == Role.ORDER_CLAUSE && depth == 0;
            isInTopSelectList &= depth > 0;
            startFixedClause();
        } else if (role == Role.LIFTED_CLAUSE && fixedByClause && fixedDepth == depth) {
            fixedDepth = NOT_FIXED;
            isInTopSelectList = false;
        }
    }

    private void observeSelect(int end) {
        if (depth == 0 && fixedDepth == NOT_FIXED) {
            if (ignoresLabels && isTextIrrelevant(end)) {
                return;
            }
            isInTopSelectList = true;
        } else if (depth > 0 && isInTopSelectList && nested == null && isTextIrrelevant(end)) {
            nested = new LiteralLifting(null, false);
        }
        startFixedClause();
    }

    private boolean isTextIrrelevant(int offset) {
        return lookahead != null && lookahead.isTextIrrelevant(offset, depth);
    }

    private void startFixedClause() {
        if (fixedDepth == NOT_FIXED) {
            fixedDepth = depth;
            fixedByClause = true;
        }
    }

    private void observeSymbol(char symbol) {
        if (symbol == '(') {
            depth++;
            if (isAtProcedureName) {
                isAtProcedureName = false;
            } else if (isAfterName() && fixedDepth == NOT_FIXED) {
                isAtFirstArgument = previousRole == Role.CONVERSION;
                fixedDepth = depth;
                fixedByClause = false;
            }
        } else if (symbol == ')' && --depth < fixedDepth) {
            fixedDepth = NOT_FIXED;
        }
    }

    private static Role findRole(String sql, int start, int end) {
        for (Entry entry = BUCKETS[getBucketIndex(sql, start, end)]; entry != null; entry = entry.next()) {
            if (Keywords.matchesKeyword(sql, start, end, entry.word())) {
                return entry.role();
            }
        }
        return Role.OTHER;
    }

    private static int getBucketIndex(String text, int start, int end) {
        return (((text.charAt(start) | ' ') * 31 + (text.charAt(end - 1) | ' ')) * 31 + end - start)
                & (BUCKET_COUNT - 1);
    }

    private static @Nullable Entry[] createBuckets() {
        @Nullable Entry[] buckets = new Entry[BUCKET_COUNT];
        for (Role role : Role.values()) {
            for (String word : Keywords.splitWords(role.words)) {
                int index = getBucketIndex(word, 0, word.length());
                buckets[index] = new Entry(word, role, buckets[index]);
            }
        }
        return buckets;
    }
}
