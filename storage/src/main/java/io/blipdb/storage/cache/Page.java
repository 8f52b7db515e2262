package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.List;

/** An immutable copy of all rows in a key range. It therefore also proves that other keys in the range are absent. */
final class Page {
    /** The page's objects, its two keys' objects, and its share of the index. */
    private static final int OVERHEAD_BYTES = 280;

    private final SearchKey start;
    private final SearchKey end;

    // The prefix of the end, repeated here to save a CPU cache miss.
    private final long endHigh;
    private final long endLow;

    /** The number of leading bytes that all keys in the range share. */
    private final int commonLength;

    /** One {@link RowSlot} per row, and a last one whose key offset is the length of {@code data}. */
    private final long[] slots;

    private final byte[] data;

    /** Updated without synchronization, because a lost update affects only the order of eviction. */
    private int lastUsedEpoch;

    /** Counted only as far as admission needs, and likewise without synchronization. */
    private int hitCount;

    Page(SearchKey start, SearchKey end, long[] slots, byte[] data) {
        this.start = start;
        this.end = end;
        this.endHigh = end.high();
        this.endLow = end.low();
        this.commonLength = computeCommonLength(start, end);
        this.slots = slots;
        this.data = data;
    }

    /** {@code rows} are sorted, and take {@code sizeBytes}. */
    static Page of(SearchKey start, SearchKey end, List<Mutation.Put> rows, int sizeBytes) {
        var builder = new PageBuilder(rows.size(), sizeBytes);
        int commonLength = computeCommonLength(start, end);
        rows.forEach(row -> builder.addRow(row, commonLength));
        return builder.buildPage(start, end);
    }

    SearchKey getStart() {
        return start;
    }

    SearchKey getEnd() {
        return end;
    }

    boolean endsAfter(SearchKey key) {
        int order = key.comparePrefix(endHigh, endLow);
        return order == 0 ? key.isBefore(end) : order < 0;
    }

    /** Extrapolates from the density of this page's keys how many pages lie between its end and {@code key}. */
    double estimatePageCountUpTo(SearchKey key) {
        int offset = computeCommonLength(start, key);
        double endPosition = readPosition(end, offset);
        double fillRatio =
                Math.max((double) slots.length / PageCache.PAGE_ROW_COUNT, (double) data.length / PageCache.PAGE_BYTES);
        return fillRatio
                * (readPosition(key, offset) - endPosition)
                / Math.max(1, endPosition - readPosition(start, offset));
    }

    int getRowCount() {
        return slots.length - 1;
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES + start.bytes().length + end.bytes().length + data.length + Long.BYTES * slots.length;
    }

    int getLastUsedEpoch() {
        return lastUsedEpoch;
    }

    void setLastUsedEpoch(int epoch) {
        lastUsedEpoch = epoch;
    }

    /** Returns whether the hit is one of the first {@code maxCount} since the page was loaded. */
    boolean countHit(int maxCount) {
        if (hitCount >= maxCount) {
            return false;
        }
        hitCount++;
        return true;
    }

    void inheritUsage(Page previousVersion) {
        lastUsedEpoch = previousVersion.lastUsedEpoch;
        hitCount = previousVersion.hitCount;
    }

    /** Returns the index of the first row at or after {@code key}, which must lie in the page's range. */
    int findCeilingIndex(byte[] key) {
        long fragment = SearchKey.readFragment(key, commonLength);
        int lowIndex = 0;
        int highIndex = getRowCount();
        // Linear, so that the CPU cache misses overlap. The sign bit of a difference counts without a branch.
        for (int index = 0; index < slots.length - 1; index++) {
            long difference = RowSlot.getFragment(slots[index]) - fragment;
            lowIndex += (int) (difference >>> (Long.SIZE - 1));
            highIndex -= (int) (-difference >>> (Long.SIZE - 1));
        }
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
        return Arrays.copyOfRange(data, RowSlot.getKeyOffset(slots[index]), RowSlot.getValueOffset(slots[index]));
    }

    /** Returns the whole value, from {@code source} if the page has only its prefix. */
    byte[] readValue(int index, StoreSnapshot source, boolean cacheOnly) {
        return (slots[index] & RowSlot.TRUNCATED_FLAG) == 0
                ? copyValuePrefix(index)
                : requireNonNull(source.get(copyKey(index), cacheOnly));
    }

    byte[] copyValuePrefix(int index) {
        return Arrays.copyOfRange(data, RowSlot.getValueOffset(slots[index]), RowSlot.getKeyOffset(slots[index + 1]));
    }

    /** Adds the rows that result from {@code mutations}, which are sorted point mutations in the page's range. */
    void mergeInto(PageBuilder builder, List<Mutation> mutations) {
        int nextIndex = 0;
        for (Mutation mutation : mutations) {
            int index = findCeilingIndex(mutation.key());
            builder.addRows(slots, data, nextIndex, index);
            if (mutation instanceof Mutation.Put put) {
                builder.addRow(put, commonLength);
            }
            nextIndex = hasKeyAt(index, mutation.key()) ? index + 1 : index;
        }
        builder.addRows(slots, data, nextIndex, getRowCount());
    }

    private static int computeCommonLength(SearchKey start, SearchKey end) {
        return Math.max(0, Arrays.mismatch(start.bytes(), end.bytes()));
    }

    private static double readPosition(SearchKey key, int offset) {
        return (double) (SearchKey.readPaddedLong(key.bytes(), offset) >>> Short.SIZE);
    }

    private int compareKey(int index, byte[] key) {
        long slot = slots[index];
        return Arrays.compareUnsigned(
                data, RowSlot.getKeyOffset(slot), RowSlot.getValueOffset(slot), key, 0, key.length);
    }
}
