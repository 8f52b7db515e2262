package io.blipdb.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;

/** Collects the rows of a {@link Page} in key order, up to a row count and a size. */
final class PageBuilder {
    private final byte[] data;
    private final char[] offsets;
    private int rowCount;
    private int sizeBytes;

    PageBuilder(int maxRowCount, int maxSizeBytes) {
        checkArgument(maxSizeBytes <= Character.MAX_VALUE, "maxSizeBytes (%s) exceeds a 16-bit offset", maxSizeBytes);
        this.data = new byte[maxSizeBytes];
        this.offsets = new char[2 * maxRowCount + 1];
    }

    boolean tryAddRow(Mutation.Put row) {
        byte[] key = row.key();
        if (!hasCapacity(1, key.length + row.length())) {
            return false;
        }
        System.arraycopy(key, 0, data, sizeBytes, key.length);
        System.arraycopy(row.buffer(), row.offset(), data, sizeBytes + key.length, row.length());
        offsets[2 * rowCount + 1] = (char) (sizeBytes + key.length);
        sizeBytes += key.length + row.length();
        rowCount++;
        offsets[2 * rowCount] = (char) sizeBytes;
        return true;
    }

    /** Copies consecutive rows from the arrays of a page. */
    boolean tryAddRows(byte[] sourceData, char[] sourceOffsets, int fromIndex, int toIndex) {
        int sourceOffset = sourceOffsets[2 * fromIndex];
        int addedBytes = sourceOffsets[2 * toIndex] - sourceOffset;
        int addedCount = toIndex - fromIndex;
        if (!hasCapacity(addedCount, addedBytes)) {
            return false;
        }
        System.arraycopy(sourceData, sourceOffset, data, sizeBytes, addedBytes);
        for (int index = 1; index <= 2 * addedCount; index++) {
            offsets[2 * rowCount + index] = (char) (sourceOffsets[2 * fromIndex + index] - sourceOffset + sizeBytes);
        }
        rowCount += addedCount;
        sizeBytes += addedBytes;
        return true;
    }

    Page buildPage(SearchKey start, SearchKey end) {
        return new Page(start, end, Arrays.copyOf(data, sizeBytes), Arrays.copyOf(offsets, 2 * rowCount + 1));
    }

    void clearRows() {
        rowCount = 0;
        sizeBytes = 0;
    }

    private boolean hasCapacity(int addedCount, int addedBytes) {
        return 2 * (rowCount + addedCount) < offsets.length && addedBytes <= data.length - sizeBytes;
    }
}
