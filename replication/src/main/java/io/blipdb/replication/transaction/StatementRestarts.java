package io.blipdb.replication.transaction;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.metrics.Counter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How fresh the snapshot of one statement is, and whether the statement is executed again on a newer one. */
final class StatementRestarts {
    /** A statement that has been executed in vain this often locks what it has read. */
    private static final int MAX_STALE_EXECUTION_COUNT = 2;

    private final TransactionData data;
    private final TransactionSnapshot snapshot;

    /** Whether a barrier or a lock request of this statement has brought every commit that was acknowledged before it. */
    private boolean hasBarrier;

    /** Whether the snapshot is that of an earlier statement, so that it may lack an acknowledged commit. */
    private boolean hasEarlierSnapshot;

    /** Whether such a snapshot could not move before a locking read began to send its rows. */
    private boolean streamsEarlierSnapshot;

    private boolean isAllowed = true;
    private boolean hasTriedAdvance;

    /** Whether an earlier read, or a pinned snapshot, has kept {@link #tryPreferLatestSnapshot} from moving the snapshot. */
    private boolean isAdvanceRefused;

    private int staleExecutionCount;

    StatementRestarts(TransactionData data, boolean takesSnapshot) {
        this.data = data;
        this.snapshot = data.getSnapshot();
        hasBarrier = takesSnapshot;
        hasEarlierSnapshot = !takesSnapshot;
    }

    boolean isAllowed() {
        return isAllowed;
    }

    boolean isStarving() {
        return staleExecutionCount >= MAX_STALE_EXECUTION_COUNT;
    }

    boolean hasBarrier() {
        return hasBarrier && !snapshot.needsBarrier();
    }

    boolean hasEarlierSnapshot() {
        return hasEarlierSnapshot;
    }

    /** Returns whether a read without a lock is validated. After its restarts, the snapshot is current anyway. */
    boolean validatesUnlockedReads() {
        return (isAllowed || streamsEarlierSnapshot) && !isStarving();
    }

    void recordBarrier() {
        hasBarrier = true;
    }

    /** {@code round} is a read barrier or a lock request, for which the statement waits. */
    CompletableFuture<@Nullable Void> recordBarrier(CompletableFuture<@Nullable Void> round) {
        recordBarrier();
        return snapshot.recordBarrier(round);
    }

    /**
     * Precedes a scan that no validation covers. Once per statement, it restarts on the latest snapshot. Returns false if earlier
     * reads do not permit that.
     */
    boolean tryPreferLatestSnapshot() {
        if (!hasTriedAdvance
                && hasEarlierSnapshot
                && isAllowed
                && !data.getPolicy().isReplay()) {
            hasTriedAdvance = true;
            isAdvanceRefused = !tryUseLatestSnapshot();
        }
        return !isAdvanceRefused;
    }

    /**
     * From now on a wait blocks the thread, and a changed row fails the transaction. With {@code filtersRows}, the statement has
     * yet to filter the rest of its rows, so it first moves to a current snapshot if the earlier statements permit that.
     */
    void disableRestart(boolean filtersRows) {
        if (isAllowed && hasEarlierSnapshot && filtersRows) {
            streamsEarlierSnapshot = !tryUseLatestSnapshot();
        }
        isAllowed = false;
    }

    /** During its execution a statement waits without a thread, for as long as it can restart. */
    void awaitOrRestart(CompletableFuture<@Nullable Void> wait) {
        if (isAllowed) {
            throw new RestartStatementException(wait);
        }
        BlockingTransactions.awaitCompletion(wait);
    }

    RestartStatementException restartStaleStatement() {
        if (!isAllowed) {
            throw new TransactionException(
                    Reason.CONFLICT, "A row was changed after a statement that cannot be executed again had read it");
        }
        staleExecutionCount++;
        data.getServices().counters().increment(Counter.SNAPSHOT_ADVANCES);
        return data.restartOnLatestSnapshot();
    }

    /** Returns true if the snapshot is the latest, and false if it cannot move. Otherwise it restarts the statement. */
    private boolean tryUseLatestSnapshot() {
        if (snapshot.isLatest()) {
            return true;
        }
        if (!snapshot.canAdvance(data.getTable().getEarlierAccesses())) {
            return false;
        }
        hasEarlierSnapshot = false;
        throw data.restartOnLatestSnapshot();
    }
}
