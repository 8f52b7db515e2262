package io.blipdb.sql.ddl.online;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;

/**
 * Backfills or validates the next rows of a schema change, and adapts the size of a batch to conflicts.
 *
 * <p>Rows are listed from a separate snapshot, so no range is certified. A batch certifies only the indexed columns of
 * the rows that it writes. The client's write that makes it fail has backfilled that row, and the retry skips it: each
 * row conflicts at most once, however often it is written.
 */
final class BatchExecutor {
    private static final int MAX_ROW_COUNT = 1000;
    private static final int MAX_SIZE_BYTES = 512 * 1024;

    private final TransactionManager manager;
    private int rowLimit = MAX_ROW_COUNT;
    private boolean locksRows;

    BatchExecutor(TransactionManager manager) {
        this.manager = manager;
    }

    /** Executes one batch in {@code transaction} and returns the progress after it. */
    Progress executeBatch(Transaction transaction, ChangePlan plan, Progress progress) {
        boolean backfills = progress.phase() == Progress.Phase.BACKFILL;
        int keyspaceId = (backfills ? plan.getSource() : plan.getTarget())
                .getPrimaryIndex()
                .keyspaceId();
        byte[] from = progress.nextKey().length == 0 ? Keys.getKeyspaceStart(keyspaceId) : progress.nextKey();
        try (Transaction snapshot = manager.beginLocalRead();
                Cursor cursor =
                        snapshot.scan(from, Keys.getKeyspaceEnd(keyspaceId), false, ColumnMask.ALL, LockMode.PLAIN)) {
            long sizeBytes = 0;
            for (int rowCount = 0; cursor.next(); rowCount++) {
                byte[] key = cursor.getKey();
                if (rowCount == rowLimit || sizeBytes >= MAX_SIZE_BYTES) {
                    return new Progress(
                            progress.phase(), key, progress.rowCount() + rowCount, progress.batchCount() + 1, null);
                }
                byte[] value = cursor.getValue();
                sizeBytes += value.length;
                if (!backfills) {
                    plan.getValidator()
                            .validateRow(snapshot, plan.getTarget().getLayout().decodeRow(value));
                } else if (!plan.getWriter().isBackfilled(snapshot, key, value)) {
                    backfillRow(transaction, plan.getWriter(), key, value);
                }
            }
        }
        return Progress.startPhase(
                plan.skipEmptyPhases(backfills ? Progress.Phase.VALIDATE : Progress.Phase.PUBLISH),
                progress.batchCount() + 1);
    }

    void recordCommit() {
        rowLimit = Math.min(rowLimit * 2, MAX_ROW_COUNT);
        locksRows = false;
    }

    /**
     * Columns can share a mask bit, so a row can conflict without being backfilled. The batch then queues for its lock.
     */
    void recordConflict() {
        locksRows = rowLimit == 1;
        rowLimit = Math.max(rowLimit / 4, 1);
    }

    /** {@code value} is at least as new as the transaction's snapshot, so certifying from that snapshot covers it. */
    private void backfillRow(Transaction transaction, TargetWriter writer, byte[] key, byte[] value) {
        if (locksRows) {
            transaction.lockRow(key, LockMode.SHARED, LockWaitPolicy.WAIT);
        }
        transaction.requireUnchanged(key, writer.getColumnMask());
        writer.backfillRow(transaction, key, value);
    }
}
