package io.blipdb.sql.executor.scan;

import io.blipdb.replication.Cursor;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;

/** Counts and discards the first entries of a sequence of ranges without decoding them. */
final class EntrySkipper {
    /** Skipping this many entries takes about as long as one read by key. */
    static final int STEP_ENTRY_COUNT = 128;

    private final long maximumCount;
    private long skippedCount;

    EntrySkipper(long maximumCount) {
        this.maximumCount = maximumCount;
    }

    long getSkippedCount() {
        return skippedCount;
    }

    /** Returns whether an entry that was read by key is skipped. */
    boolean skipEntry() {
        boolean isSkipped = skippedCount < maximumCount;
        skippedCount += isSkipped ? 1 : 0;
        return isSkipped;
    }

    void skipEntries(Cursor cursor, StatementContext context) {
        if (maximumCount == Long.MAX_VALUE) {
            skippedCount += cursor.findEntryCount().orElse(0);
        }
        while (skippedCount < maximumCount) {
            int entryCount = cursor.skipEntries((int) Math.min(STEP_ENTRY_COUNT, maximumCount - skippedCount));
            if (entryCount == 0) {
                return;
            }
            skippedCount += entryCount;
            context.addExaminedRows(entryCount);
            context.countWork(entryCount == 1 ? RowWork.SCANNED : RowWork.KEYED);
        }
    }
}
