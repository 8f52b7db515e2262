package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a key that {@link KeyWriter} built. */
public final class KeyReader {
    private final byte[] key;
    private int offset;

    public KeyReader(byte[] key, int offset) {
        this.key = key;
        this.offset = offset;
    }

    /** Reads the next part, which must be {@linkplain KeyPart#isDecodable() decodable}. */
    public @Nullable Object readValue(KeyPart part) {
        int tag = readByte(part);
        if (tag == KeyWriter.NULL_TAG) {
            return null;
        }
        if (tag == KeyWriter.STRING_TAG) {
            return readEscaped(part);
        }
        long value = tag <= KeyWriter.NEGATIVE_TAG ? -1 : 0;
        if (!PackedValues.isPackable(part.type())) {
            return readWideDecimal(part, (byte) value, getByteCount(tag));
        }
        for (int remaining = getByteCount(tag); remaining > 0; remaining--) {
            value = (value << Byte.SIZE) | readByte(part);
        }
        return PackedValues.unpackValue(part.type(), value);
    }

    /** Returns the number that {@code key} ends with from {@code offset}, if that is a whole, ascending, non-negative one. */
    public static OptionalLong findNonNegativeNumber(byte[] key, int offset) {
        int byteCount = key.length - offset - 1;
        if (byteCount < 0 || byteCount > Long.BYTES || (key[offset] & 0xFF) != KeyWriter.NON_NEGATIVE_TAG + byteCount) {
            return OptionalLong.empty();
        }
        long value = 0;
        for (int index = offset + 1; index < key.length; index++) {
            value = (value << Byte.SIZE) | (key[index] & 0xFF);
        }
        return value < 0 ? OptionalLong.empty() : OptionalLong.of(value);
    }

    public void skipValue(KeyPart part) {
        int current = readByte(part);
        if (current == KeyWriter.STRING_TAG) {
            while (current != KeyWriter.TERMINATOR) {
                current = readByte(part);
            }
        } else if (current != KeyWriter.NULL_TAG) {
            offset += getByteCount(current);
        }
    }

    public int getOffset() {
        return offset;
    }

    private BigDecimal readWideDecimal(KeyPart part, byte signByte, int byteCount) {
        byte[] bytes = new byte[byteCount + 1];
        bytes[0] = signByte;
        for (int i = 1; i < bytes.length; i++) {
            bytes[i] = (byte) readByte(part);
        }
        return Decimals.createCompact(new BigInteger(bytes), part.type().scale());
    }

    private byte[] readEscaped(KeyPart part) {
        ByteWriter bytes = new ByteWriter(key.length - offset);
        for (int current = readByte(part); current != KeyWriter.TERMINATOR; current = readByte(part)) {
            bytes.writeByte(current == KeyWriter.ESCAPE ? readByte(part) - 1 : current);
        }
        return bytes.toByteArray();
    }

    private int readByte(KeyPart part) {
        int stored = key[offset++];
        return (part.descending() ? ~stored : stored) & 0xFF;
    }

    private static int getByteCount(int tag) {
        return tag <= KeyWriter.NEGATIVE_TAG ? KeyWriter.NEGATIVE_TAG - tag : tag - KeyWriter.NON_NEGATIVE_TAG;
    }
}
