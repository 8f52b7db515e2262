package io.blipdb.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/** Collects the rows of a {@link Page} in key order, up to a row count and a size. */
final class PageBuilder {
    private final long[] slots;
    private final byte[] data;
    private int rowCount;
    private int sizeBytes;
    private boolean overflowed;

    PageBuilder(int maxRowCount, int maxSizeBytes) {
        checkArgument(maxSizeBytes <= RowSlot.MAX_OFFSET, "maxSizeBytes (%s) exceeds a 16-bit offset", maxSizeBytes);
        this.slots = new long[maxRowCount];
        this.data = new byte[maxSizeBytes];
    }

    void addRow(Mutation.Put row, int commonLength) {
        byte[] key = row.key();
        if (reserveCapacity(1, key.length + row.length())) {
            int valueOffset = sizeBytes + key.length;
            System.arraycopy(key, 0, data, sizeBytes, key.length);
            System.arraycopy(row.buffer(), row.offset(), data, valueOffset, row.length());
            slots[rowCount++] = RowSlot.createSlot(SearchKey.readFragment(key, commonLength), sizeBytes, valueOffset);
            sizeBytes = valueOffset + row.length();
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
