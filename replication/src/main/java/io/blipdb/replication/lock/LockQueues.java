package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds the locks that overlap a key or range. The bounds of the locks divide each keyspace into intervals, and each
 * interval has the queue of the locks that cover it, in {@link Lock#QUEUE_ORDER}.
 */
final class LockQueues {
    /** Each queue applies from its key to the next key. Adjacent queues differ, and the last one is empty. */
    private final Map<Integer, NavigableMap<byte[], List<Lock>>> queuesByKeyspace = new HashMap<>();

    private int lockCount;

    int getLockCount() {
        return lockCount;
    }

    /** Returns the queues of all intervals that {@code access} overlaps, in key order; at least one. */
    List<List<Lock>> listQueues(Access access) {
        NavigableMap<byte[], List<Lock>> queues = queuesByKeyspace.get(Keys.getKeyspaceId(access.key()));
        if (queues == null) {
            return List.of(List.of());
        }
        List<Lock> first = findQueue(queues, access.key());
        byte[] end = access.end();
        if (end == null) {
            return List.of(first);
        }
        List<List<Lock>> overlapped = new ArrayList<>();
        overlapped.add(first);
        for (List<Lock> queue : queues.subMap(access.key(), false, end, false).values()) {
            overlapped.add(queue);
        }
        return overlapped;
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}. */
    boolean hasLock(Access access, Predicate<Lock> predicate) {
        for (List<Lock> queue : listQueues(access)) {
            if (hasLock(queue, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether each key of {@code access} has a lock that matches {@code predicate}. */
    boolean isCovered(Access access, Predicate<Lock> predicate) {
        for (List<Lock> queue : listQueues(access)) {
            if (!hasLock(queue, predicate)) {
                return false;
            }
        }
        return true;
    }

    void addLock(Lock lock) {
        lockCount++;
        byte[] from = lock.access.key();
        byte[] to = lock.access.getExclusiveEnd();
        NavigableMap<byte[], List<Lock>> queues =
                queuesByKeyspace.computeIfAbsent(Keys.getKeyspaceId(from), _ -> new TreeMap<>(Arrays::compareUnsigned));
        queues.putIfAbsent(to, new ArrayList<>(findQueue(queues, to)));
        queues.putIfAbsent(from, new ArrayList<>(findQueue(queues, from)));
        for (List<Lock> queue : queues.subMap(from, to).values()) {
            queue.add(-Collections.binarySearch(queue, lock, Lock.QUEUE_ORDER) - 1, lock);
        }
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        lockCount--;
        byte[] from = lock.access.key();
        int keyspaceId = Keys.getKeyspaceId(from);
        NavigableMap<byte[], List<Lock>> queues = requireNonNull(queuesByKeyspace.get(keyspaceId));
        Map.Entry<byte[], List<Lock>> before = queues.lowerEntry(from);
        List<Lock> previous = before == null ? List.of() : before.getValue();
        // The first queue without the lock starts at its end, and may have become equal to its predecessor too.
        boolean coversInterval = true;
        for (var iterator = queues.tailMap(from, true).values().iterator(); coversInterval; ) {
            List<Lock> queue = iterator.next();
            coversInterval = queue.remove(lock);
            if (coversInterval) {
                collectWaiters(queue, waiters);
            }
            if (queue.equals(previous)) {
                iterator.remove();
            }
            previous = queue;
        }
        if (queues.isEmpty()) {
            queuesByKeyspace.remove(keyspaceId);
        }
    }

    private static void collectWaiters(List<Lock> queue, Set<Lock> waiters) {
        for (Lock lock : queue) {
            if (!lock.isGranted && !lock.waitsFor(queue.getFirst())) {
                waiters.add(lock);
            }
        }
    }

    private static boolean hasLock(List<Lock> queue, Predicate<Lock> predicate) {
        for (int index = 0; index < queue.size(); index++) {
            if (predicate.test(queue.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static List<Lock> findQueue(NavigableMap<byte[], List<Lock>> queues, byte[] key) {
        Map.Entry<byte[], List<Lock>> entry = queues.floorEntry(key);
        return entry == null ? List.of() : entry.getValue();
    }
}
