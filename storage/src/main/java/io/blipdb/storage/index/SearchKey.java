package io.blipdb.storage.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A key with an order-preserving prefix: its first 15 bytes, padded with zeros, and its length, capped at 16. The two
 * words hold 63 bits each, so the sign of a difference is a comparison. Index nodes store the prefix inline, so that a
 * comparison seldom costs the CPU cache miss of following a pointer.
 */
public record SearchKey(byte[] bytes, long high, long low) {
    /** The smallest key. */
    public static final SearchKey EMPTY = new SearchKey(new byte[0], 0, 0);

    public static final Comparator<SearchKey> ORDER = Comparator.comparing(SearchKey::bytes, Arrays::compareUnsigned);

    private static final int PREFIX_BYTES = 15;
    private static final int LENGTH_MASK = 0x3F;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static SearchKey of(byte[] bytes) {
        long first = readPaddedLong(bytes, 0);
        long second = readPaddedLong(bytes, Long.BYTES) & ~0xFFL;
        long low = ((first & 1) << (Long.SIZE - 2)) | (second >>> 2) | Math.min(bytes.length, PREFIX_BYTES + 1);
        return new SearchKey(bytes, first >>> 1, low);
    }

    /** Returns whether the key is longer than its prefix, so that equal prefixes do not imply equal keys. */
    public boolean isTruncated() {
        return (low & LENGTH_MASK) > PREFIX_BYTES;
    }

    public int comparePrefix(long otherHigh, long otherLow) {
        return high != otherHigh ? Long.compare(high, otherHigh) : Long.compare(low, otherLow);
    }

    public boolean isBefore(SearchKey other) {
        int order = comparePrefix(other.high, other.low);
        return (order == 0 && isTruncated() ? Arrays.compareUnsigned(bytes, other.bytes) : order) < 0;
    }

    /** Returns the 4 bytes at {@code offset}, padded with zeros, as an unsigned number that preserves their order. */
    public static long readFragment(byte[] bytes, int offset) {
        return readPaddedLong(bytes, offset) >>> Integer.SIZE;
    }

    /** Hashes the first {@code length} bytes. Most keys are two words, for which a call of a checksum costs more. */
    public static long hashPrefix(byte[] bytes, int length) {
        long hash = length * HASH_MULTIPLIER;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            int excessBits = Byte.SIZE * Math.max(0, offset + Long.BYTES - length);
            long mixed = hash ^ (readPaddedLong(bytes, offset) >>> excessBits);
            hash = (mixed * HASH_MULTIPLIER) ^ Math.multiplyHigh(mixed, HASH_MULTIPLIER);
        }
        return hash ^ (hash >>> Integer.SIZE);
    }

    /** Returns the 8 bytes at {@code offset}, padded with zeros, in big-endian order. */
    public static long readPaddedLong(byte[] bytes, int offset) {
        if (offset + Long.BYTES <= bytes.length) {
            return (long) LONG_VIEW.get(bytes, offset);
        }
        if (offset < bytes.length && bytes.length >= Long.BYTES) {
            int lastOffset = bytes.length - Long.BYTES;
            return (long) LONG_VIEW.get(bytes, lastOffset) << (Byte.SIZE * (offset - lastOffset));
        }
        long value = 0;
        for (int index = offset; index < bytes.length; index++) {
            value |= (bytes[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
        }
        return value;
    }
}
