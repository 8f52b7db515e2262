package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.TokenCursor.TextRange;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Marks the value of ALGORITHM, LOCK, ENGINE or a storage option, which a replica could reject or execute differently. */
public final class ReplicaClause {
    private final String replacement;

    private ReplicaClause(String replacement) {
        this.replacement = replacement;
    }

    /** Consumes the value of ALGORITHM or LOCK, which is one of {@code keywords}. */
    static String parseMethod(TokenCursor tokens, String... keywords) {
        int start = tokens.peek().start();
        String method = tokens.expectAny(keywords);
        // Every server can copy a table, and some changes succeed only that way.
        if (!method.equals("COPY")) {
            tokens.recordRange(new ReplicaClause("DEFAULT"), start);
        }
        return method;
    }

    static String parseEngine(TokenCursor tokens) {
        int start = tokens.peek().start();
        // A quoted name needs no whitespace beside it.
        String replacement = tokens.isAt(TokenType.WORD) ? "InnoDB" : " InnoDB ";
        String engine = NameParser.parseIdentifierOrString(tokens);
        tokens.recordRange(new ReplicaClause(replacement), start);
        return engine;
    }

    /** Consumes a value with {@code rule}, and marks it to be logged as {@code replacement}. */
    static void parseValue(TokenCursor tokens, String replacement, Consumer<TokenCursor> rule) {
        int start = tokens.peek().start();
        rule.accept(tokens);
        tokens.recordRange(new ReplicaClause(replacement), start);
    }

    /** Returns the statement {@code sql} with values that any replica supports. */
    public static String replaceValues(String sql, ParserOptions options) {
        var tokens = new TokenCursor(new TokenReader(sql, 0, options, new int[0], true));
        IdentityHashMap<Object, TextRange> ranges = tokens.trackRanges();
        try {
            StatementParser.parseStatement(tokens);
        } catch (SqlException _) {
            // The statement was prepared under other parser options.
            return sql;
        }
        Map<TextRange, String> replacements =
                new TreeMap<>(Comparator.comparingInt(TextRange::start).reversed());
        ranges.forEach((node, range) -> {
            if (node instanceof ReplicaClause clause) {
                replacements.put(range, clause.replacement);
            }
        });
        var text = new StringBuilder(sql);
        replacements.forEach((range, replacement) -> text.replace(range.start(), range.end(), replacement));
        return text.toString();
    }
}
