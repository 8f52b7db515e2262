package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * MariaDB's UUID, INET4 and INET6. Each is a CHAR that holds the canonical text, with a {@link Collation} of its own that
 * compares the binary values. So every spelling of a value finds it, through an index too.
 */
public enum BinaryFormat implements StringOrder {
    UUID_VALUE(16, 36),
    INET4(4, 15),
    INET6(16, 39);

    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}(?:-*+\\p{XDigit}){31}");

    private final int sizeBytes;
    private final int maxTextLength;

    BinaryFormat(int sizeBytes, int maxTextLength) {
        this.sizeBytes = sizeBytes;
        this.maxTextLength = maxTextLength;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public int getMaxTextLength() {
        return maxTextLength;
    }

    /** Returns null if {@code text} is no value of this type. */
    public byte @Nullable [] parseText(String text) {
        if (this == UUID_VALUE) {
            return UUID_TEXT.matcher(text).matches() ? HexFormat.of().parseHex(text.replace("-", "")) : null;
        }
        byte[] address = IpAddresses.parseAddress(text);
        return address.length == sizeBytes ? address : null;
    }

    /**
     * MariaDB refuses a UUID whose byte 6 is at least 0x80 and whose byte 8 is from 0x01 to 0x80. In a row event it takes
     * those bytes for its reordered form of another value.
     */
    public static boolean isUuidInvalidInMariaDb(String canonicalText) {
        if (canonicalText.charAt(14) < '8') {
            return false;
        }
        int variantByte = HexFormat.fromHexDigits(canonicalText, 19, 21);
        return variantByte >= 0x01 && variantByte <= 0x80;
    }

    /** Returns the canonical text of {@code value}, which is either the binary value or has {@code text}, or null. */
    public @Nullable String findCanonicalText(Object value, String text) {
        // A restore with SET NAMES binary passes text as a binary string, and an address can have 16 characters.
        byte[] bytes = parseText(text);
        if (bytes == null && value instanceof byte[] given && given.length == sizeBytes) {
            bytes = given;
        }
        if (bytes == null) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return this == UUID_VALUE
                ? new UUID(buffer.getLong(), buffer.getLong()).toString()
                : IpAddresses.formatAddress(bytes);
    }

    @Override
    public int compare(String left, String right) {
        return Arrays.compareUnsigned(createSortKey(left), createSortKey(right));
    }

    /** Invalid text sorts before all values. */
    @Override
    public byte[] createSortKey(String text) {
        byte[] bytes = parseText(text);
        if (bytes == null) {
            return Bytes.concat(new byte[] {2}, text.getBytes(UTF_8));
        }
        // MariaDB orders the UUIDs of versions 1 to 5 by their groups from last to first.
        if (this != UUID_VALUE || bytes[6] <= 0 || bytes[6] >= 0x60 || bytes[8] >= 0) {
            return Bytes.concat(new byte[] {3}, bytes);
        }
        // The last byte keeps the key apart from that of a UUID which is not reordered.
        return ByteBuffer.allocate(sizeBytes + 2)
                .put((byte) 3)
                .put(bytes, 10, 6)
                .put(bytes, 8, 2)
                .put(bytes, 6, 2)
                .put(bytes, 4, 2)
                .put(bytes, 0, 4)
                .put((byte) 3)
                .array();
    }

    /** The start of the text says nothing about the start of the key. */
    @Override
    public byte[] createSortKeyPrefix(String prefix) {
        return new byte[0];
    }
}
