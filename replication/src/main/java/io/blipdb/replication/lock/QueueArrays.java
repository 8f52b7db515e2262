package io.blipdb.replication.lock;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;

/** A queue of locks is an immutable array in {@link Lock#QUEUE_ORDER}, which other threads can read optimistically. */
final class QueueArrays {
    static final Lock[] NO_LOCKS = {};

    private QueueArrays() {}

    /** {@code alone} holds the added lock, and is the result if {@code queue} is empty. */
    static Lock[] addLock(Lock[] queue, Lock[] alone) {
        if (queue.length == 0) {
            return alone;
        }
        int index = ~Arrays.binarySearch(queue, alone[0], Lock.QUEUE_ORDER);
        Lock[] result = Arrays.copyOf(queue, queue.length + 1);
        System.arraycopy(queue, index, result, index + 1, queue.length - index);
        result[index] = alone[0];
        return result;
    }

    static Lock[] removeLock(Lock[] queue, Lock removed) {
        if (queue.length == 1) {
            return NO_LOCKS;
        }
        int index = Arrays.binarySearch(queue, removed, Lock.QUEUE_ORDER);
        Lock[] result = Arrays.copyOf(queue, queue.length - 1);
        System.arraycopy(queue, index + 1, result, index, result.length - index);
        return result;
    }

    /** Of the locks that match {@code filter}, adds the awaited ones that the first does not block to {@code waiters}. */
    static void collectUnblocked(Lock[] queue, Predicate<Lock> filter, Set<Lock> waiters) {
        Lock first = null;
        for (Lock lock : queue) {
            if (first == null && filter.test(lock)) {
                first = lock;
            }
            if (first != null && !lock.isGranted && !lock.waitsFor(first) && filter.test(lock)) {
                waiters.add(lock);
            }
        }
    }
}
