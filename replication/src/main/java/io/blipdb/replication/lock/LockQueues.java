package io.blipdb.replication.lock;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the locks that overlap a key or range. The locks of a keyspace are in {@link HashedLocks}, and move to the slower
 * {@link OrderedLocks} while ranges are in use there. That choice is local to a node, and affects no result.
 */
final class LockQueues {
    /** Keyspaces with equal ids modulo this form a group, and move together. */
    private static final int GROUP_COUNT = 1024;

    /** After a use of a range, its group stays ordered for this many new locks, which amortizes the moves. */
    private static final int ORDERED_LOCK_COUNT = 10_000;

    private final HashedLocks hashedLocks;
    private final OrderedLocks orderedLocks = new OrderedLocks();

    // By group.
    private final boolean[] isOrdered = new boolean[GROUP_COUNT];
    private final int[] lockCounts = new int[GROUP_COUNT];
    private final int[] rangeCounts = new int[GROUP_COUNT];
    private final int[] orderedCountdowns = new int[GROUP_COUNT];

    private int lockCount;

    LockQueues(int bucketCount) {
        hashedLocks = new HashedLocks(bucketCount);
        // Transactions search the reservations by range, and only the table's writer could prepare that.
        isOrdered[Keys.RESERVATION_KEYSPACE_ID] = true;
        rangeCounts[Keys.RESERVATION_KEYSPACE_ID] = 1;
    }

    boolean mayHaveLockInKeyspace(Access access) {
        return mayHaveLockInKeyspace(Keys.getKeyspaceId(access.key()));
    }

    boolean mayHaveLockInKeyspace(int keyspaceId) {
        return lockCounts[Math.floorMod(keyspaceId, GROUP_COUNT)] > 0;
    }

    /** Returns false only if no lock overlaps {@code access}. For most keys it reads no memory that changes often. */
    boolean mayHaveLock(Access access) {
        return (access.end() != null || isOrdered[getGroup(access)])
                ? mayHaveLockInKeyspace(access)
                : hashedLocks.mayHaveLock(access.key());
    }

    /** Returns whether {@link #prepareSearch} has to precede a search for {@code access}. */
    boolean needsPreparation(Access access) {
        return access.end() != null && !isOrdered[getGroup(access)] && mayHaveLockInKeyspace(access);
    }

    void prepareSearch(Access access) {
        if (access.end() == null) {
            return;
        }
        int group = getGroup(access);
        orderedCountdowns[group] = ORDERED_LOCK_COUNT + lockCount;
        if (!isOrdered[group]) {
            isOrdered[group] = true;
            if (lockCounts[group] > 0) {
                Set<Lock> ignoredWaiters = new HashSet<>();
                for (Lock lock : hashedLocks.listKeyLocks(matchGroup(group))) {
                    orderedLocks.addLock(lock);
                    hashedLocks.removeLock(lock, ignoredWaiters);
                }
            }
        }
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}. */
    boolean hasLock(Access access, Predicate<Lock> predicate) {
        if (isOrdered[getGroup(access)]) {
            return mayHaveLockInKeyspace(access) && orderedLocks.hasLock(access, predicate);
        }
        checkState(!needsPreparation(access), "The search for a range was not prepared");
        return access.end() == null && hashedLocks.hasLock(access.key(), predicate);
    }

    /** Like {@link #hasLock}, for the awaited locks that overlap {@code lock}. It must not be read optimistically. */
    boolean hasWaiter(Lock lock, Predicate<Lock> predicate) {
        return isOrdered[getGroup(lock.access)]
                ? orderedLocks.hasWaiter(lock.access, predicate)
                : hashedLocks.hasLock(lock.access.key(), other -> !other.isGranted && predicate.test(other));
    }

    /** Precedes the grant of the awaited {@code lock}. */
    void removeWaiter(Lock lock) {
        if (isOrdered[getGroup(lock.access)]) {
            orderedLocks.removeWaiter(lock);
        }
    }

    /** Visits the locks that overlap {@code access}, in no particular order. */
    void forEachLock(Access access, Consumer<Lock> visitor) {
        var _ = hasLock(access, lock -> {
            visitor.accept(lock);
            return false;
        });
    }

    /** Loads a bucket into the CPU cache. The result has no meaning. */
    int prefetchBucket(int bucketIndex) {
        return hashedLocks.getBucketSize(bucketIndex);
    }

    int prefetchKey(byte[] key) {
        return prefetchBucket(hashedLocks.computeBucketIndex(key));
    }

    void addLock(Lock lock) {
        prepareSearch(lock.access);
        int group = getGroup(lock.access);
        if (lock.access.end() != null) {
            rangeCounts[group]++;
        } else if (isOrdered[group] && rangeCounts[group] == 0 && --orderedCountdowns[group] <= 0) {
            moveToHashedLocks(group);
        }
        lockCount++;
        lockCounts[group]++;
        if (isOrdered[group]) {
            orderedLocks.addLock(lock);
        } else {
            hashedLocks.addLock(lock);
        }
    }

    /** Removes {@code lock}, and adds the awaited locks that may now be granted to {@code waiters}. */
    void removeLock(Lock lock, Set<Lock> waiters) {
        int group = getGroup(lock.access);
        lockCount--;
        lockCounts[group]--;
        if (isOrdered[group]) {
            rangeCounts[group] -= lock.access.end() == null ? 0 : 1;
            orderedLocks.removeLock(lock, waiters);
        } else {
            hashedLocks.removeLock(lock, waiters);
        }
    }

    private void moveToHashedLocks(int group) {
        Set<Lock> ignoredWaiters = new HashSet<>();
        for (Lock lock : orderedLocks.listKeyLocks(matchGroup(group))) {
            hashedLocks.addLock(lock);
            orderedLocks.removeLock(lock, ignoredWaiters);
        }
        isOrdered[group] = false;
    }

    private static IntPredicate matchGroup(int group) {
        return keyspaceId -> Math.floorMod(keyspaceId, GROUP_COUNT) == group;
    }

    private static int getGroup(Access access) {
        return Math.floorMod(Keys.getKeyspaceId(access.key()), GROUP_COUNT);
    }
}
