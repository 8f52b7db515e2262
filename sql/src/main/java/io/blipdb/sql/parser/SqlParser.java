package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TriggerEvent;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    /** Returns the names that a query stored in the catalog uses. */
    public static ObjectReferences listReferences(String queryText) {
        return parseStoredText(queryText, tokens -> {
            ObjectReferences references = tokens.trackReferences();
            var _ = QueryParser.parseQuery(tokens);
            return references;
        });
    }

    /** Compiles a stored program of the catalog. Only a trigger has an {@code event}, and it has no parameters. */
    public static ProgramBody parseProgram(
            ProgramKind kind,
            @Nullable TriggerEvent event,
            String parameterText,
            String bodyText,
            ParserOptions options) {
        // The parameters can end with a comment that extends to the end of its line.
        var tokens =
                new TokenCursor(new TokenReader("(" + parameterText + "\n)" + bodyText, 0, options, new int[0], false));
        var grammar = new ProgramGrammar(tokens, kind, event);
        grammar.parseParameters();
        return grammar.compileBody();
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
