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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the locks that overlap a key or range. The bounds of the locks divide each keyspace into keys and gaps, and each
 * of those has the queue of the locks that cover it: an immutable array in {@link Lock#QUEUE_ORDER}.
 */
final class LockQueues {
    private static final int SLOT_COUNT = 256;

    private final Map<Integer, LockBounds> boundsByKeyspace = new HashMap<>();

    /** The number of keyspaces with locks, by id modulo SLOT_COUNT. It ends the search for most accesses. */
    private final int[] keyspaceCounts = new int[SLOT_COUNT];

    private int lockCount;

    int getLockCount() {
        return lockCount;
    }

    /** Returns the queues that {@code access} overlaps, in key order. */
    List<Lock[]> listQueues(Access access) {
        List<Lock[]> queues = new ArrayList<>();
        hasQueue(access, queue -> !queues.add(queue));
        return queues;
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}. */
    boolean hasLock(Access access, Predicate<Lock> predicate) {
        return hasQueue(access, queue -> hasLock(queue, predicate));
    }

    /** Returns whether each key of {@code access} has a lock that matches {@code predicate}. */
    boolean isCovered(Access access, Predicate<Lock> predicate) {
        return !hasQueue(access, queue -> !hasLock(queue, predicate));
    }

    /** Returns false only if no lock overlaps {@code access}. */
    boolean mayHaveLock(Access access) {
        return keyspaceCounts[Math.floorMod(Keys.getKeyspaceId(access.key()), SLOT_COUNT)] > 0;
    }

    void addLock(Lock lock) {
        lockCount++;
        int keyspaceId = Keys.getKeyspaceId(lock.access.key());
        LockBounds bounds = boundsByKeyspace.get(keyspaceId);
        if (bounds == null) {
            bounds = new LockBounds(keyspaceId);
            boundsByKeyspace.put(keyspaceId, bounds);
            keyspaceCounts[Math.floorMod(keyspaceId, SLOT_COUNT)]++;
        }
        byte[] endKey = lock.access.end();
        Bound start = bounds.retainBound(lock.access.key());
        Bound end = endKey == null ? null : bounds.retainBound(endKey);
        lock.setBounds(bounds, start, end);
        Lock[] alone = {lock};
        if (end == null) {
            start.keyQueue = addToQueue(start.keyQueue, alone);
            return;
        }
        for (Bound bound = start; !bound.equals(end); bound = requireNonNull(bound.next)) {
            bound.keyQueue = addToQueue(bound.keyQueue, alone);
            bound.gapQueue = addToQueue(bound.gapQueue, alone);
        }
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        lockCount--;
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
        if (bounds.isEmpty()) {
            boundsByKeyspace.remove(bounds.getKeyspaceId());
            keyspaceCounts[Math.floorMod(bounds.getKeyspaceId(), SLOT_COUNT)]--;
        }
    }

    /** Tests at least one queue. */
    private boolean hasQueue(Access access, Predicate<Lock[]> predicate) {
        LockBounds bounds = findBounds(access);
        if (bounds == null) {
            return predicate.test(LockBounds.NO_LOCKS);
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

    private @Nullable LockBounds findBounds(Access access) {
        return mayHaveLock(access) ? boundsByKeyspace.get(Keys.getKeyspaceId(access.key())) : null;
    }

    private static boolean hasLock(Lock[] queue, Predicate<Lock> predicate) {
        for (Lock lock : queue) {
            if (predicate.test(lock)) {
                return true;
            }
        }
        return false;
    }

    private static Lock[] addToQueue(Lock[] queue, Lock[] alone) {
        if (queue.length == 0) {
            return alone;
        }
        int index = ~Arrays.binarySearch(queue, alone[0], Lock.QUEUE_ORDER);
        Lock[] result = Arrays.copyOf(queue, queue.length + 1);
        System.arraycopy(queue, index, result, index + 1, queue.length - index);
        result[index] = alone[0];
        return result;
    }

    private static Lock[] removeFromQueue(Lock[] queue, Lock removed, Set<Lock> waiters) {
        if (queue.length == 1) {
            return LockBounds.NO_LOCKS;
        }
        int index = Arrays.binarySearch(queue, removed, Lock.QUEUE_ORDER);
        Lock[] result = Arrays.copyOf(queue, queue.length - 1);
        System.arraycopy(queue, index + 1, result, index, result.length - index);
        for (Lock lock : result) {
            if (!lock.isGranted && !lock.waitsFor(result[0])) {
                waiters.add(lock);
            }
        }
        return result;
    }
}
