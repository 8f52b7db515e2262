package io.blipdb.sql.parser;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.parser.tree.Partitioning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses partitioning clauses. The table is stored without partitions, so their storage options are skipped. */
final class PartitionParser {
    private PartitionParser() {}

    /** Returns null if no PARTITION BY follows. */
    static @Nullable Partitioning parsePartitioning(TokenCursor tokens) {
        Partitioning scheme = parseScheme(tokens, "PARTITION");
        if (scheme == null) {
            return null;
        }
        parseScheme(tokens, "SUBPARTITION");
        return new Partitioning(scheme.method(), scheme.key(), List.of(), parseDefinitions(tokens));
    }

    /** Parses an action of ALTER TABLE that defines partitions and keeps all rows, or returns null. */
    static @Nullable Partitioning parseRepartitioning(TokenCursor tokens) {
        List<String> replacedNames = List.of();
        if (tokens.acceptSequence("REORGANIZE", "PARTITION")) {
            replacedNames = tokens.parseList(NameParser::parseIdentifier);
            tokens.expect("INTO");
        } else if (!tokens.acceptSequence("ADD", "PARTITION")) {
            return null;
        }
        if (tokens.accept("PARTITIONS")) {
            LiteralParser.parseLong(tokens);
        } else if (!tokens.isAt("(") || !tokens.isAt(1, "PARTITION")) {
            throw tokens.createError("expected partition definitions");
        }
        return new Partitioning(null, List.of(), replacedNames, parseDefinitions(tokens));
    }

    @CanIgnoreReturnValue
    private static @Nullable Partitioning parseScheme(TokenCursor tokens, String keyword) {
        if (!tokens.acceptSequence(keyword, "BY")) {
            return null;
        }
        tokens.accept("LINEAR");
        String method = tokens.expectAny("HASH", "KEY", "RANGE", "LIST");
        if (tokens.accept("COLUMNS")) {
            method += " COLUMNS";
        } else if (TableOptionParser.acceptOption(tokens, "ALGORITHM")) {
            LiteralParser.parseLong(tokens);
        }
        List<String> key = tokens.acceptSequence("(", ")") ? List.of() : parseTuple(tokens);
        if (tokens.accept(keyword + "S")) {
            LiteralParser.parseLong(tokens);
        }
        return new Partitioning(method, key, List.of(), List.of());
    }

    private static List<Partitioning.Partition> parseDefinitions(TokenCursor tokens) {
        List<Partitioning.Partition> partitions = new ArrayList<>();
        if (tokens.isAt("(") && tokens.isAt(1, "PARTITION")) {
            tokens.expect("(");
            do {
                tokens.expect("PARTITION");
                String name = NameParser.parseIdentifier(tokens);
                tokens.rejectUnsupported("a LIST partition that is ", "DEFAULT");
                if (tokens.acceptSequence("VALUES", "IN")) {
                    partitions.add(new Partitioning.Partition(
                            name, tokens.parseParenthesizedList(PartitionParser::parseValue)));
                } else if (tokens.accept("VALUES")) {
                    tokens.expect("LESS", "THAN");
                    partitions.add(new Partitioning.Partition(name, List.of(parseValue(tokens))));
                }
                skipOptions(tokens);
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        return List.copyOf(partitions);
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
        for (int depth = 0; depth > 0 || !(tokens.isAt(",") || tokens.isAt(")")); ) {
            if (tokens.isAt(TokenType.END)) {
                throw tokens.createError("expected )");
            }
            if (tokens.accept("SUBPARTITION")) {
                NameParser.parseIdentifierOrString(tokens);
            } else if (TableOptionParser.acceptOption(tokens, "ENGINE")) {
                ReplicaClause.parseEngine(tokens);
            } else {
                depth += tokens.advance().getNestingChange();
            }
        }
    }
}
