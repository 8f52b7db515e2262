package io.blipdb.sql.parser;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.parser.tree.Partitioning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses partitioning clauses. The table is stored without partitions, so only the values that they admit matter. */
final class PartitionParser {
    private PartitionParser() {}

    /** Returns null if no PARTITION BY follows. */
    static @Nullable Partitioning parsePartitioning(TokenCursor tokens) {
        List<String> key = parseScheme(tokens, "PARTITION");
        if (key == null) {
            return null;
        }
        parseScheme(tokens, "SUBPARTITION");
        return parseDefinitions(tokens, key, false);
    }

    /** Parses an action of ALTER TABLE that defines partitions and keeps all rows, or returns null. */
    static @Nullable Partitioning parseRepartitioning(TokenCursor tokens) {
        boolean reorganizes = tokens.acceptSequence("REORGANIZE", "PARTITION");
        if (reorganizes) {
            tokens.parseList(NameParser::parseIdentifier);
            tokens.expect("INTO");
        } else if (!tokens.acceptSequence("ADD", "PARTITION")) {
            return null;
        }
        if (tokens.accept("PARTITIONS")) {
            LiteralParser.parseLong(tokens);
        } else if (!tokens.isAt("(") || !tokens.isAt(1, "PARTITION")) {
            throw tokens.createError("expected partition definitions");
        }
        return parseDefinitions(tokens, null, reorganizes);
    }

    @CanIgnoreReturnValue
    private static @Nullable List<String> parseScheme(TokenCursor tokens, String keyword) {
        if (!tokens.acceptSequence(keyword, "BY")) {
            return null;
        }
        tokens.accept("LINEAR");
        tokens.expectAny("HASH", "KEY", "RANGE", "LIST");
        if (!tokens.accept("COLUMNS") && TableOptionParser.acceptOption(tokens, "ALGORITHM")) {
            LiteralParser.parseLong(tokens);
        }
        List<String> key = tokens.acceptSequence("(", ")") ? List.of() : parseTuple(tokens);
        if (tokens.accept(keyword + "S")) {
            LiteralParser.parseLong(tokens);
        }
        return key;
    }

    private static Partitioning parseDefinitions(TokenCursor tokens, @Nullable List<String> key, boolean reorganizes) {
        List<List<String>> values = new ArrayList<>();
        boolean isList = false;
        if (tokens.isAt("(") && tokens.isAt(1, "PARTITION")) {
            tokens.expect("(");
            do {
                tokens.expect("PARTITION");
                NameParser.parseIdentifier(tokens);
                if (tokens.acceptSequence("VALUES", "IN")) {
                    isList = true;
                    values.addAll(tokens.parseParenthesizedList(PartitionParser::parseValue));
                } else if (tokens.accept("VALUES")) {
                    tokens.expect("LESS");
                    tokens.expect("THAN");
                    values = new ArrayList<>(List.of(parseValue(tokens)));
                }
                skipOptions(tokens);
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        return new Partitioning(key, isList, reorganizes, values);
    }

    private static List<String> parseValue(TokenCursor tokens) {
        return tokens.isAt("(") ? parseTuple(tokens) : List.of(parseElement(tokens));
    }

    private static List<String> parseTuple(TokenCursor tokens) {
        return tokens.parseParenthesizedList(PartitionParser::parseElement);
    }

    private static String parseElement(TokenCursor tokens) {
        return tokens.accept(Partitioning.MAXVALUE)
                ? Partitioning.MAXVALUE
                : StoredText.parseStoredExpression(tokens, ExpressionParser::parseExpression)
                        .text();
    }

    /** Skips the storage options and the subpartitions of one definition. */
    private static void skipOptions(TokenCursor tokens) {
        for (int depth = 0; depth > 0 || !(tokens.isAt(",") || tokens.isAt(")")); tokens.advance()) {
            if (tokens.isAt(TokenType.END)) {
                throw tokens.createError("expected )");
            }
            depth += tokens.peek().getNestingChange();
        }
    }
}
