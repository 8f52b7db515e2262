package io.blipdb.sql.executor.scan;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between two equivalent sources by counting the index entries in {@code ranges}. A cached plan cannot know that
 * count, because it depends on the parameters.
 *
 * @param ifSmall runs if there are at most {@code maximumEntryCount} entries
 */
public record RangeSizeChoice(KeyRanges ranges, long maximumEntryCount, RowSource ifSmall, RowSource ifLarge)
        implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return (isSmall(frame, context) ? ifSmall : ifLarge).produceRows(frame, context, consumer);
    }

    private boolean isSmall(@Nullable Object[] frame, StatementContext context) {
        var skipper = new EntrySkipper(maximumEntryCount + 1);
        for (KeyRange range : ranges.computeRanges(frame, context)) {
            context.countExaminedRow();
            // The count does not affect the result, and a scan with this policy is not certified.
            try (Cursor cursor = context.getTransaction()
                    .scan(
                            range.from(),
                            range.to(),
                            false,
                            ColumnMask.EXISTENCE,
                            LockMode.PLAIN,
                            LockWaitPolicy.SKIP_LOCKED)) {
                skipper.skipEntries(cursor, context);
            }
            if (skipper.getSkippedCount() > maximumEntryCount) {
                return false;
            }
        }
        return true;
    }
}
