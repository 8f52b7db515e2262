package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;

/** A character set. Values are Java strings in every set; the set bounds their repertoire and defines their bytes. */
public enum CharacterSet {
    UTF8MB4(4),
    UTF8MB3(3),
    LATIN1(1),
    ASCII(1),
    BINARY(1);

    /** MySQL's latin1 is Windows-1252, with that code page's five unassigned bytes mapped to control characters. */
    private static final String LATIN1_CHARACTERS = buildLatin1Characters();

    private static final int MAX_QUOTED_BYTES = 32;

    private final int maxBytesPerCharacter;

    CharacterSet(int maxBytesPerCharacter) {
        this.maxBytesPerCharacter = maxBytesPerCharacter;
    }

    /** Returns the set called {@code name}, or throws error 1115. */
    public static CharacterSet forName(String name) {
        String canonicalName = Ascii.equalsIgnoreCase(name, "utf8") ? "utf8mb3" : name;
        for (CharacterSet characterSet : values()) {
            if (Ascii.equalsIgnoreCase(characterSet.name(), canonicalName)) {
                return characterSet;
            }
        }
        throw new SqlException(ErrorCode.UNKNOWN_CHARACTER_SET, name);
    }

    public String getName() {
        return Ascii.toLowerCase(name());
    }

    public int getMaxBytesPerCharacter() {
        return maxBytesPerCharacter;
    }

    public boolean isUnicode() {
        return maxBytesPerCharacter > 1;
    }

    public Collation getDefaultCollation() {
        return switch (this) {
            case UTF8MB4 -> Collation.UTF8MB4_0900_AI_CI;
            case UTF8MB3 -> Collation.UTF8MB3_GENERAL_CI;
            case LATIN1 -> Collation.LATIN1_SWEDISH_CI;
            case ASCII -> Collation.ASCII_GENERAL_CI;
            case BINARY -> Collation.BINARY;
        };
    }

    public Collation getBinaryCollation() {
        return this == BINARY ? Collation.BINARY : Collation.forName(name() + "_bin");
    }

    /** Encodes {@code text}, with a question mark for each character outside the set. BINARY passes UTF-8 through. */
    public byte[] encode(String text) {
        String supported = replaceUnsupported(text);
        if (this != LATIN1) {
            return supported.getBytes(UTF_8);
        }
        byte[] bytes = new byte[supported.length()];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) toLatin1(supported.charAt(i));
        }
        return bytes;
    }

    /**
     * Returns the bytes of {@code text}, a value of this set. A client of utf8mb3 or ascii can send other UTF-8, which
     * MySQL passes on unchanged.
     */
    public byte[] getValueBytes(String text) {
        return this == LATIN1 ? encode(text) : text.getBytes(UTF_8);
    }

    /** Decodes {@code bytes}, with U+FFFD for each malformed sequence. */
    public String decode(byte[] bytes) {
        if (this != LATIN1) {
            return new String(bytes, UTF_8);
        }
        char[] characters = new char[bytes.length];
        for (int i = 0; i < bytes.length; i++) {
            characters[i] = LATIN1_CHARACTERS.charAt(bytes[i] & 0xFF);
        }
        return new String(characters);
    }

    /** Like {@link #decode}, but throws error 3854 unless {@code bytes} are valid in this character set. */
    public String decodeStrictly(byte[] bytes) {
        String text = decode(bytes);
        if (!Arrays.equals(bytes, encode(text))) {
            throw new SqlException(
                    ErrorCode.CANNOT_CONVERT_STRING, Ascii.truncate(text, 64, "..."), "binary", getName());
        }
        return text;
    }

    /** Returns error 1300, which shows the start of {@code bytes}. */
    public SqlException createMalformedTextError(byte[] bytes) {
        return new SqlException(
                ErrorCode.INVALID_CHARACTER_STRING,
                getName(),
                HexFormat.of().withUpperCase().formatHex(bytes, 0, Math.min(bytes.length, MAX_QUOTED_BYTES)));
    }

    /** Returns {@code text} with a question mark for each character outside the set. */
    public String replaceUnsupported(String text) {
        if (this == UTF8MB4 || this == BINARY || CharMatcher.ascii().matchesAllOf(text)) {
            return text;
        }
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> result.appendCodePoint(contains(codePoint) ? codePoint : '?'));
        return result.toString();
    }

    /** Returns the length of {@link #encode}, for text within the set. A binary string has one character for each byte. */
    public long countBytes(String text) {
        long byteCount = text.length();
        for (int i = 0; isUnicode() && i < text.length(); i++) {
            byteCount += countUtf8Bytes(text.charAt(i)) - 1;
        }
        return byteCount;
    }

    /** Each half of a surrogate pair counts two bytes. */
    public static int countUtf8Bytes(char unit) {
        return unit < 0x80 ? 1 : unit < 0x800 || Character.isSurrogate(unit) ? 2 : 3;
    }

    /** Returns the end index of the longest prefix of {@code text} whose encoding fits in {@code maxBytes}. */
    public int findPrefixEnd(String text, long maxBytes) {
        if (!isUnicode() || text.length() * 3L <= maxBytes) {
            return (int) Math.min(text.length(), maxBytes);
        }
        CharBuffer characters = CharBuffer.wrap(text);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate((int) maxBytes), true);
        return characters.position();
    }

    private boolean contains(int codePoint) {
        return switch (this) {
            case UTF8MB4, BINARY -> true;
            case UTF8MB3 -> Character.isBmpCodePoint(codePoint);
            case LATIN1 -> toLatin1(codePoint) >= 0;
            case ASCII -> codePoint <= Ascii.MAX;
        };
    }

    /** Returns the latin1 byte of {@code codePoint}, or -1. */
    static int toLatin1(int codePoint) {
        return codePoint <= Ascii.MAX ? codePoint : LATIN1_CHARACTERS.indexOf(codePoint);
    }

    private static String buildLatin1Characters() {
        Charset codePage = Charset.forName("windows-1252");
        StringBuilder characters = new StringBuilder();
        for (int code = 0; code <= 0xFF; code++) {
            char decoded = new String(new byte[] {(byte) code}, codePage).charAt(0);
            characters.append(decoded == 0xFFFD ? (char) code : decoded);
        }
        return characters.toString();
    }
}
