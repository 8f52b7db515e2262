package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.Statement;
import java.util.function.Function;

/** Parses text whose literals stay in place. Text statements of clients go through {@link StatementShape}. */
public final class SqlParser {
    private SqlParser() {}

    /** Parses exactly one statement, which may contain placeholders. */
    public static ParsedStatement parsePrepared(String sql, ParserOptions options) {
        TokenReader reader = new TokenReader(sql, 0, options, new int[0], true);
        TokenCursor tokens = new TokenCursor(reader);
        Statement statement = StatementParser.parseStatement(tokens);
        for (Token token = reader.readToken(); token.start() < sql.length(); token = reader.readToken()) {
            if (token.type() != TokenType.END) {
                throw SyntaxErrors.createError(sql, token.start(), "expected a single statement");
            }
        }
        return new ParsedStatement(statement, tokens.getParameterCount());
    }

    /** Parses an expression stored in the catalog. */
    public static ExpressionNode parseExpression(String text) {
        return parseStoredText(text, ExpressionParser::parseExpression);
    }

    /** Parses a query stored in the catalog. */
    public static Query parseQuery(String text) {
        return parseStoredText(text, QueryParser::parseQuery);
    }

    private static <T> T parseStoredText(String text, Function<TokenCursor, T> rule) {
        return StoredDefinitions.readDefinition(() -> {
            TokenCursor tokens = openStoredText(text);
            T result = rule.apply(tokens);
            StatementParser.expectEnd(tokens);
            return result;
        });
    }

    static TokenCursor openStoredText(String text) {
        return new TokenCursor(new TokenReader(text, 0, ParserOptions.DEFAULT, new int[0], false));
    }
}
