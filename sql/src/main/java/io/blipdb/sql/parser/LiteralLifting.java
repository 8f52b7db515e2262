package io.blipdb.sql.parser;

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
        FIXED_CLAUSE("SELECT GROUP HAVING WINDOW ORDER"),
        /** Ends such a clause. */
        LIFTED_CLAUSE("FROM WHERE LIMIT UPDATE"),
        /** A literal or parenthesis that follows is an ordinary operand. */
        OPERATOR("AND OR XOR NOT BETWEEN LIKE IN CASE WHEN THEN ELSE DIV MOD INTERVAL OFFSET ON VALUES VALUE"),
        /** The literals in the parentheses that follow are ordinary operands. */
        TRANSPARENT(
                "AS JOIN UNION ALL ANY SOME EXISTS ROW IF IFNULL NULLIF COALESCE GREATEST LEAST ABS CONCAT CONCAT_WS LOWER UPPER HEX UNHEX MD5 UUID_TO_BIN FIND_IN_SET DATE_ADD DATE_SUB TIMESTAMPADD JSON_OBJECT JSON_ARRAY JSON_SET LAST_INSERT_ID"),
        /** Drivers put it before a byte array. */
        BINARY_INTRODUCER("_BINARY"),
        OTHER("");

        private final String words;

        Role(String words) {
            this.words = words;
        }
    }

    private record Entry(String word, Role role, @Nullable Entry next) {}

    private static final int NOT_FIXED = Integer.MAX_VALUE;
    private static final int BUCKET_COUNT = 512;

    /** A hash table that is probed with a range of the statement text, which avoids a string for each word. */
    private static final @Nullable Entry[] BUCKETS = createBuckets();

    private int depth;
    private int fixedDepth = NOT_FIXED;
    private boolean fixedByClause;
    private Role previousRole = Role.OTHER;

    /** Returns whether a literal that follows the tokens seen so far can be lifted. */
    boolean canLiftNext() {
        return previousRole != Role.OTHER && previousRole != Role.TRANSPARENT && fixedDepth == NOT_FIXED;
    }

    boolean isAfterBinaryIntroducer() {
        return previousRole == Role.BINARY_INTRODUCER;
    }

    void observeToken(TokenType type, String sql, int start, int end) {
        if (type == TokenType.WORD) {
            previousRole = findRole(sql, start, end);
            observeWord(previousRole);
        } else if (type == TokenType.SYMBOL) {
            char symbol = sql.charAt(start);
            observeSymbol(symbol);
            boolean jsonPathOperator = symbol == '-' && end - start > 1;
            previousRole = symbol == ')' || jsonPathOperator ? Role.OTHER : Role.OPERATOR;
        } else {
            previousRole = Role.OTHER;
        }
    }

    private void observeWord(Role role) {
        if (role == Role.FIXED_CLAUSE && fixedDepth == NOT_FIXED) {
            fixedDepth = depth;
            fixedByClause = true;
        } else if (role == Role.LIFTED_CLAUSE && fixedByClause && fixedDepth == depth) {
            fixedDepth = NOT_FIXED;
        }
    }

    private void observeSymbol(char symbol) {
        if (symbol == '(') {
            depth++;
            if (previousRole == Role.OTHER && fixedDepth == NOT_FIXED) {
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
