package io.blipdb.sql.executor.scan;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Cursor;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over several ranges of an index, and omits the keys that a {@link KeyFilter} or {@link #skipRange} excludes.
 * It steps over a few excluded entries and seeks past more. A seek opens a new cursor, so the keys that it passes are
 * not certified: their presence must not affect the result.
 */
final class IndexCursor implements Cursor {
    /** About this many steps take as long as one seek. */
    private static final int MAXIMUM_STEP_COUNT = 16;

    /** After a long gap, this many gaps are assumed to be long as well, before stepping is tried again. */
    private static final int SEEKS_PER_TRIAL = 8;

    /** Opens a cursor of the transaction. */
    interface Opener {
        Cursor openRange(KeyRange range, boolean reverse);
    }

    /** Returns null for an admitted key, and otherwise an excluded range that contains it. */
    private interface GapFinder {
        @Nullable
        KeyRange findGap(byte[] key);
    }

    private final Opener opener;
    private final @Nullable GapFinder filter;
    private final boolean reverse;
    private final StatementContext context;

    /** In scan order. {@link #cursor} reads the first. */
    private final ArrayDeque<KeyRange> remainingRanges;

    private @Nullable Cursor cursor;
    private @Nullable KeyRange gap;
    private int remainingStepCount;
    private int seekCount;

    private IndexCursor(
            List<KeyRange> ranges,
            @Nullable GapFinder filter,
            boolean reverse,
            Opener opener,
            StatementContext context) {
        this.remainingRanges = new ArrayDeque<>(reverse ? ranges.reversed() : ranges);
        this.filter = filter;
        this.reverse = reverse;
        this.opener = opener;
        this.context = context;
    }

    static IndexCursor open(
            KeyRanges ranges, boolean reverse, Opener opener, @Nullable Object[] frame, StatementContext context) {
        KeyFilter filter = ranges.filter();
        if (filter == null) {
            return new IndexCursor(ranges.computeRanges(frame, context), null, reverse, opener, context);
        }
        List<KeyRange> admitted = filter.suffixRanges().computeRanges(frame, context);
        return new IndexCursor(
                admitted.isEmpty() ? List.of() : ranges.computeRanges(frame, context),
                key -> filter.findGap(key, admitted),
                reverse,
                opener,
                context);
    }

    /** Opens a cursor with the same filter that reads {@code range} in the opposite direction. */
    IndexCursor openOpposite(KeyRange range) {
        return new IndexCursor(List.of(range), filter, !reverse, opener, context);
    }

    /** Returns the keys of the current range that have the same {@code parts} as the current key. */
    KeyRange getGroupRange(List<KeyPart> parts) {
        byte[] prefix = Arrays.copyOf(getKey(), KeyRange.findPrefixLength(getKey(), parts));
        return requireNonNull(remainingRanges.getFirst().intersectWith(KeyRange.ofPrefix(prefix, false)));
    }

    /** Omits the remaining entries of {@code range}, which contains the current key. */
    void skipRange(KeyRange range) {
        gap = range;
        remainingStepCount = seekCount % SEEKS_PER_TRIAL == 0 ? MAXIMUM_STEP_COUNT : 0;
    }

    @Override
    public boolean next() {
        while (moveCursor(1) > 0) {
            context.countWork(RowWork.SCANNED);
            if (gap == null || !gap.containsKey(getKey())) {
                KeyRange excluded = filter == null ? null : filter.findGap(getKey());
                if (excluded == null) {
                    return true;
                }
                skipRange(excluded);
            } else if (remainingStepCount-- == 0 || context.isForced(Fallback.INDEX_SEEK)) {
                seekPast(gap);
            }
        }
        return false;
    }

    @Override
    public int skipEntries(int maxCount) {
        if (filter != null || gap != null) {
            return Cursor.super.skipEntries(maxCount);
        }
        context.countWork(RowWork.SCANNED);
        return moveCursor(maxCount);
    }

    @Override
    public byte[] getKey() {
        return requireNonNull(cursor).getKey();
    }

    @Override
    public byte[] getValue() {
        return requireNonNull(cursor).getValue();
    }

    @Override
    public byte[] getValuePrefix() {
        return requireNonNull(cursor).getValuePrefix();
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    /** Returns the number of entries passed, or 0 at the end of the last range. */
    private int moveCursor(int maxCount) {
        while (!remainingRanges.isEmpty()) {
            if (cursor == null) {
                context.countKeyedRow();
                cursor = opener.openRange(remainingRanges.getFirst(), reverse);
            }
            int entryCount = maxCount > 1 ? cursor.skipEntries(maxCount) : cursor.next() ? 1 : 0;
            if (entryCount > 0) {
                return entryCount;
            }
            close();
            remainingRanges.removeFirst();
        }
        return 0;
    }

    private void seekPast(KeyRange excluded) {
        close();
        gap = null;
        seekCount++;
        KeyRange range = remainingRanges.removeFirst();
        KeyRange rest = range.intersectWith(
                reverse
                        ? new KeyRange(range.from(), excluded.from(), false)
                        : new KeyRange(excluded.to(), range.to(), false));
        if (rest != null) {
            remainingRanges.addFirst(rest);
        }
    }
}
