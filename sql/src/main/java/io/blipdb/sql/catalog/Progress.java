package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * How far a schema change has come. Each batch commits it with its rows, so any node can continue from it. It is stored
 * outside keyspace 0, so that a batch invalidates no cached catalog or plan.
 *
 * @param nextKey the primary key at which the phase continues, or empty at its start
 * @param rowCount the rows visited in this phase, or for PUBLISH in the previous one
 * @param batchCount the batches committed in all phases
 * @param failure the error with which the change was cancelled, kept for the session that started it. From
 *     cluster version 4 it is stored first, and a change that has one is never published.
 * @param crashedExecutionId from cluster version 6, the first execution during which a node ran out of heap
 */
public record Progress(
        Phase phase,
        byte[] nextKey,
        long rowCount,
        long batchCount,
        @Nullable Failure failure,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long crashedExecutionId) {
    /** The phases, in order. */
    public enum Phase {
        BACKFILL,
        VALIDATE,
        PUBLISH
    }

    /** A stored {@link SqlException}. */
    public record Failure(ErrorCode code, String message) {
        public SqlException toException() {
            return SqlException.withMessage(code, message);
        }
    }

    public static Progress startPhase(Phase phase, long batchCount) {
        return new Progress(phase, new byte[0], 0, batchCount, null, null);
    }

    /** Returns null once the change is published. */
    public static @Nullable Progress readFrom(Transaction transaction, int changeId) {
        return decodeProgress(transaction.get(CatalogKeys.encodeProgressKey(changeId), ColumnMask.ALL, LockMode.PLAIN));
    }

    /** Returns whether the change has a failure. That is final, so the read is not certified. */
    public static boolean hasFailed(Transaction transaction, int changeId) {
        Progress progress = decodeProgress(transaction.getUncertified(CatalogKeys.encodeProgressKey(changeId)));
        return progress != null && progress.failure != null;
    }

    private static @Nullable Progress decodeProgress(byte @Nullable [] stored) {
        return stored == null ? null : CatalogCodec.decodeRecord(stored, Progress.class);
    }

    public void writeTo(Transaction transaction, int changeId) {
        transaction.put(CatalogKeys.encodeProgressKey(changeId), CatalogCodec.encodeRecord(this), ColumnMask.ALL);
    }

    public Progress afterEmptyBatch() {
        return new Progress(phase, nextKey, rowCount, batchCount + 1, failure, crashedExecutionId);
    }

    /** Returns the progress after one more batch, from which {@code newPhase} continues at {@code newKey}. */
    public Progress afterBatch(Phase newPhase, byte[] newKey, long newRowCount) {
        return new Progress(newPhase, newKey, newRowCount, batchCount + 1, failure, crashedExecutionId);
    }

    /** Records that a node ran out of heap during {@code executionId}. A second such execution fails the change. */
    public Progress afterOutOfMemory(long executionId) {
        if (crashedExecutionId == null || crashedExecutionId == executionId) {
            return new Progress(phase, nextKey, rowCount, batchCount, failure, executionId);
        }
        return withFailure(new SqlException(
                ErrorCode.OUT_OF_RESOURCES, "nodes ran out of heap twice while they executed this schema change"));
    }

    public Progress withFailure(SqlException error) {
        return new Progress(
                phase,
                nextKey,
                rowCount,
                batchCount,
                new Failure(error.getCode(), requireNonNull(error.getMessage())),
                crashedExecutionId);
    }
}
