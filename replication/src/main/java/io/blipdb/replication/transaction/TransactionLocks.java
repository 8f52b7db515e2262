package io.blipdb.replication.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The locking reads and writes of one transaction. Besides taking the row lock, they make sure that the snapshot holds
 * the latest version of the row, since the transaction would otherwise be certain to fail certification.
 */
final class TransactionLocks {
    /** After this many advances a statement continues on its snapshot, and its commit reports the conflict. */
    private static final int MAX_ADVANCES_PER_STATEMENT = 16;

    private static final long MAX_UPDATE_LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final TransactionServices services;
    private final TransactionSnapshot snapshot;
    private final LongFunction<RestartStatementException> restartAtSeqno;
    private final Executor executor;
    private final LongSupplier timeoutNanos;
    private @Nullable LockOwner owner;

    private boolean restartAllowed = true;
    private boolean restarted;
    private boolean permitRequested;
    private long maxWaitNanos = Long.MAX_VALUE;
    private int advanceCount;
    private long statementStartSeqno;

    /** {@code restartAtSeqno} starts to move the snapshot to a seqno or beyond. */
    TransactionLocks(
            TransactionServices services,
            TransactionSnapshot snapshot,
            Executor executor,
            LongSupplier timeoutNanos,
            LongFunction<RestartStatementException> restartAtSeqno) {
        this.services = services;
        this.snapshot = snapshot;
        this.restartAtSeqno = restartAtSeqno;
        this.executor = executor;
        this.timeoutNanos = timeoutNanos;
    }

    long getTransactionId() {
        return getOwner().getId();
    }

    void disableRestart() {
        restartAllowed = false;
    }

    void cancelWait() {
        if (restarted) {
            try (var completions = new CompletionBatch()) {
                getManager().resetStatement(getOwner(), completions);
            }
        }
    }

    void beginStatement() {
        restartAllowed = true;
        restarted = false;
        permitRequested = false;
        advanceCount = 0;
        statementStartSeqno = services.appliedState().getAppliedSeqno();
    }

    /** Locks the key of {@code access}, and returns false if SKIP_LOCKED skips it. */
    @CanIgnoreReturnValue
    boolean lockKey(Access access, LockWaitPolicy policy) {
        if (policy == LockWaitPolicy.SKIP_LOCKED && wasLockedDuringStatement(access)) {
            return false;
        }
        if (getOwner().isAtLockLimit() || acquireLock(access, policy)) {
            requireCurrent(access);
            return true;
        }
        if (policy == LockWaitPolicy.NOWAIT) {
            throw new TransactionException(TransactionException.Reason.LOCK_NOT_AVAILABLE, "The row is locked");
        }
        return false;
    }

    /** See {@link UpdateLocks}. */
    void acquireUpdateLock(byte[] key) {
        if (!restartAllowed) {
            return;
        }
        restarted = true;
        maxWaitNanos = MAX_UPDATE_LOCK_WAIT_NANOS;
        try {
            getManager().requestUpdateLock(getOwner(), key);
        } finally {
            maxWaitNanos = Long.MAX_VALUE;
        }
    }

    /** Restarts the statement on a newer snapshot if a commit since the current one conflicts with {@code access}. */
    void requireCurrent(Access access) {
        AppliedState appliedState = services.appliedState();
        long seqno = appliedState
                .getWindow()
                .findConflict(access, snapshot.getCurrent().getSeqno());
        if (seqno == ConflictWindow.NO_CONFLICT || !restartAllowed || advanceCount == MAX_ADVANCES_PER_STATEMENT) {
            return;
        }
        advanceCount++;
        services.counters().increment(Counter.SNAPSHOT_ADVANCES);
        throw restartAtSeqno.apply(seqno);
    }

    void acquireReservationPermit() {
        if (restartAllowed && !permitRequested) {
            permitRequested = true;
            restarted = true;
            services.locks().getReserver().acquirePermit(getOwner());
        }
    }

    RowReservation beginReservation(long rowCount, AccessKind kind) {
        restarted = true;
        return services.locks()
                .getReserver()
                .beginReservation(getOwner(), restartAllowed ? rowCount : 0, getLockMode(kind), getStatementSeqno());
    }

    void releaseAll(long commitSeqno, CompletionBatch completions) {
        if (owner != null) {
            getManager().releaseAll(owner, commitSeqno, completions);
        }
    }

    private boolean acquireLock(Access access, LockWaitPolicy policy) {
        RowLockMode mode = getLockMode(access.kind());
        while (restartAllowed || snapshot.isBlockingAllowed()) {
            try {
                if (policy != LockWaitPolicy.WAIT) {
                    return getManager().tryAcquireLock(getOwner(), access.key(), mode);
                }
                getManager().acquireLock(getOwner(), access.key(), mode);
                break;
            } catch (RestartStatementException wait) {
                restarted = true;
                if (restartAllowed) {
                    throw wait;
                }
                BlockingTransactions.awaitCompletion(wait.getReadyFuture());
            }
        }
        return true;
    }

    /** A row that was committed while the statement ran was locked during it, so skipping it needs no new snapshot. */
    private boolean wasLockedDuringStatement(Access access) {
        return services.appliedState().getWindow().hasConflict(access, getStatementSeqno());
    }

    private long getStatementSeqno() {
        return Math.max(statementStartSeqno, snapshot.getCurrent().getSeqno());
    }

    private static RowLockMode getLockMode(AccessKind kind) {
        return switch (kind) {
            case SHARED -> RowLockMode.SHARED;
            case DELTA -> RowLockMode.INCREMENT;
            default -> RowLockMode.EXCLUSIVE;
        };
    }

    private LockManager getManager() {
        return services.locks().getManager();
    }

    private LockOwner getOwner() {
        if (owner == null) {
            owner = new LockOwner(
                    services.transactionIds().getAsLong(),
                    executor,
                    () -> Math.min(maxWaitNanos, timeoutNanos.getAsLong()));
        }
        return owner;
    }
}
