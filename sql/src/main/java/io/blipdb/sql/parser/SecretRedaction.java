package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.SqlException;
import java.util.regex.Pattern;

/** Makes the text of a statement fit for the audit log, which keeps account names and values but no password. */
public final class SecretRedaction {
    private static final Pattern SECRET_WORD = Pattern.compile("(?i)identified|password");

    private SecretRedaction() {}

    /**
     * Returns {@code sql} without comments, cut after the token that passes {@code maxLength}. Each string from a token that
     * contains IDENTIFIED or PASSWORD to the end becomes {@code ?}, apart from the account names of an account statement.
     */
    public static String redactStatement(String sql, ParserOptions options, boolean isAccountStatement, int maxLength) {
        var text = new StringBuilder();
        var lexer = new Lexer(sql, 0, options);
        boolean hidesStrings = false;
        boolean expectsAccount = false;
        int previousEnd = 0;
        try {
            for (TokenType type = lexer.scanToken();
                    type != TokenType.END && text.length() <= maxLength;
                    type = lexer.scanToken()) {
                if (lexer.getStart() > previousEnd && !text.isEmpty()) {
                    text.append(' ');
                }
                previousEnd = lexer.getEnd();
                String token = sql.substring(lexer.getStart(), Math.min(previousEnd, lexer.getStart() + maxLength + 1));
                hidesStrings |= SECRET_WORD.matcher(token).find();
                boolean isString = type == TokenType.STRING || type == TokenType.HEXADECIMAL || type == TokenType.BIT;
                text.append(isString && hidesStrings && !expectsAccount ? "?" : token);
                expectsAccount = isAccountStatement && precedesAccountName(token);
            }
        } catch (SqlException _) {
            text.append(" ...");
        }
        return text.toString();
    }

    private static boolean precedesAccountName(String token) {
        return switch (Ascii.toUpperCase(token)) {
            case ",", "USER", "EXISTS", "FOR", "TO", "FROM", "ROLE" -> true;
            default -> false;
        };
    }
}
