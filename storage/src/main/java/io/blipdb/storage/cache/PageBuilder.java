package io.blipdb.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.ValuePrefixes;
import io.blipdb.storage.index.SearchKey;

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
        this.slots = new long[maxRowCount + 1];
        this.data = new byte[maxSizeBytes];
    }

    /** Returns the bytes that {@code row} takes in a page at most. A value that exceeds a page is truncated to its prefix. */
    static int computeRowBytes(Mutation.Put row) {
        boolean truncates = row.length() > PageCache.PAGE_BYTES && row.length() <= MAX_TRUNCATED_VALUE_BYTES;
        return row.key().length + (truncates ? ValuePrefixes.PREFIX_BYTES : row.length());
    }

    void addRow(Mutation.Put row, int commonLength) {
        byte[] key = row.key();
        int valueBytes = computeRowBytes(row) - key.length;
        int suffixLength = key.length - commonLength;
        if (reserveCapacity(1, suffixLength + valueBytes)) {
            int valueOffset = sizeBytes + suffixLength;
            System.arraycopy(key, commonLength, data, sizeBytes, suffixLength);
            System.arraycopy(row.buffer(), row.offset(), data, valueOffset, valueBytes);
            slots[rowCount++] = RowSlot.createSlot(SearchKey.readFragment(key, commonLength), sizeBytes, valueOffset)
                    | (valueBytes < row.length() ? RowSlot.TRUNCATED_FLAG : 0);
            sizeBytes = valueOffset + valueBytes;
        }
    }

    /** Copies consecutive rows from the {@code block} of a page with the same range. */
    void addRows(byte[] block, int dataOffset, int fromIndex, int toIndex) {
        int sourceOffset = RowSlot.getKeyOffset(PageFormat.readSlot(block, fromIndex));
        int addedBytes = RowSlot.getKeyOffset(PageFormat.readSlot(block, toIndex)) - sourceOffset;
        if (reserveCapacity(toIndex - fromIndex, addedBytes)) {
            System.arraycopy(block, dataOffset + sourceOffset, data, sizeBytes, addedBytes);
            for (int index = fromIndex; index < toIndex; index++) {
                slots[rowCount++] = RowSlot.addToOffsets(PageFormat.readSlot(block, index), sizeBytes - sourceOffset);
            }
            sizeBytes += addedBytes;
        }
    }

    boolean hasOverflowed() {
        return overflowed;
    }

    Page buildPage(SearchKey start, SearchKey end, int generation) {
        checkState(!overflowed, "The rows exceed %s slots or %s bytes", slots.length, data.length);
        slots[rowCount] = RowSlot.createSlot(0, sizeBytes, sizeBytes);
        byte[] block = PageFormat.encodePage(start, end, slots, rowCount, data);
        PageFormat.writeField(block, PageFormat.GENERATION_FIELD, generation);
        return new Page(block);
    }

    void clearRows() {
        rowCount = 0;
        sizeBytes = 0;
        overflowed = false;
    }

    private boolean reserveCapacity(int addedCount, int addedBytes) {
        overflowed |= rowCount + addedCount >= slots.length || addedBytes > data.length - sizeBytes;
        return !overflowed;
    }
}
