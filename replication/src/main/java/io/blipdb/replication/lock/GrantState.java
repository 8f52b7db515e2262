package io.blipdb.replication.lock;

import org.jspecify.annotations.Nullable;

/**
 * What the holder of a granted lock is doing, as far as that matters to the requests for its key. An upgrade that passes the locks
 * in one state also passes those in the later ones; see {@link QueuedRequest#waitsForGrant}.
 */
enum GrantState {
    /** The holder has no queued request, so no cycle leads through the lock. */
    RUNNING,
    /** The holder waits, and every conflicting request waits for it. */
    WAITING,
    /** The holder of an increment lock waits for another row. An upgrade passes the lock only to break a cycle. */
    PASSABLE,
    /** The holder waits for the same row, and upgrades pass the lock. */
    YIELDED;

    static GrantState of(LockHolder holder, Lock lock) {
        return of(holder.queuedRequest, lock);
    }

    /** {@code request} is the queued request of the holder of {@code lock}, if it has one. */
    static GrantState of(@Nullable QueuedRequest request, Lock lock) {
        if (request == null) {
            return RUNNING;
        }
        if (!QueuedRequest.isPassable(lock)) {
            return WAITING;
        }
        if (request.awaitedLocks.stream().anyMatch(awaited -> awaited.containsKey(lock.key()))) {
            return YIELDED;
        }
        // The holder of a reference lock that waits for another row may commit its child without a lock on this one.
        return lock.mode() == RowLockMode.INCREMENT ? PASSABLE : WAITING;
    }

    boolean precedes(GrantState other) {
        return compareTo(other) < 0;
    }
}
