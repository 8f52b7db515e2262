package io.blipdb.storage.cache;

/**
 * Packs a row of a {@link Page} into a long: the 4 key bytes after the common prefix, two 15-bit offsets, and whether
 * the value is truncated.
 */
final class RowSlot {
    static final int MAX_OFFSET = 0x7FFF;
    static final long TRUNCATED_FLAG = 0x8000;

    private RowSlot() {}

    static long createSlot(long fragment, int keyOffset, int valueOffset) {
        return (fragment << Integer.SIZE) | ((long) keyOffset << Short.SIZE) | valueOffset;
    }

    static long addToOffsets(long slot, int distance) {
        return createSlot(getFragment(slot), getKeyOffset(slot) + distance, getValueOffset(slot) + distance)
                | (slot & TRUNCATED_FLAG);
    }

    static long getFragment(long slot) {
        return slot >>> Integer.SIZE;
    }

    static int getKeyOffset(long slot) {
        return (int) (slot >>> Short.SIZE) & MAX_OFFSET;
    }

    static int getValueOffset(long slot) {
        return (int) slot & MAX_OFFSET;
    }
}
