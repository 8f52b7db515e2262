package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.lock.LockBounds.Bound;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one keyspace, in key order. Each is stored once, however many others it overlaps. The awaited ones are
 * also indexed alone, so that a release does not visit the granted ones.
 */
final class KeyspaceLocks {
    private final LockBounds keys;
    private final Set<Lock> awaitedKeys = new HashSet<>();
    private @Nullable RangeTree ranges;
    private @Nullable RangeTree awaitedRanges;

    KeyspaceLocks(int keyspaceId) {
        keys = new LockBounds(keyspaceId);
    }

    boolean isEmpty() {
        return keys.isEmpty() && ranges == null;
    }

    void collectKeyLocks(List<Lock> locks) {
        for (Bound bound = keys.getHead(); bound != null; bound = bound.next) {
            Collections.addAll(locks, bound.keyQueue);
        }
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}. */
    boolean hasLock(Access access, Predicate<Lock> predicate) {
        if (RangeTree.hasLock(ranges, access, predicate)) {
            return true;
        }
        byte[] end = access.end();
        if (end == null) {
            return hasLock(keys.findQueue(access.key()), predicate);
        }
        Bound floor = keys.findFloor(access.key());
        for (Bound bound = Arrays.equals(floor.key, access.key()) ? floor : floor.next;
                bound != null && Arrays.compareUnsigned(bound.key, end) < 0;
                bound = bound.next) {
            if (hasLock(bound.keyQueue, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #hasLock(Access, Predicate)}, for the awaited locks. It must not be read optimistically. */
    boolean hasWaiter(Access access, Predicate<Lock> predicate) {
        if (RangeTree.hasLock(awaitedRanges, access, predicate)) {
            return true;
        }
        byte[] end = access.end();
        if (end == null) {
            return hasLock(keys.findQueue(access.key()), lock -> !lock.isGranted && predicate.test(lock));
        }
        for (Lock lock : awaitedKeys) {
            if (Keys.isInRange(lock.access.key(), access.key(), end) && predicate.test(lock)) {
                return true;
            }
        }
        return false;
    }

    void addLock(Lock lock) {
        if (lock.access.end() == null) {
            Bound bound = keys.retainBound(lock.access.key());
            lock.bound = bound;
            bound.keyQueue = QueueArrays.addLock(bound.keyQueue, new Lock[] {lock});
            if (!lock.isGranted) {
                awaitedKeys.add(lock);
            }
        } else {
            ranges = RangeTree.addLock(ranges, lock);
            awaitedRanges = lock.isGranted ? awaitedRanges : RangeTree.addLock(awaitedRanges, lock);
        }
    }

    /** Precedes the grant or the removal of the awaited {@code lock}. */
    void removeWaiter(Lock lock) {
        if (lock.access.end() == null) {
            awaitedKeys.remove(lock);
        } else {
            awaitedRanges = RangeTree.removeLock(awaitedRanges, lock);
        }
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        if (!lock.isGranted) {
            removeWaiter(lock);
        }
        Predicate<Lock> collector = waiter -> {
            waiters.add(waiter);
            return false;
        };
        if (lock.access.end() == null) {
            Bound bound = requireNonNull(lock.bound);
            lock.bound = null;
            bound.keyQueue = QueueArrays.removeLock(bound.keyQueue, lock);
            QueueArrays.collectUnblocked(bound.keyQueue, _ -> true, waiters);
            keys.releaseBound(bound);
            var _ = RangeTree.hasLock(awaitedRanges, lock.access, collector);
        } else {
            ranges = RangeTree.removeLock(ranges, lock);
            var _ = hasWaiter(lock.access, collector);
        }
    }

    private static boolean hasLock(Lock[] queue, Predicate<Lock> predicate) {
        for (Lock lock : queue) {
            if (predicate.test(lock)) {
                return true;
            }
        }
        return false;
    }
}
