package io.blipdb.storage;

/** Unsigned LEB128 integers: seven bits per byte, least significant first. */
public final class Varints {
    public static final int MAX_VARINT_BYTES = 10;

    private Varints() {}

    public static int computeVarintBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** Returns the offset that follows the varint. */
    public static int writeVarint(byte[] output, int offset, long value) {
        int position = offset;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            output[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        output[position] = (byte) remaining;
        return position + 1;
    }
}
