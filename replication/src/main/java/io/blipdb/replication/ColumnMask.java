package io.blipdb.replication;

/** 64-bit sets of the columns of one row. Bit 0 is the existence of the row; slots from 62 up share bit 63. */
public final class ColumnMask {
    /** Only whether the key exists. Every read includes this bit implicitly. */
    public static final long EXISTENCE = 1L;

    /** Existence and every column: the mask of an insertion or a deletion. */
    public static final long ALL = -1L;

    private ColumnMask() {}

    /** Returns the mask of the column in the zero-based {@code slot}. */
    public static long ofSlot(int slot) {
        return 1L << Math.min(slot + 1, Long.SIZE - 1);
    }
}
