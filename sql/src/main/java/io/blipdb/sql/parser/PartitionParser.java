package io.blipdb.sql.parser;

/** Consumes the PARTITION BY clause of CREATE TABLE, so that dumps load. The table is stored without partitions. */
final class PartitionParser {
    private PartitionParser() {}

    static boolean acceptPartitioning(TokenCursor tokens) {
        if (!acceptScheme(tokens, "PARTITION")) {
            return false;
        }
        acceptScheme(tokens, "SUBPARTITION");
        if (tokens.isAt("(") && tokens.isAt(1, "PARTITION")) {
            skipParenthesized(tokens);
        }
        return true;
    }

    private static boolean acceptScheme(TokenCursor tokens, String keyword) {
        if (!tokens.acceptSequence(keyword, "BY")) {
            return false;
        }
        tokens.accept("LINEAR");
        tokens.expectAny("HASH", "KEY", "RANGE", "LIST");
        if (!tokens.accept("COLUMNS") && TableOptionParser.acceptOption(tokens, "ALGORITHM")) {
            LiteralParser.parseLong(tokens);
        }
        skipParenthesized(tokens);
        if (tokens.accept(keyword + "S")) {
            LiteralParser.parseLong(tokens);
        }
        return true;
    }

    private static void skipParenthesized(TokenCursor tokens) {
        tokens.expect("(");
        for (int depth = 1; depth > 0; tokens.advance()) {
            if (tokens.isAt(TokenType.END)) {
                throw tokens.createError("expected )");
            }
            depth += tokens.peek().getNestingChange();
        }
    }
}
