package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;

/** Makes the text of a statement fit for a log. */
public final class LiteralRedaction {
    private LiteralRedaction() {}

    /**
     * Returns about the first {@code maxLength} characters of the statement at {@code offset}, with {@code ?} for each
     * literal and without comments. It ends before a token that is malformed.
     */
    public static String redactStatement(String sql, int offset, ParserOptions options, int maxLength) {
        StringBuilder text = new StringBuilder();
        Lexer lexer = new Lexer(sql, offset, options);
        int previousEnd = offset;
        try {
            for (TokenType type = lexer.scanToken();
                    !lexer.isTerminator(type) && text.length() < maxLength;
                    type = lexer.scanToken()) {
                if (lexer.getStart() > previousEnd && !text.isEmpty()) {
                    text.append(' ');
                }
                previousEnd = lexer.getEnd();
                switch (type) {
                    case STRING, INTEGER, DECIMAL, DOUBLE, HEXADECIMAL, BIT -> text.append('?');
                    case WORD, QUALIFIED_WORD, QUOTED_IDENTIFIER, AT_NAME, SYMBOL, END ->
                        text.append(sql, lexer.getStart(), Math.min(lexer.getEnd(), lexer.getStart() + maxLength));
                }
            }
        } catch (SqlException _) {
            text.append(" ...");
        }
        return text.toString();
    }
}
