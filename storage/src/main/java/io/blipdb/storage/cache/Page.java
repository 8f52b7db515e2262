package io.blipdb.storage.cache;

import static io.blipdb.storage.cache.PageFormat.COMMON_LENGTH_FIELD;
import static io.blipdb.storage.cache.PageFormat.END_LENGTH_FIELD;
import static io.blipdb.storage.cache.PageFormat.GENERATION_FIELD;
import static io.blipdb.storage.cache.PageFormat.HIT_COUNT_FIELD;
import static io.blipdb.storage.cache.PageFormat.LAST_USED_EPOCH_FIELD;
import static io.blipdb.storage.cache.PageFormat.ROW_COUNT_FIELD;
import static io.blipdb.storage.cache.PageFormat.START_LENGTH_FIELD;
import static io.blipdb.storage.cache.PageFormat.readField;
import static io.blipdb.storage.cache.PageFormat.readSlot;
import static io.blipdb.storage.cache.PageFormat.writeField;
import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of all rows in a key range. It therefore also proves that other keys in the range are absent. Only
 * its usage changes, without synchronization, because a lost update affects only what is loaded and evicted.
 *
 * @param block the whole page, in the {@link PageFormat}
 */
record Page(byte[] block) {
    /** The array's header, and the page's share of the index. */
    private static final int OVERHEAD_BYTES = 64;

    private static final int SLOTS_PER_CACHE_LINE = 8;

    /** {@code rows} are sorted, and take at most {@code sizeBytes}. */
    static Page of(SearchKey start, SearchKey end, List<Mutation.Put> rows, int sizeBytes, int generation) {
        var builder = new PageBuilder(rows.size(), sizeBytes);
        int commonLength = PageFormat.computeCommonLength(start, end);
        rows.forEach(row -> builder.addRow(row, commonLength));
        return builder.buildPage(start, end, generation);
    }

    /** Returns a page with an empty range. It takes the place of a removed one, since the index cannot delete. */
    static Page createPlaceholder(SearchKey start) {
        return of(start, start, List.of(), 0, 0);
    }

    boolean isPlaceholder() {
        return readField(block, COMMON_LENGTH_FIELD) == readField(block, END_LENGTH_FIELD);
    }

    /** Returns the first generation of the store that has these rows. */
    int getGeneration() {
        return readField(block, GENERATION_FIELD);
    }

    SearchKey getStart() {
        return SearchKey.of(Arrays.copyOfRange(block, getStartOffset(), getEndOffset()));
    }

    int compareStart(byte[] key) {
        return Arrays.compareUnsigned(block, getStartOffset(), getEndOffset(), key, 0, key.length);
    }

    SearchKey getEnd() {
        return SearchKey.of(Arrays.copyOfRange(block, getEndOffset(), getDataOffset()));
    }

    boolean endsAfter(SearchKey key) {
        int order = PageFormat.compareWithEndPrefix(key, block);
        return order == 0 ? key.isBefore(getEnd()) : order < 0;
    }

    /** Extrapolates from the density of this page's keys how many pages lie between its end and {@code key}. */
    double estimatePageCountUpTo(SearchKey key) {
        SearchKey start = getStart();
        int offset = PageFormat.computeCommonLength(start, key);
        double endPosition = readPosition(getEnd(), offset);
        double fillRatio = Math.max(
                (getRowCount() + 1.0) / PageCache.PAGE_ROW_COUNT,
                (double) (block.length - getDataOffset()) / PageCache.PAGE_BYTES);
        return fillRatio
                * (readPosition(key, offset) - endPosition)
                / Math.max(1, endPosition - readPosition(start, offset));
    }

    int getRowCount() {
        return readField(block, ROW_COUNT_FIELD);
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES + block.length;
    }

    int getLastUsedEpoch() {
        return readField(block, LAST_USED_EPOCH_FIELD);
    }

    void setLastUsedEpoch(int epoch) {
        writeField(block, LAST_USED_EPOCH_FIELD, epoch);
    }

    /** Returns whether the hit is one of the first {@code maxCount} since the page was loaded. */
    boolean countHit(int maxCount) {
        int hitCount = readField(block, HIT_COUNT_FIELD);
        if (hitCount >= maxCount) {
            return false;
        }
        writeField(block, HIT_COUNT_FIELD, hitCount + 1);
        return true;
    }

    void inheritUsage(Page previousVersion) {
        setLastUsedEpoch(previousVersion.getLastUsedEpoch());
        writeField(block, HIT_COUNT_FIELD, readField(previousVersion.block, HIT_COUNT_FIELD));
    }

