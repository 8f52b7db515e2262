package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.StoredExpression;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Produces the text that the catalog stores: free of comments, and independent of the session's sql_mode. */
final class StoredText {
    private StoredText() {}

    static StoredExpression parseStoredExpression(TokenCursor tokens, Function<TokenCursor, ExpressionNode> rule) {
        List<Token> consumedTokens = new ArrayList<>();
        ExpressionNode expression = tokens.parseRecorded(rule, consumedTokens);
        return new StoredExpression(expression, formatTokens(consumedTokens, tokens, false));
    }

    /** Formats a query, whose labels depend on {@link ClientText#TEXT_MARKER}. */
    static String formatTokens(List<Token> consumedTokens, TokenCursor tokens) {
        return formatTokens(consumedTokens, tokens, true);
    }

    static String formatTokens(List<Token> consumedTokens, TokenCursor tokens, boolean keepsTextMarkers) {
        StringBuilder text = new StringBuilder();
        int previousEnd = consumedTokens.getFirst().start();
        for (Token token : consumedTokens) {
            String gap =
                    token.start() > previousEnd ? tokens.getTextFrom(previousEnd, token.start() - previousEnd) : "";
            text.append(gap.isEmpty() || (keepsTextMarkers && gap.equals(ClientText.TEXT_MARKER)) ? gap : " ")
                    .append(formatToken(token, tokens));
            previousEnd = token.end();
        }
        return text.toString();
    }

    private static String formatToken(Token token, TokenCursor tokens) {
        if (token.keyword().equals("?")) {
            throw tokens.createError("a stored definition cannot contain a placeholder");
        }
        if (token.keyword().equals("||") && tokens.getOptions().pipesAsConcat()) {
            throw SqlException.unsupported("|| as concatenation in a stored definition");
        }
        if (token.type() == TokenType.QUOTED_IDENTIFIER) {
            return '`' + token.name().replace("`", "``") + '`';
        }
        if (token.type() != TokenType.STRING) {
            return tokens.getTextFrom(token.start(), token.end() - token.start());
        }
        String value = token.getString();
        return SqlText.hasRawBytes(value)
                ? " 0x" + HexFormat.of().formatHex(SqlText.encode(value))
                : quoteString(value);
    }

    static String quoteString(String value) {
        return "'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
    }
}
