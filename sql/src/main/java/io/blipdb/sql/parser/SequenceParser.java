package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.SchemaStatement.CreateSequence;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Parses MariaDB's CREATE SEQUENCE, and its functions, whose first two arguments become a database and a name. */
final class SequenceParser {
    private static final ImmutableSet<String> FUNCTION_NAMES = Keywords.splitWords("NEXTVAL LASTVAL SETVAL");
    private static final long DEFAULT_CACHE_SIZE = 1000;

    private SequenceParser() {}

    static CreateSequence parseCreateSequence(TokenCursor tokens, ExistingTableAction ifExists) {
        TableName name = NameParser.parseTableName(tokens);
        long increment = 1;
        Long minimum = null;
        Long maximum = null;
        Long start = null;
        long cacheSize = DEFAULT_CACHE_SIZE;
        boolean cycles = false;
        while (true) {
            if (tokens.accept("INCREMENT")) {
                increment = parseValue(tokens);
            } else if (tokens.accept("MINVALUE")) {
                minimum = parseValue(tokens);
            } else if (tokens.accept("MAXVALUE")) {
                maximum = parseValue(tokens);
            } else if (tokens.accept("START")) {
                start = parseValue(tokens);
            } else if (tokens.accept("CACHE")) {
                cacheSize = parseValue(tokens);
            } else if (tokens.accept("NOCACHE")) {
                cacheSize = 0;
            } else if (tokens.accept("CYCLE")) {
                cycles = true;
            } else if (tokens.accept("NO")) {
                tokens.expectAny("MINVALUE", "MAXVALUE");
            } else if (!tokens.acceptAny("NOMINVALUE", "NOMAXVALUE", "NOCYCLE")
                    && TableOptionParser.parseTableOptions(tokens, true) == null) {
                return new CreateSequence(name, ifExists, increment, minimum, maximum, start, cacheSize, cycles);
            }
        }
    }

    static boolean isAtValueFor(TokenCursor tokens) {
        return (tokens.isAt("NEXT") || tokens.isAt("PREVIOUS")) && tokens.isAt(1, "VALUE") && tokens.isAt(2, "FOR");
    }

    /** Parses NEXT VALUE FOR or PREVIOUS VALUE FOR. */
    static FunctionCall parseValueFor(TokenCursor tokens) {
        String functionName = tokens.advance().keyword().equals("NEXT") ? "NEXTVAL" : "LASTVAL";
        tokens.expect("VALUE", "FOR");
        return new FunctionCall(functionName, parseName(tokens));
    }

    static FunctionCall parseArguments(TokenCursor tokens, String functionName) {
        List<ExpressionNode> arguments = new ArrayList<>(parseName(tokens));
        if (tokens.accept(",")) {
            arguments.addAll(tokens.parseList(ExpressionParser::parseExpression));
        }
        return new FunctionCall(functionName, List.copyOf(arguments));
    }

    /** A function looks for an unqualified sequence in the session's database, which need not be that of a view. */
    static void requireQualifiedNames(List<Token> viewTokens) {
        for (int index = 0; index + 2 < viewTokens.size(); index++) {
            String keywords = viewTokens.get(index).keyword() + " "
                    + viewTokens.get(index + 1).keyword();
            boolean precedesName = keywords.equals("VALUE FOR")
                    || (FUNCTION_NAMES.contains(viewTokens.get(index).keyword()) && keywords.endsWith("("));
            if (precedesName
                    && (index + 3 == viewTokens.size()
                            || !viewTokens.get(index + 3).keyword().equals("."))) {
                throw SqlException.unsupported("a sequence without its database in a view");
            }
        }
    }

    private static List<ExpressionNode> parseName(TokenCursor tokens) {
        TableName name = NameParser.parseTableName(tokens);
        return List.of(
                Literal.ofString(Objects.requireNonNullElse(name.database(), "")), Literal.ofString(name.name()));
    }

    private static long parseValue(TokenCursor tokens) {
        tokens.acceptAny("BY", "WITH", "=");
        return tokens.accept("-") ? -LiteralParser.parseLong(tokens) : LiteralParser.parseLong(tokens);
    }
}
