package io.blipdb.replication.lock;

import org.jspecify.annotations.Nullable;

/** What the holder of a granted lock is doing, as far as that matters to the requests for its key. */
enum GrantState {
    /** The holder has no queued request, so no cycle leads through the lock. */
    RUNNING,
    /** The holder waits, and upgrades pass the lock; see {@link QueuedRequest#waitsForGrant}. */
    YIELDED,
    /** The holder waits, and every conflicting request waits for it. */
    WAITING;

    static GrantState of(LockHolder holder, Lock lock) {
        return of(holder.queuedRequest, lock);
    }

    /** {@code request} is the queued request of the holder of {@code lock}, if it has one. */
    static GrantState of(@Nullable QueuedRequest request, Lock lock) {
        if (request == null) {
            return RUNNING;
        }
        // The holder of a reference lock that waits for another row may commit its child without a lock on this one.
        return QueuedRequest.isPassable(lock)
                        && (lock.mode() == RowLockMode.INCREMENT
                                || request.awaitedLocks.stream().anyMatch(awaited -> awaited.containsKey(lock.key())))
                ? YIELDED
                : WAITING;
    }
}
