package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.UpdatePredictor;
import io.blipdb.replication.metrics.Counter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that read a key or range and then write into it fail each other, because the lock of the write comes too
 * late. Where that happens repeatedly, a transaction takes an exclusive lock before the read: an update lock. It never
 * fails the read, which proceeds without it after a timeout, a deadlock or a failed snapshot advance.
 */
final class UpdateLocks {
    private static final int MAX_TRACKED_READ_COUNT = 4;

    private final TransactionServices services;
    private final ContentionTracker contention;
    private final UpdatePredictor predictor;
    private final TransactionLocks locks;
    private final List<Access> contendedReads = new ArrayList<>(0);

    /** Below SERIALIZABLE a plain read locks nothing in InnoDB, so its lock must not hide a row or close a cycle. */
    private final boolean isPreemptible;

    private boolean enabled;

    UpdateLocks(TransactionServices services, TransactionLocks locks, boolean isPreemptible) {
        this.services = services;
        this.contention = services.contention();
        this.predictor = services.predictor();
        this.locks = locks;
        this.isPreemptible = isPreemptible;
    }

    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    /** Precedes a plain read of one key. */
    void prepareKeyRead(byte[] key, long columnMask) {
        if (isContended(key)) {
            Access read = Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE);
            lockIfPredicted(read);
            trackRead(read);
        }
    }

    /** Precedes {@code read}, whose range may be wider than the part that will be traversed. */
    void lockIfPredicted(Access read) {
        if (!enabled) {
            return;
        }
        byte[] end = read.end();
        if (predictsUpdate(read.key(), read)) {
            lockKey(read.key(), read);
        } else if (end != null && predictsUpdate(end, read)) {
            lockKey(end, read);
        }
    }

    /** Follows a read, with the range that it has traversed. */
    void trackRead(Access read) {
        if (enabled
                && contendedReads.size() < MAX_TRACKED_READ_COUNT
                && isContended(read.getContentionKey())
                && !contendedReads.contains(read)) {
            contendedReads.add(read);
        }
    }

    /** Trains the predictor. With {@code conflicted}, the transaction failed before it could write. */
    void recordOutcome(List<Access> accesses, boolean conflicted) {
        if (contendedReads.isEmpty()) {
            return;
        }
        for (Access read : contendedReads) {
            predictor.recordOutcome(
                    read.getContentionKey(), read.columnMask(), conflicted || hasUpdate(accesses, read));
        }
        contendedReads.clear();
    }

    /** A lock without any write is an update that matched no row, as for the loser of optimistic locking. */
    private static boolean hasUpdate(List<Access> accesses, Access read) {
        return accesses.stream().anyMatch(access -> access.kind().isCertifiedWrite())
                ? accesses.stream().anyMatch(read.toRead()::conflictsAfter)
                : accesses.contains(Access.ofKey(AccessKind.EXCLUSIVE, read.key(), ColumnMask.ALL));
    }

    private boolean predictsUpdate(byte[] key, Access read) {
        return isContended(key) && predictor.predictsUpdate(key, read.columnMask());
    }

    /** A key that conflicts only a few times a second is not contended by itself, but can be through its statement. */
    private boolean isContended(byte[] key) {
        return locks.isContendedQuery() || contention.isContended(key);
    }

    private void lockKey(byte[] key, Access read) {
        try {
            locks.acquireUpdateLock(key, read, isPreemptible);
        } catch (RestartStatementException wait) {
            services.counters().increment(Counter.UPDATE_LOCK_WAITS);
            throw new RestartStatementException(wait.getReadyFuture().<@Nullable Void>handle((_, failure) -> {
                enabled &= failure == null;
                return null;
            }));
        }
    }
}
