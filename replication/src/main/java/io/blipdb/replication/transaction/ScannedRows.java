package io.blipdb.replication.transaction;

import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockCapacity;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;

/**
 * The locks on the rows that one execution has scanned, apart from those of its result or of an awaited range. They are
 * optional, since a range in their place would lock unrelated rows. Certification alone covers the rows beyond the limits.
 */
final class ScannedRows {
    private final List<Lock> awaitedLocks = new ArrayList<>();
    private final List<Lock> immediateLocks = new ArrayList<>();
    private long keyBytes;

    /** {@code waitPolicy} is WAIT or NOWAIT. */
    List<Lock> getLocks(LockWaitPolicy waitPolicy) {
        return waitPolicy == LockWaitPolicy.WAIT ? awaitedLocks : immediateLocks;
    }

    /** Removes the locks of the reads that can wait, and returns them. */
    List<Lock> takeAwaitedLocks() {
        List<Lock> locks = List.copyOf(awaitedLocks);
        awaitedLocks.clear();
        return locks;
    }

    boolean isEmpty() {
        return awaitedLocks.isEmpty() && immediateLocks.isEmpty();
    }

    void addLock(Lock lock, LockWaitPolicy waitPolicy) {
        if (awaitedLocks.size() + immediateLocks.size() < LockCapacity.MAX_OPTIONAL_LOCK_COUNT
                && keyBytes + lock.getKeyBytes() <= LockCapacity.MAX_OPTIONAL_KEY_BYTES) {
            getLocks(waitPolicy).add(lock);
            keyBytes += lock.getKeyBytes();
        }
    }

    /** The row {@code key} has passed the filter, and gets a lock of its own. Without a sort it is the last one. */
    void removeIfLast(byte[] key, RowLockMode mode, LockWaitPolicy waitPolicy) {
        List<Lock> locks = getLocks(waitPolicy);
        if (waitPolicy != LockWaitPolicy.SKIP_LOCKED
                && !locks.isEmpty()
                && locks.getLast().containsKey(key)
                && locks.getLast().mode() == mode) {
            keyBytes -= locks.removeLast().getKeyBytes();
        }
    }
}
