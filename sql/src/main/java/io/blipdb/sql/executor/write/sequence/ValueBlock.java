package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.UnsignedLongs;

/** The unsigned values from {@code start} (inclusive) to {@code end} (exclusive). */
public record ValueBlock(long start, long end) {
    public static final ValueBlock EMPTY = new ValueBlock(0, 0);

    /** Returns {@code valueCount} values, or fewer at the end of the unsigned range. */
    public static ValueBlock ofSize(long start, long valueCount) {
        long end = start + valueCount;
        return new ValueBlock(start, Long.compareUnsigned(end, start) < 0 ? UnsignedLongs.MAX_VALUE : end);
    }

    public long getSize() {
        return end - start;
    }

    /** Returns the values of this block that are at least {@code minimum}. */
    public ValueBlock skipTo(long minimum) {
        return new ValueBlock(UnsignedLongs.min(UnsignedLongs.max(start, minimum), end), end);
    }

    /** Returns this block from its first value that is congruent to {@code offset} modulo {@code step}. */
    public ValueBlock alignTo(long step, long offset) {
        return step == 1
                ? this
                : skipTo(ofSize(start, Math.floorMod(offset - Long.remainderUnsigned(start, step), step))
                        .end());
    }
}
