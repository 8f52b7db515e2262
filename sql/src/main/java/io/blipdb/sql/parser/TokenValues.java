package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.LiteralKind;
import java.math.BigDecimal;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Converts the text of a token, {@code sql[start, end)}, to its value. */
final class TokenValues {
    static final int MAX_SAFE_LONG_DIGITS = 18;

    /** MySQL's limit for exact literals. It also bounds the quadratic cost of converting digits. */
    private static final int MAX_DECIMAL_DIGITS = 81;

    private TokenValues() {}

    /** Returns null if {@code type} is not that of a literal. */
    static @Nullable Literal readLiteral(TokenType type, String sql, int start, int end, ParserOptions options) {
        return switch (type) {
            case STRING -> Literal.ofString(unquote(sql, start, end, !options.noBackslashEscapes()));
            case INTEGER ->
                end - start <= MAX_SAFE_LONG_DIGITS
                        ? Literal.ofInteger(Long.parseLong(sql, start, end, 10))
                        : readLargeInteger(sql.substring(start, end));
            case DECIMAL -> readDecimal(sql.substring(start, end));
            case DOUBLE -> readDouble(sql.substring(start, end));
            case HEXADECIMAL -> new Literal(LiteralKind.HEXADECIMAL, readPaddedDigits(sql, start, end, 2));
            case BIT ->
                new Literal(LiteralKind.BIT, convertBitsToHexadecimal(readPaddedDigits(sql, start, end, Byte.SIZE)));
            case WORD, QUALIFIED_WORD, QUOTED_IDENTIFIER, AT_NAME, SYMBOL, END -> null;
        };
    }

    /** Returns the name that the token spells, or an empty string if it spells none. */
    static String readName(TokenType type, String sql, int start, int end) {
        return switch (type) {
            case WORD, QUALIFIED_WORD -> sql.substring(start, end);
            case QUOTED_IDENTIFIER -> unquote(sql, start, end, false);
            case AT_NAME ->
                Lexer.isQuote(sql.charAt(end - 1))
                        ? unquote(sql, start + 1, end, false)
                        : sql.substring(start + 1, end);
            case STRING, INTEGER, DECIMAL, DOUBLE, HEXADECIMAL, BIT, SYMBOL, END -> "";
        };
    }

    static String unquote(String sql, int start, int end, boolean backslashEscapes) {
        char quote = sql.charAt(start);
        String content = sql.substring(start + 1, end - 1);
        if (content.indexOf(quote) < 0 && content.indexOf('\\') < 0) {
            return content;
        }
        StringBuilder value = new StringBuilder(content.length());
        int index = 0;
        while (index < content.length()) {
            char character = content.charAt(index++);
            if (character == '\\' && backslashEscapes) {
                appendEscaped(value, content.charAt(index++));
            } else {
                value.append(character);
                index += character == quote ? 1 : 0;
            }
        }
        return value.toString();
    }

    private static void appendEscaped(StringBuilder value, char escaped) {
        // The backslash stays before a wildcard so that LIKE sees it.
        if (escaped == '%' || escaped == '_') {
            value.append('\\');
        }
        value.append((char) EscapeSequences.resolveEscape(escaped));
    }

    private static Literal readLargeInteger(String digits) {
        Literal literal = readDecimal(digits);
        if (literal.value() instanceof BigDecimal value && value.unscaledValue().bitLength() <= Long.SIZE) {
            long bits = value.longValue();
            return new Literal(bits < 0 ? LiteralKind.UNSIGNED_INTEGER : LiteralKind.INTEGER, bits);
        }
        return literal;
    }

    private static Literal readDecimal(String text) {
        String significant = CharMatcher.is('0').trimLeadingFrom(text);
        int pointIndex = significant.indexOf('.');
        int integerLength = pointIndex < 0 ? significant.length() : pointIndex;
        if (integerLength > MAX_DECIMAL_DIGITS) {
            if (!StoredDefinitions.isReading()) {
                throw RefusedOperands.OVERLONG_DECIMAL_LITERAL.createError();
            }
            return readDouble(text);
        }
        // MySQL stores both parts in groups of nine digits, and truncates the fraction to the remaining groups.
        int maxScale = MAX_DECIMAL_DIGITS - 9 * Math.ceilDiv(Math.max(integerLength, text.startsWith(".") ? 0 : 1), 9);
        int end = Math.min(significant.length(), integerLength + 1 + maxScale);
        return new Literal(LiteralKind.DECIMAL, new BigDecimal("0" + significant.substring(0, end)));
    }

    private static Literal readDouble(String text) {
        double value = Double.parseDouble(text);
        if (Double.isInfinite(value)) {
            throw new SqlException(
                    ErrorCode.ILLEGAL_VALUE_FOR_TYPE, "double", Ascii.truncate(text, MAX_DECIMAL_DIGITS, "..."));
        }
        return new Literal(LiteralKind.DOUBLE, value);
    }

    /** Reads the digits of {@code 0x12} or {@code x'12'}, padded on the left to whole bytes. */
    private static String readPaddedDigits(String sql, int start, int end, int digitsPerByte) {
        String digits = sql.substring(start + 2, sql.charAt(start) == '0' ? end : end - 1);
        return "0".repeat(Math.floorMod(-digits.length(), digitsPerByte)) + digits;
    }

    private static String convertBitsToHexadecimal(String bits) {
        byte[] bytes = new byte[bits.length() / Byte.SIZE];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) Integer.parseInt(bits, index * Byte.SIZE, (index + 1) * Byte.SIZE, 2);
        }
        return HexFormat.of().formatHex(bytes);
    }
}
