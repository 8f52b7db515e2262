package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.Arrays;
import java.util.Set;

/**
 * Transactions share the increment and reference locks of a row, where InnoDB would have admitted one at a time. They
 * would deadlock when they go on to lock that row, so such an upgrade passes the locks of a holder that waits. That holder
 * keeps them, but can neither use them nor commit until the passing transaction has ended.
 */
final class LockUpgrades {
    private LockUpgrades() {}

    /** Returns whether the awaited {@code lock} passes {@code granted}, with which it conflicts. */
    static boolean passesLock(Lock lock, Lock granted) {
        Lock awaited = granted.holder.awaitedLock;
        if (awaited == null || !isPassable(granted.access)) {
            return false;
        }
        byte[] key = granted.access.key();
        // The holder of a reference lock that waits for another row may commit its child without a lock on this one.
        return (granted.mode == RowLockMode.INCREMENT || containsKey(awaited.access, key))
                && lock.holder.grantedLocks.stream()
                        .anyMatch(held -> held.mode.includes(RowLockMode.INCREMENT) && containsKey(held.access, key));
    }

    /** Returns whether another transaction may hold a conflicting lock beside the granted {@code lock}. */
    static boolean isPassable(Access lock) {
        RowLockMode mode = RowLockMode.of(lock);
        return (mode == RowLockMode.INCREMENT || mode == RowLockMode.REFERENCE)
                && lock.end() == null
                && Keys.getKeyspaceId(lock.key()) != Keys.RESERVATION_KEYSPACE_ID;
    }

    /** Adds the awaited locks that pass a lock of {@code holder}, which has begun to wait, to {@code candidates}. */
    static void collectPassingLocks(LockHolder holder, LockQueues queues, Set<Lock> candidates) {
        for (Lock granted : holder.grantedLocks) {
            if (isPassable(granted.access)) {
                var _ = queues.hasWaiter(granted, waiter -> {
                    if (!waiter.holder.equals(holder) && passesLock(waiter, granted)) {
                        candidates.add(waiter);
                    }
                    return false;
                });
            }
        }
    }

    private static boolean containsKey(Access lock, byte[] key) {
        byte[] end = lock.end();
        return end == null ? Arrays.equals(lock.key(), key) : Keys.isInRange(key, lock.key(), end);
    }
}
