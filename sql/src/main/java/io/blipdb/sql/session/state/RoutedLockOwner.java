package io.blipdb.sql.session.state;

import io.blipdb.replication.LockOwnership;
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
        return isRequired ? locks.takeOverLocks() : adoptsLocks ? locks.adoptLocks() : null;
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
