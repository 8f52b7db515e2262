package io.blipdb.sql.executor.operator;

import com.google.common.math.LongMath;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares and sorts buffered rows, whose sort keys are computed once and stored from {@code offset} on. */
public final class RowOrder implements Comparator<@Nullable Object[]> {
    private static final int MINIMUM_PREFIX_SORT_SIZE = 64;

    private final List<SortKey> keys;
    private final List<Comparator<@Nullable Object>> comparators = new ArrayList<>();
    private final int offset;

    public RowOrder(List<SortKey> keys, int offset) {
        this.keys = List.copyOf(keys);
        this.offset = offset;
        keys.forEach(key -> comparators.add(key.createComparator()));
    }

    /** Returns the index that follows the last sort key in a buffered row. */
    public int getEndOffset() {
        return offset + keys.size();
    }

    /** Evaluates the sort keys on {@code frame} into {@code row}. */
    public void computeKeys(@Nullable Object[] frame, StatementContext context, @Nullable Object[] row) {
        long heldBytes = 0;
        for (int index = 0; index < keys.size(); index++) {
            row[offset + index] = keys.get(index).expression().evaluate(frame, context);
            heldBytes = context.reserveElementMemory(this, heldBytes, row[offset + index]);
        }
    }

    /** Sorts {@code rows} stably. */
    public void sortRows(List<@Nullable Object[]> rows, StatementContext context) {
        sortFromKey(0, rows, context);
    }

    /** Sorts {@code rows} whose keys before {@code keyIndex} are equal. */
    private void sortFromKey(int keyIndex, List<@Nullable Object[]> rows, StatementContext context) {
        if (keyIndex == keys.size() || rows.size() < MINIMUM_PREFIX_SORT_SIZE) {
            rows.sort((left, right) -> compareAndCount(left, right, context));
            return;
        }
        long[] prefixes = sortByPrefix(keyIndex, rows, context);
        int start = 0;
        for (int end = 1; end <= prefixes.length; end++) {
            if (end == prefixes.length || prefixes[end] != prefixes[start]) {
                if (end - start > 1) {
                    sortEqualPrefixes(keyIndex, rows.subList(start, end), context);
                }
                start = end;
            }
        }
    }

    /**
     * Orders {@code rows} by the {@link SortPrefix} of one key, and returns the prefixes in that order. Sorting an
     * array of numbers avoids the cache misses of comparing the values.
     */
    private long[] sortByPrefix(int keyIndex, List<@Nullable Object[]> rows, StatementContext context) {
        SortKey key = keys.get(keyIndex);
        long rowIndexMask = LongMath.ceilingPowerOfTwo(rows.size()) - 1;
        long[] entries = new long[rows.size()];
        for (int index = 0; index < entries.length; index++) {
            context.countWork(RowWork.BUFFERED);
            long prefix = SortPrefix.computePrefix(key.expression().type(), rows.get(index)[offset + keyIndex]);
            entries[index] = ((key.descending() ? ~prefix : prefix) & ~rowIndexMask) | index;
        }
        Arrays.sort(entries);
        List<@Nullable Object[]> unsorted = new ArrayList<>(rows);
        for (int index = 0; index < entries.length; index++) {
            rows.set(index, unsorted.get((int) (entries[index] & rowIndexMask)));
            entries[index] &= ~rowIndexMask;
        }
        return entries;
    }

    private void sortEqualPrefixes(int keyIndex, List<@Nullable Object[]> rows, StatementContext context) {
        if (rows.size() >= MINIMUM_PREFIX_SORT_SIZE
                && rows.stream().allMatch(row -> compareKeys(row, rows.getFirst(), keyIndex + 1) == 0)) {
            sortFromKey(keyIndex + 1, rows, context);
            return;
        }
        rows.sort((left, right) -> {
            context.countWork(RowWork.BUFFERED);
            return compareAndCount(left, right, context);
        });
    }

    /** Like {@link #compare}, and reports the work, which grows with the number and size of the keys. */
    private int compareAndCount(@Nullable Object[] left, @Nullable Object[] right, StatementContext context) {
        int order = 0;
        for (int index = 0; order == 0 && index < keys.size(); index++) {
            context.countComparisons(1);
            context.countRead(left[offset + index]);
            order = comparators.get(index).compare(left[offset + index], right[offset + index]);
        }
        return order;
    }

    @Override
    public int compare(@Nullable Object[] left, @Nullable Object[] right) {
        return compareKeys(left, right, keys.size());
    }

    /** Compares the first {@code keyCount} keys. */
    public int compareKeys(@Nullable Object[] left, @Nullable Object[] right, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            int order = comparators.get(index).compare(left[offset + index], right[offset + index]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
