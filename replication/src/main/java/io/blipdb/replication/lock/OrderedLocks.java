package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.lock.LockBounds.Bound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the locks that overlap a key or range. The bounds of the locks divide each keyspace into keys and gaps, and each
 * of those has the queue of the locks that cover it: see {@link QueueArrays}.
 */
final class OrderedLocks {
    private final Map<Integer, LockBounds> boundsByKeyspace = new HashMap<>();

    /** Returns the locks on single keys, of the keyspaces that match {@code keyspaceFilter}. */
    List<Lock> listKeyLocks(IntPredicate keyspaceFilter) {
        List<Lock> locks = new ArrayList<>();
        boundsByKeyspace.forEach((keyspaceId, bounds) -> {
            if (keyspaceFilter.test(keyspaceId)) {
                for (Bound bound = bounds.getHead(); bound != null; bound = bound.next) {
                    Arrays.stream(bound.keyQueue)
                            .filter(lock -> lock.end == null)
                            .forEach(locks::add);
                }
            }
        });
        return locks;
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}, which may see a lock repeatedly. */
    boolean hasLock(Access access, Predicate<Lock> predicate) {
        return hasQueue(access, queue -> hasLock(queue, predicate));
    }

    void addLock(Lock lock) {
        int keyspaceId = Keys.getKeyspaceId(lock.access.key());
        LockBounds bounds = boundsByKeyspace.get(keyspaceId);
        if (bounds == null) {
            bounds = new LockBounds(keyspaceId);
            boundsByKeyspace.put(keyspaceId, bounds);
        }
        byte[] endKey = lock.access.end();
        Bound start = bounds.retainBound(lock.access.key());
        Bound end = endKey == null ? null : bounds.retainBound(endKey);
        lock.setBounds(bounds, start, end);
        Lock[] alone = {lock};
        if (end == null) {
            start.keyQueue = QueueArrays.addLock(start.keyQueue, alone);
            return;
        }
        for (Bound bound = start; !bound.equals(end); bound = requireNonNull(bound.next)) {
            bound.keyQueue = QueueArrays.addLock(bound.keyQueue, alone);
            bound.gapQueue = QueueArrays.addLock(bound.gapQueue, alone);
        }
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        LockBounds bounds = requireNonNull(lock.bounds);
        Bound start = requireNonNull(lock.start);
        Bound end = lock.end;
        if (end == null) {
            start.keyQueue = removeFromQueue(start.keyQueue, lock, waiters);
        } else {
            for (Bound bound = start; !bound.equals(end); bound = requireNonNull(bound.next)) {
                bound.keyQueue = removeFromQueue(bound.keyQueue, lock, waiters);
                bound.gapQueue = removeFromQueue(bound.gapQueue, lock, waiters);
            }
            bounds.releaseBound(end);
        }
        bounds.releaseBound(start);
        lock.setBounds(null, null, null);
        if (bounds.isEmpty()) {
            boundsByKeyspace.remove(bounds.getKeyspaceId());
        }
    }

    private boolean hasQueue(Access access, Predicate<Lock[]> predicate) {
        LockBounds bounds = boundsByKeyspace.get(Keys.getKeyspaceId(access.key()));
        if (bounds == null) {
            return false;
        }
        byte[] end = access.end();
        if (end == null) {
            return predicate.test(bounds.findQueue(access.key()));
        }
        Bound floor = bounds.findFloor(access.key());
        if ((Arrays.equals(floor.key, access.key()) && predicate.test(floor.keyQueue))
                || predicate.test(floor.gapQueue)) {
            return true;
        }
        for (Bound bound = floor.next;
                bound != null && Arrays.compareUnsigned(bound.key, end) < 0;
                bound = bound.next) {
            if (predicate.test(bound.keyQueue) || predicate.test(bound.gapQueue)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLock(Lock[] queue, Predicate<Lock> predicate) {
        for (Lock lock : queue) {
            if (predicate.test(lock)) {
                return true;
            }
        }
        return false;
    }

    private static Lock[] removeFromQueue(Lock[] queue, Lock removed, Set<Lock> waiters) {
        Lock[] result = QueueArrays.removeLock(queue, removed);
        QueueArrays.collectUnblocked(result, _ -> true, waiters);
        return result;
    }
}