    /** Returns the index of the first row at or after {@code key}, which must lie in the page's range. */
    int findCeilingIndex(byte[] key) {
        long fragment = SearchKey.readFragment(key, readField(block, COMMON_LENGTH_FIELD));
        int lowIndex = countLowerFragments(fragment);
        int highIndex = lowIndex;
        if (hasFragmentAt(lowIndex, fragment)) {
            highIndex = hasFragmentAt(lowIndex + 1, fragment) ? countLowerFragments(fragment + 1) : lowIndex + 1;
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

    /** {@code key} must lie in the page's range. */
    boolean hasKeyAt(int index, byte[] key) {
        return index < getRowCount() && compareKey(index, key) == 0;
    }

    byte[] copyKey(int index) {
        long slot = readSlot(block, index);
        int commonLength = readField(block, COMMON_LENGTH_FIELD);
        int suffixLength = RowSlot.getValueOffset(slot) - RowSlot.getKeyOffset(slot);
        byte[] key = new byte[commonLength + suffixLength];
        System.arraycopy(block, getStartOffset(), key, 0, commonLength);
        System.arraycopy(block, getDataOffset() + RowSlot.getKeyOffset(slot), key, commonLength, suffixLength);
        return key;
    }

    /** Returns the whole value, from {@code source} if the page has only its prefix. */
    byte[] readValue(int index, StoreSnapshot source, boolean cacheOnly) {
        return (readSlot(block, index) & RowSlot.TRUNCATED_FLAG) == 0
                ? copyValuePrefix(index)
                : requireNonNull(source.get(copyKey(index), cacheOnly));
    }

    byte[] copyValuePrefix(int index) {
        int dataOffset = getDataOffset();
        return Arrays.copyOfRange(
                block,
                dataOffset + RowSlot.getValueOffset(readSlot(block, index)),
                dataOffset + RowSlot.getKeyOffset(readSlot(block, index + 1)));
    }

    /** Adds the rows that result from {@code mutations}, which are sorted point mutations in the page's range. */
    void mergeInto(PageBuilder builder, List<Mutation> mutations) {
        int nextIndex = 0;
        for (Mutation mutation : mutations) {
            int index = findCeilingIndex(mutation.key());
            builder.addRows(block, getDataOffset(), nextIndex, index);
            if (mutation instanceof Mutation.Put put) {
                builder.addRow(put, readField(block, COMMON_LENGTH_FIELD));
            }
            nextIndex = hasKeyAt(index, mutation.key()) ? index + 1 : index;
        }
        builder.addRows(block, getDataOffset(), nextIndex, getRowCount());
    }

    /** Returns the keys between {@code key}, which lies in the page's range, and the next row, or null if there are none. */
    @Nullable
    Page extractGapAfter(byte[] key) {
        SearchKey start = SearchKey.of(Arrays.copyOf(key, key.length + 1));
        if (!endsAfter(start)) {
            return null;
        }
        int index = findCeilingIndex(start.bytes());
        SearchKey end = index < getRowCount() ? SearchKey.of(copyKey(index)) : getEnd();
        if (!start.isBefore(end)) {
            return null;
        }
        Page gap = of(start, end, List.of(), 0, getGeneration());
        gap.inheritUsage(this);
        return gap;
    }

    private static double readPosition(SearchKey key, int offset) {
        return (double) (SearchKey.readPaddedLong(key.bytes(), offset) >>> Short.SIZE);
    }

    private int getStartOffset() {
        return PageFormat.getSlotOffset(getRowCount() + 1);
    }

    private int getEndOffset() {
        return getStartOffset() + readField(block, START_LENGTH_FIELD);
    }

    private int getDataOffset() {
        return getEndOffset() + readField(block, END_LENGTH_FIELD);
    }

    /** Reads one slot of each cache line, so that their misses overlap. The sign of a difference counts without a branch. */
    private int countLowerFragments(long fragment) {
        int rowCount = getRowCount();
        int lineCount = 0;
        for (int index = SLOTS_PER_CACHE_LINE - 1; index < rowCount; index += SLOTS_PER_CACHE_LINE) {
            lineCount += (int) ((RowSlot.getFragment(readSlot(block, index)) - fragment) >>> (Long.SIZE - 1));
        }
        int lowerCount = lineCount * SLOTS_PER_CACHE_LINE;
        int endIndex = Math.min(rowCount, lowerCount + SLOTS_PER_CACHE_LINE - 1);
        for (int index = lowerCount; index < endIndex; index++) {
            lowerCount += (int) ((RowSlot.getFragment(readSlot(block, index)) - fragment) >>> (Long.SIZE - 1));
        }
        return lowerCount;
    }

    private boolean hasFragmentAt(int index, long fragment) {
        return index < getRowCount() && RowSlot.getFragment(readSlot(block, index)) == fragment;
    }

    private int compareKey(int index, byte[] key) {
        long slot = readSlot(block, index);
        int dataOffset = getDataOffset();
        return Arrays.compareUnsigned(
                block,
                dataOffset + RowSlot.getKeyOffset(slot),
                dataOffset + RowSlot.getValueOffset(slot),
                key,
                readField(block, COMMON_LENGTH_FIELD),
                key.length);
    }
}
