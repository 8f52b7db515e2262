package io.blipdb.sql.session.state;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockOwnership;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** How the transactions of a routed session name their row locks, and get those that they held on an earlier node. */
public final class RoutedLockOwner {
    private static final int NEVER_MOVES = -1;

    /** Each transaction has the next of the connection's {@link LockOwnerIds}. */
    private long ownerId;

    private int moveCount = NEVER_MOVES;
    private long channelId;
    private int streamId;
    private boolean isTakeoverPending;
    private boolean isCopy;
    private boolean adoptsLocks;

    /** Whether this node has taken a barrier for the session only before the fence of its previous stream. */
    private boolean wasCopy;

    /** See {@link #releaseAbandonedLocks}. */
    private @Nullable CompletableFuture<?> abandonedLockRelease;

    /** The id of the transaction that was open when {@link #abandonedLockRelease} began, or 0. */
    private long keptOwnerId;

    /** Names each later transaction, so that one with a higher {@code moveCount} can take over its row locks. */
    public void setRoutedConnection(long connectionId, int moveCount) {
        if (!isRouted()) {
            ownerId = LockOwnerIds.createFirstId(connectionId);
        }
        this.moveCount = moveCount;
    }

    /** Names the stream of a router whose fence ends the lock requests of later transactions. */
    public void setStream(long channelId, int streamId) {
        this.channelId = channelId;
        this.streamId = streamId;
    }

    /** Makes statements first take over the locks that an earlier attempt has got for a response that was lost. */
    public void setAdoptsLocks(boolean adoptsLocks) {
        this.adoptsLocks = adoptsLocks;
    }

    /** With true, the next statement that touches data takes over the locks of an earlier attempt, or fails with LOCK_LOST. */
    public void setTakeoverPending(boolean isPending) {
        isTakeoverPending = isPending;
    }

    boolean isRouted() {
        return moveCount != NEVER_MOVES;
    }

    boolean isCopy() {
        return isCopy;
    }

    void setCopy(boolean isCopy) {
        this.isCopy = isCopy;
        wasCopy |= isCopy;
    }

    boolean adoptsLocks() {
        return adoptsLocks;
    }

    /** Returns whether the locks of the next statement may be those of an earlier attempt. */
    boolean dependsOnEarlierAttempt() {
        return isTakeoverPending || adoptsLocks || isCopy;
    }

    long getOwnerId() {
        return ownerId;
    }

    void setOwnerId(long ownerId) {
        this.ownerId = ownerId;
    }

    void endTransaction() {
        ownerId = LockOwnerIds.addToCounter(ownerId, 1);
        isTakeoverPending = false;
    }

    /** It allocates a transaction id, which a plain autocommit query does not need. */
    void nameTransaction(LockOwnership locks, boolean isAutocommitted) {
        if (!isRouted()) {
            return;
        }
        if (!isAutocommitted) {
            locks.setLockOwner(ownerId, moveCount);
            locks.setCopy(isCopy);
        }
        locks.setLockStream(channelId, streamId);
    }

    /** Precedes a statement. Returns the wait for the locks of an earlier attempt, or null. */
    @Nullable
    CompletableFuture<?> startTakeover(LockOwnership locks) {
        boolean isRequired = isTakeoverPending;
        isTakeoverPending = false;
        CompletableFuture<?> takeover = isRequired ? locks.takeOverLocks() : adoptsLocks ? locks.adoptLocks() : null;
        CompletableFuture<?> release = abandonedLockRelease;
        if (release == null || release.isDone()) {
            return takeover;
        }
        return takeover == null ? release : release.thenCompose(_ -> takeover);
    }

    /**
     * Precedes a request that may end transactions and begin others. If it is repeated after a move, its first attempt may have
     * locked under ids that this one does not use, or uses later. Later statements wait until those locks are released.
     */
    void releaseAbandonedLocks(boolean keepsCurrentId, TransactionManager manager, Executor eventLoop) {
        if (!adoptsLocks || abandonedLockRelease != null) {
            return;
        }
        long currentId = ownerId;
        int attempt = moveCount;
        keptOwnerId = keepsCurrentId ? currentId : 0;
        abandonedLockRelease = (wasCopy ? awaitBarrier(manager, eventLoop) : CompletableFuture.completedFuture(true))
                .thenCompose(_ -> LockOwnerIds.releaseEarlierAttempts(
                        manager, currentId, attempt, id -> !keepsCurrentId || id != currentId, eventLoop));
    }

    /** Returns the id of a transaction that the first request after a move has ended, or 0. It may have left a wait. */
    long getEndedOwnerId() {
        return keptOwnerId == ownerId ? 0 : keptOwnerId;
    }

    private static CompletableFuture<?> awaitBarrier(TransactionManager manager, Executor eventLoop) {
        Transaction probe = manager.begin(IsolationLevel.READ_COMMITTED, eventLoop);
        return probe.getStatementControl().beginStatement().whenComplete((_, _) -> probe.close());
    }

    public boolean isTakeoverPending() {
        return isTakeoverPending;
    }

    /** Releases the locks of {@code transactionOwnerId} on an earlier node. Returns null if there are none. */
    @Nullable
    CompletableFuture<?> releaseEarlierAttempt(
            long transactionOwnerId, TransactionManager manager, Executor eventLoop) {
        return moveCount > 0 && !isCopy && manager.hasEarlierLockHolder(transactionOwnerId, moveCount)
                ? LockOwnerIds.releaseLocks(manager, transactionOwnerId, moveCount, eventLoop)
                : null;
    }
}
