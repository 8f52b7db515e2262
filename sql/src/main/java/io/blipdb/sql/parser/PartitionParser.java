package io.blipdb.sql.parser;

/** Consumes partitioning clauses, so that dumps and migrations run. The table is stored without partitions. */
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

    /** Consumes the actions of ALTER TABLE that define partitions and keep all rows. */
    static boolean acceptRepartitioning(TokenCursor tokens) {
        if (tokens.acceptSequence("REORGANIZE", "PARTITION")) {
            tokens.parseList(NameParser::parseIdentifier);
            tokens.expect("INTO");
        } else if (!tokens.acceptSequence("ADD", "PARTITION")) {
            return false;
        }
        if (tokens.accept("PARTITIONS")) {
            LiteralParser.parseLong(tokens);
        } else {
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
