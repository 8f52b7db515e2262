package io.blipdb.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.ValuePrefixes;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/** Collects the rows of a {@link Page} in key order, up to a row count and a size. */
final class PageBuilder {
    /** Loading a page reads all of its rows, so a larger value ends the page instead. */
    private static final int MAX_TRUNCATED_VALUE_BYTES = 128 << 10;

    private final long[] slots;
    private final byte[] data;
    private int rowCount;
    private int sizeBytes;
    private boolean overflowed;

    PageBuilder(int maxRowCount, int maxSizeBytes) {
        checkArgument(maxSizeBytes <= RowSlot.MAX_OFFSET, "maxSizeBytes (%s) exceeds a 15-bit offset", maxSizeBytes);
        this.slots = new long[maxRowCount];
        this.data = new byte[maxSizeBytes];
    }

    /** Returns the bytes that {@code row} takes in a page. A value that exceeds a page is truncated to its prefix. */
    static int computeRowBytes(Mutation.Put row) {
        boolean truncates = row.length() > PageCache.PAGE_BYTES && row.length() <= MAX_TRUNCATED_VALUE_BYTES;
        return row.key().length + (truncates ? ValuePrefixes.PREFIX_BYTES : row.length());
    }

    void addRow(Mutation.Put row, int commonLength) {
        byte[] key = row.key();
        int valueBytes = computeRowBytes(row) - key.length;
        if (reserveCapacity(1, key.length + valueBytes)) {
            int valueOffset = sizeBytes + key.length;
            System.arraycopy(key, 0, data, sizeBytes, key.length);
            System.arraycopy(row.buffer(), row.offset(), data, valueOffset, valueBytes);
            slots[rowCount++] = RowSlot.createSlot(SearchKey.readFragment(key, commonLength), sizeBytes, valueOffset)
                    | (valueBytes < row.length() ? RowSlot.TRUNCATED_FLAG : 0);
            sizeBytes = valueOffset + valueBytes;
        }
    }

    /** Copies consecutive rows from the arrays of a page with the same range. */
    void addRows(long[] sourceSlots, byte[] sourceData, int fromIndex, int toIndex) {
        int sourceOffset = RowSlot.getKeyOffset(sourceSlots[fromIndex]);
        int addedBytes = RowSlot.getKeyOffset(sourceSlots[toIndex]) - sourceOffset;
        if (reserveCapacity(toIndex - fromIndex, addedBytes)) {
            System.arraycopy(sourceData, sourceOffset, data, sizeBytes, addedBytes);
            for (int index = fromIndex; index < toIndex; index++) {
                slots[rowCount++] = RowSlot.addToOffsets(sourceSlots[index], sizeBytes - sourceOffset);
            }
            sizeBytes += addedBytes;
        }
    }

    boolean hasOverflowed() {
        return overflowed;
    }

    Page buildPage(SearchKey start, SearchKey end) {
        checkState(!overflowed, "The rows exceed %s slots or %s bytes", slots.length, data.length);
        long[] pageSlots = Arrays.copyOf(slots, rowCount + 1);
        pageSlots[rowCount] = RowSlot.createSlot(0, sizeBytes, sizeBytes);
        return new Page(start, end, pageSlots, Arrays.copyOf(data, sizeBytes));
    }

    void clearRows() {
        rowCount = 0;
        sizeBytes = 0;
        overflowed = false;
    }

    private boolean reserveCapacity(int addedCount, int addedBytes) {
        overflowed |= rowCount + addedCount > slots.length || addedBytes > data.length - sizeBytes;
        return !overflowed;
    }
}
