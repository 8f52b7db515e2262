package io.blipdb.storage.cache;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.List;

/** An immutable copy of all rows in a key range. It therefore also proves that other keys in the range are absent. */
final class Page {
    /** The page's objects, its two keys' objects, and its share of the index. */
    private static final int OVERHEAD_BYTES = 256;

    private final SearchKey start;
    private final SearchKey end;
    private final byte[] data;

    /** The offsets in {@code data} of each row's key and value, followed by the length of {@code data}. */
    private final char[] offsets;

    /** Updated without synchronization, because a lost update affects only the order of eviction. */
    private int lastUsedEpoch;

    Page(SearchKey start, SearchKey end, byte[] data, char[] offsets) {
        this.start = start;
        this.end = end;
        this.data = data;
        this.offsets = offsets;
    }

    SearchKey getStart() {
        return start;
    }

    SearchKey getEnd() {
        return end;
    }

    int getRowCount() {
        return offsets.length / 2;
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES
                + start.bytes().length
                + end.bytes().length
                + data.length
                + Character.BYTES * offsets.length;
    }

    int getLastUsedEpoch() {
        return lastUsedEpoch;
    }

    void setLastUsedEpoch(int epoch) {
        lastUsedEpoch = epoch;
    }

    /** Returns the index of the first row at or after {@code key}. */
    int findCeilingIndex(byte[] key) {
        int lowIndex = 0;
        int highIndex = getRowCount();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (compareKey(index, key) < 0) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return lowIndex;
    }

    boolean hasKeyAt(int index, byte[] key) {
        return index < getRowCount() && compareKey(index, key) == 0;
    }

    byte[] copyKey(int index) {
        return Arrays.copyOfRange(data, offsets[2 * index], offsets[2 * index + 1]);
    }

    byte[] copyValue(int index) {
        return Arrays.copyOfRange(data, offsets[2 * index + 1], offsets[2 * index + 2]);
    }

    /** Adds the rows that result from the sorted point {@code mutations}, and returns false if they do not fit. */
    boolean mergeInto(PageBuilder builder, List<Mutation> mutations) {
        int nextIndex = 0;
        for (Mutation mutation : mutations) {
            int index = findCeilingIndex(mutation.key());
            if (!builder.tryAddRows(data, offsets, nextIndex, index)
                    || (mutation instanceof Mutation.Put put && !builder.tryAddRow(put))) {
                return false;
            }
            nextIndex = hasKeyAt(index, mutation.key()) ? index + 1 : index;
        }
        return builder.tryAddRows(data, offsets, nextIndex, getRowCount());
    }

    private int compareKey(int index, byte[] key) {
        return Arrays.compareUnsigned(data, offsets[2 * index], offsets[2 * index + 1], key, 0, key.length);
    }
}
