package io.blipdb.sql.ddl.online;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.Progress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Backfills or validates the next rows of a schema change, and adapts a batch to conflicts.
 *
 * <p>A batch first certifies the indexed columns of its whole range, which costs nothing per row. After a conflict it
 * lists the rows from a separate snapshot, and certifies only those that it writes. The client's write that makes it
 * fail has backfilled that row, and the retry skips it: each row conflicts at most once, however often it is written.
 *
 * <p>Clients that lock rows in key order, as the buyers of seats do, would keep every batch at their front. A batch that is
 * stuck therefore backfills rows further on, without progress. The following batches pass those rows without a lock.
 */
final class BatchExecutor {
    private static final int MAX_WRITTEN_BYTES = 512 * 1024;
    private static final int MAX_READ_BYTES = 8 << 20;

    /** The batches that certify single rows after a conflict, because the neighbors of a busy row are often busy. */
    private static final int ROW_CERTIFYING_BATCH_COUNT = 8;

    /** The bounds of the number of rows that a lookahead skips. It doubles after each that fails. */
    private static final int MIN_LOOKAHEAD_OFFSET = 64;

    private static final int MAX_LOOKAHEAD_OFFSET = 65_536;

    /** Processes one row, and returns the approximate number of bytes that it wrote. */
    @FunctionalInterface
    private interface RowAction {
        int processRow(byte[] key, byte[] value);
    }

    private final TransactionManager manager;
    private int conflictRowLimit = Integer.MAX_VALUE;
    private int rowLimit;
    private int remainingRowCertifyingBatchCount;
    private boolean locksRows;
    private boolean looksAhead;
    private int lookaheadOffset = MIN_LOOKAHEAD_OFFSET;

    BatchExecutor(TransactionManager manager) {
        this.manager = manager;
    }

    /** Executes one batch of at most {@code maxRowCount} rows in {@code transaction}, and returns the new progress. */
    Progress executeBatch(Transaction transaction, ChangePlan plan, Progress progress, int maxRowCount) {
        looksAhead &= progress.phase() == Progress.Phase.BACKFILL;
        byte[] lookaheadKey = looksAhead ? findLookaheadKey(plan, progress) : null;
        looksAhead = lookaheadKey != null;
        if (lookaheadKey == null) {
            rowLimit = Math.min(maxRowCount, conflictRowLimit);
            return processRows(transaction, plan, progress);
        }
        rowLimit = maxRowCount;
        var _ = processRows(transaction, plan, progress.afterBatch(progress.phase(), lookaheadKey, 0));
        return progress.afterEmptyBatch();
    }

    private byte @Nullable [] findLookaheadKey(ChangePlan plan, Progress progress) {
        int keyspaceId = plan.getSource().getPrimaryIndex().keyspaceId();
        try (Transaction snapshot = manager.beginLocalRead();
                Cursor cursor = openCursor(snapshot, keyspaceId, progress, ColumnMask.EXISTENCE)) {
            for (int rowCount = 0; cursor.next(); rowCount++) {
                if (rowCount == lookaheadOffset) {
                    return cursor.getKey();
                }
            }
            lookaheadOffset = MIN_LOOKAHEAD_OFFSET;
            return null;
        }
    }

    private static Cursor openCursor(Transaction source, int keyspaceId, Progress progress, long columnMask) {
        byte[] from = progress.nextKey().length == 0 ? Keys.getKeyspaceStart(keyspaceId) : progress.nextKey();
        return source.scan(from, Keys.getKeyspaceEnd(keyspaceId), false, columnMask, LockMode.PLAIN);
    }

    private Progress processRows(Transaction transaction, ChangePlan plan, Progress progress) {
        if (rowLimit > 1) {
            // Waiting for one row would block the writers of all others, and could deadlock them.
            transaction.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(Duration.ZERO));
        }
        TargetWriter writer = plan.getWriter();
        boolean backfills = progress.phase() == Progress.Phase.BACKFILL;
        if (backfills) {
            transaction.requireDiskSpace(
                    Keys.getKeyspaceStart(plan.getTarget().getPrimaryIndex().keyspaceId()));
        }
        if (backfills && remainingRowCertifyingBatchCount == 0) {
            return visitRows(transaction, plan, progress, (key, value) -> writer.backfillRow(transaction, key, value));
        }
        try (Transaction snapshot = manager.beginLocalRead()) {
            return visitRows(snapshot, plan, progress, (key, value) -> {
                if (backfills) {
                    return writer.isBackfilled(snapshot, key, value) ? 0 : backfillRow(transaction, writer, key, value);
                }
                plan.getValidator()
                        .validateStoredRow(
                                snapshot, plan.getTarget().getLayout().decodeRow(value));
                return 0;
            });
        }
    }

    void recordCommit() {
        if (looksAhead) {
            looksAhead = false;
            return;
        }
        remainingRowCertifyingBatchCount = Math.max(remainingRowCertifyingBatchCount - 1, 0);
        conflictRowLimit = rowLimit * 2;
        locksRows = false;
    }

    /**
     * Columns can share a mask bit, so a row can conflict without being backfilled. The batch then queues for its lock.
     */
    void recordConflict() {
        if (looksAhead) {
            looksAhead = false;
            lookaheadOffset = lookaheadOffset < MAX_LOOKAHEAD_OFFSET ? lookaheadOffset * 2 : MIN_LOOKAHEAD_OFFSET;
        } else if (remainingRowCertifyingBatchCount > 0) {
            locksRows = rowLimit == 1;
            conflictRowLimit = Math.max(rowLimit / 4, 1);
            looksAhead = conflictRowLimit == 1;
        }
        remainingRowCertifyingBatchCount = ROW_CERTIFYING_BATCH_COUNT;
    }

    private Progress visitRows(Transaction source, ChangePlan plan, Progress progress, RowAction action) {
        boolean backfills = progress.phase() == Progress.Phase.BACKFILL;
        int keyspaceId = (backfills ? plan.getSource() : plan.getTarget())
                .getPrimaryIndex()
                .keyspaceId();
        long columnMask = plan.getWriter().getColumnMask();
        int rowCount = 0;
        try (Cursor cursor = openCursor(source, keyspaceId, progress, columnMask)) {
            long readBytes = 0;
            long writtenBytes = 0;
            for (; cursor.next(); rowCount++) {
                byte[] key = cursor.getKey();
                if (rowCount == rowLimit || writtenBytes >= MAX_WRITTEN_BYTES || readBytes >= MAX_READ_BYTES) {
                    return progress.afterBatch(progress.phase(), key, progress.rowCount() + rowCount);
                }
                byte[] value = cursor.getValue();
                readBytes += value.length;
                writtenBytes += action.processRow(key, value);
            }
        }
        Progress.Phase nextPhase = plan.skipEmptyPhases(backfills ? Progress.Phase.VALIDATE : Progress.Phase.PUBLISH);
        long visitedCount = nextPhase == Progress.Phase.PUBLISH ? progress.rowCount() + rowCount : 0;
        return progress.afterBatch(nextPhase, new byte[0], visitedCount);
    }

    /** {@code value} is at least as new as the transaction's snapshot, so certifying from that snapshot covers it. */
    private int backfillRow(Transaction transaction, TargetWriter writer, byte[] key, byte[] value) {
        if (locksRows && !looksAhead) {
            transaction.lockRow(key, LockMode.SHARED, LockWaitPolicy.WAIT);
        }
        transaction.requireUnchanged(key, writer.getColumnMask());
        return writer.backfillRow(transaction, key, value);
    }
}
