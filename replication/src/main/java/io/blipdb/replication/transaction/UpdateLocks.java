package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.lock.UpdatePredictor;
import io.blipdb.replication.metrics.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that read a key or range and then write into it fail each other, because the lock of the write comes too
 * late. Where that happens repeatedly, a transaction takes an exclusive lock before the read: an update lock. It never
 * fails the read, which proceeds without it after a timeout, a deadlock or a failed snapshot advance.
 */
final class UpdateLocks {
    private static final int MAX_TRACKED_READ_COUNT = 4;
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final TransactionServices services;
    private final ContentionTracker contention;
    private final UpdatePredictor predictor;
    private final TransactionData data;
    private final List<Access> contendedReads = new ArrayList<>(0);

    /** Below SERIALIZABLE a plain read locks nothing in InnoDB, so its lock must not hide a row or close a cycle. */
    private final boolean isPreemptible;

    private boolean enabled;

    UpdateLocks(TransactionData data, boolean isPreemptible) {
        this.services = data.getServices();
        this.contention = services.contention();
        this.predictor = services.predictor();
        this.data = data;
        this.isPreemptible = isPreemptible;
    }

    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    /** A statement that holds a lock joins no chain, and one in a chain would wait for that. */
    private boolean isEnabled() {
        return enabled && !data.getPolicy().allowsChaining();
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
        if (!isEnabled()) {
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
        if (isEnabled()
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
        return data.getPolicy().kind() == StatementKind.CONTENDED_QUERY || contention.isContended(key);
    }

    private void lockKey(byte[] key, Access read) {
        try {
            acquireLock(key, read);
        } catch (RestartStatementException wait) {
            services.counters().increment(Counter.UPDATE_LOCK_WAITS);
            throw new RestartStatementException(wait.getReadyFuture().<@Nullable Void>handle((_, failure) -> {
                enabled &= failure == null;
                return null;
            }));
        }
    }

    /**
     * A transaction that has passed a queue, or asked before, takes none. The lock is the strongest that the write may need: with
     * a weaker one, that write would wait for the writers of children, and they for it.
     */
    private void acquireLock(byte[] key, Access read) {
        StatementRestarts restarts = data.getStatementLocks().getRestarts();
        if (!restarts.isAllowed()) {
            return;
        }
        LockOwner owner = data.getSettings().getLockOwner();
        if (!owner.hasSentCommand()) {
            Lock lock =
                    Lock.ofKey(key, RowLockMode.PARENT).withFlag(isPreemptible ? LockFlag.PREEMPTIBLE : LockFlag.NONE);
            long timeoutNanos = Math.min(MAX_WAIT_NANOS, data.getSettings().getLockWaitTimeoutNanos());
            CompletableFuture<@Nullable Void> wait = services.locks()
                    .acquireLocks(owner, List.of(lock), List.of(), LockPurpose.UPDATE_LOCK, timeoutNanos);
            if (wait != null) {
                throw new RestartStatementException(data.getSnapshot().recordBarrier(wait));
            }
        }
        if (!restarts.isStarving() && data.getSnapshot().hasLaterConflict(read)) {
            throw restarts.restartStaleStatement();
        }
    }
}
