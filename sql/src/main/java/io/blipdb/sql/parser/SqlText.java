package io.blipdb.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.HexFormat;

/**
 * Lossless conversion between the bytes of a statement and a string. Dumps and drivers put arbitrary bytes in string
 * literals, so each byte {@code b} that is not valid UTF-8 is carried as the unpaired surrogate {@code U+DC00 + b}.
 */
public final class SqlText {
    private static final int RAW_BYTE_BASE = 0xDC00;
    public static final char REPLACEMENT_CHARACTER = 0xFFFD;

    public static final int MAX_NAME_LENGTH = 64;

    private SqlText() {}

    /** Returns whether a schema object can have {@code name}. */
    public static boolean isValidName(String name) {
        return !name.isEmpty()
                && name.length() <= MAX_NAME_LENGTH
                && !name.endsWith(" ")
                && name.chars().noneMatch(unit -> unit == 0 || Character.isSurrogate((char) unit));
    }

    public static String decode(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
        CharBuffer output = CharBuffer.allocate(length);
        while (decoder.decode(input, output, true).isError()) {
            output.put((char) (RAW_BYTE_BASE + Byte.toUnsignedInt(input.get())));
        }
        return output.flip().toString();
    }

    /** The inverse of {@link #decode}. */
    public static byte[] encode(String text) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(text.length());
        int runStart = 0;
        for (int index = 0; index < text.length(); index++) {
            if (isRawByte(text, index)) {
                output.writeBytes(text.substring(runStart, index).getBytes(UTF_8));
                output.write(text.charAt(index) - RAW_BYTE_BASE);
                runStart = index + 1;
            }
        }
        output.writeBytes(text.substring(runStart).getBytes(UTF_8));
        return output.toByteArray();
    }

    public static String quoteIdentifier(String identifier) {
        return "`" + identifier.replace("`", "``") + "`";
    }

    /** Returns a literal with the same bytes as the string literal {@code quotedText}, which may have backslash escapes. */
    public static String formatHexadecimalLiteral(String quotedText) {
        byte[] bytes = encode(TokenValues.unquote(quotedText, 0, quotedText.length(), true));
        return " X'" + HexFormat.of().formatHex(bytes) + "'";
    }

    public static boolean hasRawBytes(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (isRawByte(text, index)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isRawByte(String text, int index) {
        return Character.isLowSurrogate(text.charAt(index))
                && (index == 0 || !Character.isHighSurrogate(text.charAt(index - 1)));
    }
}
