package io.blipdb.storage;

import java.nio.ByteBuffer;

/** Unsigned LEB128 integers: seven bits per byte, least significant first. */
public final class Varints {
    public static final int MAX_VARINT_BYTES = 10;

    private Varints() {}

    public static void writeVarint(ByteBuffer output, long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            output.put((byte) (remaining | 0x80));
            remaining >>>= 7;
        }
        output.put((byte) remaining);
    }

    public static long readVarint(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("A varint exceeds " + MAX_VARINT_BYTES + " bytes");
    }
}
