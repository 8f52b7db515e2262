package io.blipdb.replication.certification;

import org.jspecify.annotations.Nullable;

/**
 * Searches the {@link ConflictWindow} for the accesses of one log entry, so the window does not change meanwhile. A hash chain of
 * the window can hold all keys of a keyspace. Once the chains have cost as much as sorting the window's accesses, it does that.
 */
public final class ConflictSearch {
    /** Sorting one access costs about as much as visiting this many nodes of a chain. */
    private static final int STEPS_PER_ACCESS = 8;

    private final ConflictWindow window;
    private final StepCounter steps = new StepCounter();
    private @Nullable SortedAccesses sorted;

    /** Of all searches so far. */
    private long minSinceSeqno = Long.MAX_VALUE;

    public ConflictSearch(ConflictWindow window) {
        this.window = window;
    }

    /** Returns the same as {@link ConflictWindow#hasConflict}. */
    public boolean hasConflict(Access access, long sinceSeqno) {
        if (sorted != null && sorted.getSinceSeqno() <= sinceSeqno) {
            return sorted.hasConflict(access, sinceSeqno);
        }
        minSinceSeqno = Math.min(minSinceSeqno, sinceSeqno);
        boolean hasConflict = window.findConflict(access, sinceSeqno, steps) != ConflictWindow.NO_CONFLICT;
        if (steps.count > StepCounter.MIN_SIGNIFICANT_COUNT
                && steps.count > STEPS_PER_ACCESS * window.computeMaxAccessCount(minSinceSeqno)) {
            sorted = new SortedAccesses(window.listEntries(minSinceSeqno), minSinceSeqno);
            steps.count = 0;
        }
        return hasConflict;
    }

    /** Counts the visited nodes of hash chains. */
    static final class StepCounter {
        private static final int MIN_SIGNIFICANT_COUNT = 1024;

        long count;
    }
}
