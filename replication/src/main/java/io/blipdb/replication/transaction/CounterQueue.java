package io.blipdb.replication.transaction;

import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.RowLockMode;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a transaction's wait for a counter's row once that wait has no use. When a sale opens, all buyers queue for the row before
 * it is hot. The first of them to end shows whether they read the counter afterwards. If they do not, the others of all nodes
 * leave the queue and take deltas. Those that have read it before fail at its first change, and do not each take a turn for that.
 */
final class CounterQueue {
    private final TransactionData data;
    private final ContentionTracker contention;

    /** The counter of the transaction's latest increment. */
    private byte @Nullable [] counterKey;

    /** Whether that increment has yet to request its lock. */
    private boolean isPending;

    private boolean isCold;

    /** Whether the transaction has read the result of an increment, perhaps before its counter was contended. */
    private boolean isObserved;

    CounterQueue(TransactionData data) {
        this.data = data;
        this.contention = data.getServices().contention();
    }

    void recordIncrement(byte[] key, boolean isHot) {
        isObserved &= Arrays.equals(counterKey, key);
        counterKey = key;
        isPending = true;
        isCold = !isHot;
    }

    /** Returns a future like {@code wait}, the current request, which may also restart the statement before the grant. */
    CompletableFuture<@Nullable Void> watchRequest(CompletableFuture<@Nullable Void> wait) {
        byte[] key = counterKey;
        if (!isPending || key == null || !data.getStatementLocks().getRestarts().isAllowed()) {
            return wait;
        }
        isPending = false;
        Access read = findEarlierRead(key);
        if (read == null && !isCold) {
            return wait;
        }
        boolean awaitsDeltas = isCold;
        ConflictWindow window = data.getServices().appliedState().getWindow();
        long seqno = data.getSnapshot().getCurrent().getSeqno();
        BooleanSupplier isOutdated = () -> read != null && window.hasConflict(read, seqno);
        data.getServices()
                .locks()
                .restartWaitWhen(
                        data.getSettings().getLockOwner(),
                        () -> isOutdated.getAsBoolean() || (awaitsDeltas && contention.takesDeltas(key)));
        CompletableFuture<@Nullable Void> end =
                wait.exceptionallyCompose(failure -> failure instanceof RestartStatementException
                        ? ReplicatedTransaction.COMPLETED
                        : CompletableFuture.<@Nullable Void>failedFuture(failure));
        return data.getSnapshot().continueAfter(end, () -> {
            if (!wait.isCompletedExceptionally()) {
                return end;
            }
            throw isOutdated.getAsBoolean()
                    ? data.restartOnLatestSnapshot()
                    : new RestartStatementException(ReplicatedTransaction.COMPLETED);
        });
    }

    /** Records a read of {@code columnMask} in the row that {@code write} has locked and changed. */
    void recordRead(Write write, long columnMask) {
        StatementKind kind = data.getPolicy().kind();
        if ((kind == StatementKind.QUERY || kind == StatementKind.CONTENDED_QUERY)
                && (write.access().columnMask() & columnMask) != 0
                && Arrays.equals(counterKey, write.entry().key)) {
            isObserved = true;
            recordUse();
        }
    }

    /** Follows the transaction's last statement. One that leaves the queue or its node has shown nothing. */
    void recordEnd(boolean hasWriteset) {
        LockOwner owner = data.getSettings().getLockOwner();
        if (counterKey != null
                && (hasWriteset
                        || (!owner.isMoving()
                                && data.getServices()
                                        .locks()
                                        .getTable()
                                        .holdsLock(owner, Lock.ofKey(counterKey, RowLockMode.INCREMENT))))) {
            recordUse();
        }
    }

    private void recordUse() {
        if (counterKey == null || !contention.isContended(counterKey)) {
            return;
        }
        if (isObserved) {
            contention.recordObservedCounter(counterKey);
        } else {
            contention.recordCounterUse(counterKey);
        }
    }

    /** Returns null during a replay, whose transaction may hold what it has read. */
    private @Nullable Access findEarlierRead(byte[] key) {
        if (data.getPolicy().isReplay()) {
            return null;
        }
        for (Access access : data.getTable().getEarlierAccesses()) {
            if (access.kind().isColumnRead() && access.end() == null && Arrays.equals(access.key(), key)) {
                return access;
            }
        }
        return null;
    }
}
