package io.blipdb.sql.session.state;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;

/**
 * The ids under which a routed transaction holds row locks on any node: its connection id, followed by a counter of 32
 * bits. The counter starts at random, because a connection id can be reused.
 */
public final class LockOwnerIds {
    private static final long COUNTER_MASK = 0xFFFF_FFFFL;

    private LockOwnerIds() {}

    /** Releases the row locks that any transaction of the connection holds as of the applied seqno. */
    public static void releaseConnectionLocks(TransactionManager manager, long connectionId, Executor eventLoop) {
        var _ = releaseEarlierAttempts(manager, connectionId << Integer.SIZE, Integer.MAX_VALUE, _ -> true, eventLoop);
    }

    /** Releases the locks of the attempts before {@code attempt}, for the ids of the connection of {@code anyOwnerId} that match. */
    static CompletableFuture<?> releaseEarlierAttempts(
            TransactionManager manager, long anyOwnerId, int attempt, LongPredicate isReleased, Executor eventLoop) {
        return CompletableFuture.allOf(manager.listLockOwnerIds().stream()
                .filter(ownerId -> ((ownerId ^ anyOwnerId) & ~COUNTER_MASK) == 0 && isReleased.test(ownerId))
                .filter(ownerId -> manager.hasEarlierLockHolder(ownerId, attempt))
                .map(ownerId -> releaseLocks(manager, ownerId, attempt, eventLoop))
                .toArray(CompletableFuture<?>[]::new));
    }

    static long createFirstId(long connectionId) {
        return addToCounter(
                connectionId << Integer.SIZE, ThreadLocalRandom.current().nextInt());
    }

    static long addToCounter(long ownerId, int delta) {
        return (ownerId & ~COUNTER_MASK) | ((ownerId + delta) & COUNTER_MASK);
    }

    /** Takes the locks and the wait of an attempt of {@code ownerId} before {@code attempt} over, and releases them. */
    static CompletableFuture<?> releaseLocks(
            TransactionManager manager, long ownerId, int attempt, Executor eventLoop) {
        Transaction successor = manager.begin(IsolationLevel.READ_COMMITTED, eventLoop);
        successor.getLockOwnership().setLockOwner(ownerId, attempt);
        CompletableFuture<?> takeover = successor.getLockOwnership().takeOverLocks();
        return takeover.handleAsync((_, _) -> successor.rollback(), eventLoop).thenCompose(release -> release);
    }
}
