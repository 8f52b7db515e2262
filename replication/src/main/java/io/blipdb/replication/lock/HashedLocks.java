package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the locks on a single key by its hash. A bucket is a queue, see {@link QueueArrays}, of the locks of all its keys.
 * One bit for each bucket is small enough to stay in the CPU cache, and ends the search for nearly every unlocked key.
 */
final class HashedLocks {
    /** Spreads a CRC, which is linear, over the high bits. */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private final int hashShift;
    private final Lock[][] buckets;
    private final long[] occupiedBits;

    /** {@code bucketCount} is a power of two, and at least 2. */
    HashedLocks(int bucketCount) {
        hashShift = Integer.numberOfLeadingZeros(bucketCount - 1);
        buckets = new Lock[bucketCount][];
        Arrays.fill(buckets, QueueArrays.NO_LOCKS);
        occupiedBits = new long[Math.ceilDiv(bucketCount, Long.SIZE)];
    }

    boolean mayHaveLock(byte[] key) {
        return isOccupied(computeBucketIndex(key));
    }

    boolean hasLock(byte[] key, Predicate<Lock> predicate) {
        int bucketIndex = computeBucketIndex(key);
        if (isOccupied(bucketIndex)) {
            for (Lock lock : buckets[bucketIndex]) {
                if (Arrays.equals(lock.access.key(), key) && predicate.test(lock)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the locks of the keyspaces that match {@code keyspaceFilter}. */
    List<Lock> listKeyLocks(IntPredicate keyspaceFilter) {
        List<Lock> locks = new ArrayList<>();
        for (int wordIndex = 0; wordIndex < occupiedBits.length; wordIndex++) {
            for (long word = occupiedBits[wordIndex]; word != 0; word &= word - 1) {
                for (Lock lock : buckets[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)]) {
                    if (keyspaceFilter.test(Keys.getKeyspaceId(lock.access.key()))) {
                        locks.add(lock);
                    }
                }
            }
        }
        return locks;
    }

    void addLock(Lock lock) {
        int bucketIndex = computeBucketIndex(lock.access.key());
        lock.bucketIndex = bucketIndex;
        Lock[] alone = {lock};
        buckets[bucketIndex] = isOccupied(bucketIndex) ? QueueArrays.addLock(buckets[bucketIndex], alone) : alone;
        occupiedBits[bucketIndex / Long.SIZE] |= 1L << bucketIndex;
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        int bucketIndex = lock.bucketIndex;
        Lock[] bucket = QueueArrays.removeLock(buckets[bucketIndex], lock);
        buckets[bucketIndex] = bucket;
        if (bucket.length == 0) {
            occupiedBits[bucketIndex / Long.SIZE] &= ~(1L << bucketIndex);
        } else {
            QueueArrays.collectUnblocked(
                    bucket, other -> Arrays.equals(other.access.key(), lock.access.key()), waiters);
        }
    }

    int getBucketSize(int bucketIndex) {
        return buckets[bucketIndex].length;
    }

    int computeBucketIndex(byte[] key) {
        return (Keys.hashKey(key) * HASH_MULTIPLIER) >>> hashShift;
    }

    private boolean isOccupied(int bucketIndex) {
        return (occupiedBits[bucketIndex / Long.SIZE] & (1L << bucketIndex)) != 0;
    }
}
