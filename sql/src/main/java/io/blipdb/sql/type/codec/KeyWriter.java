package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds a key whose unsigned byte order is the SQL order of its parts, NULL first. Every part is self-delimiting.
 *
 * <p>A part starts with a tag. A number's tag holds its sign and byte count, so its encoding does not depend on the
 * declared width. A string follows its tag with the bytes 0 and 1 escaped, and ends with 0. All bytes of a descending
 * part are inverted.
 */
public final class KeyWriter {
    static final int NULL_TAG = 0x01;
    static final int STRING_TAG = 0x02;
    static final int NEGATIVE_TAG = 0x7F;
    static final int NON_NEGATIVE_TAG = 0x80;
    static final int TERMINATOR = 0x00;
    static final int ESCAPE = 0x01;

    private final ByteWriter output = new ByteWriter(32);

    /** Appends four big-endian bytes, such as a keyspace id. */
    public KeyWriter writeInt(int value) {
        output.writeLong(value, Integer.BYTES);
        return this;
    }

    /** Appends the already encoded bytes {@code [from, to)} of {@code source}. */
    public KeyWriter writeBytes(byte[] source, int from, int to) {
        output.writeBytes(source, from, to);
        return this;
    }

    /** Appends {@code value}, which must be a stored value of the part's type. */
    public KeyWriter writeValue(KeyPart part, @Nullable Object value) {
        int start = output.getSize();
        SqlType type = part.type();
        if (value == null) {
            output.writeByte(NULL_TAG);
        } else if (PackedValues.isPackable(type)) {
            // Adding zero gives negative zero the key of zero.
            long packed =
                    PackedValues.packValue(type, value instanceof Double number ? (Object) (number + 0.0) : value);
            writeNumber(packed, packed < 0 && !PackedValues.isUnsigned(type));
        } else if (value instanceof BigDecimal decimal) {
            writeWideNumber(decimal.scaleByPowerOfTen(type.scale()).toBigIntegerExact());
        } else {
            writeEscaped(
                    value instanceof String text
                            ? type.collation().createSortKey(truncateText(part, text))
                            : truncateBytes(part, (byte[]) value));
            output.writeByte(TERMINATOR);
        }
        return finishPart(part, start);
    }

    /**
     * Appends the bytes with which the part starts for every value that matches {@code LIKE 'prefix%'}. The part must
     * be a character or binary string, not ENUM or SET. Other values can have the same start.
     */
    public KeyWriter writeStringPrefix(KeyPart part, Object prefix) {
        int start = output.getSize();
        writeEscaped(
                prefix instanceof String text
                        ? part.type().collation().createSortKeyPrefix(truncateText(part, text))
                        : truncateBytes(part, (byte[]) prefix));
        return finishPart(part, start);
    }

    public byte[] toByteArray() {
        return output.toByteArray();
    }

    private KeyWriter finishPart(KeyPart part, int start) {
        if (part.descending()) {
            output.invertFrom(start);
        }
        return this;
    }

    private void writeNumber(long value, boolean isNegative) {
        output.writeLong(
                value, writeNumberTag(Long.SIZE - Long.numberOfLeadingZeros(isNegative ? ~value : value), isNegative));
    }

    private void writeWideNumber(BigInteger value) {
        byte[] bytes = value.toByteArray();
        output.writeBytes(bytes, bytes.length - writeNumberTag(value.bitLength(), value.signum() < 0), bytes.length);
    }

    /** Returns the number of bytes that must follow the tag. */
    private int writeNumberTag(int bitCount, boolean isNegative) {
        int byteCount = (bitCount + Byte.SIZE - 1) / Byte.SIZE;
        output.writeByte(isNegative ? NEGATIVE_TAG - byteCount : NON_NEGATIVE_TAG + byteCount);
        return byteCount;
    }

    private void writeEscaped(byte[] bytes) {
        output.writeByte(STRING_TAG);
        int runStart = 0;
        for (int i = 0; i < bytes.length; i++) {
            if ((bytes[i] & 0xFF) <= ESCAPE) {
                output.writeBytes(bytes, runStart, i);
                output.writeByte(ESCAPE);
                output.writeByte(bytes[i] + 1);
                runStart = i + 1;
            }
        }
        output.writeBytes(bytes, runStart, bytes.length);
    }

    private static String truncateText(KeyPart part, String text) {
        int length = part.prefixLength();
        return length == 0 || Values.countCharacters(text) <= length
                ? text
                : text.substring(0, text.offsetByCodePoints(0, length));
    }

    private static byte[] truncateBytes(KeyPart part, byte[] bytes) {
        int length = part.prefixLength();
        return length == 0 || bytes.length <= length ? bytes : Arrays.copyOf(bytes, length);
    }
}
