package io.blipdb.replication.lock;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the granted locks that overlap another. While ranges are searched in a group of keyspaces, its locked keys are also
 * kept in order. That choice is local to a node, and affects no result.
 */
final class GrantedLocks {
    /** After the search for a range, its group stays ordered for this many new locks, which amortizes the sorting. */
    private static final int ORDERED_LOCK_COUNT = 10_000;

    private static final class OrderedKeys {
        final NavigableMap<byte[], Integer> lockCountsByKey = new TreeMap<>(Arrays::compareUnsigned);
        int remainingLockCount;

        void changeCount(byte[] key, int change) {
            lockCountsByKey.merge(key, change, (count, _) -> count + change == 0 ? null : count + change);
        }
    }

    private final HolderRegistry holders;
    private final KeyLocks keys;
    private final RangeLocks ranges = new RangeLocks();
    private final EscrowIndex escrows = new EscrowIndex();
    private final int[] keyLockCountsByGroup = new int[RangeLocks.GROUP_COUNT];
    private final @Nullable OrderedKeys[] orderedKeysByGroup = new OrderedKeys[RangeLocks.GROUP_COUNT];

    GrantedLocks(int bucketCount, HolderRegistry holders) {
        this.holders = holders;
        this.keys = new KeyLocks(bucketCount, holders);
    }

    KeyLocks getKeyLocks() {
        return keys;
    }

    RangeLocks getRangeLocks() {
        return ranges;
    }

    EscrowIndex getEscrows() {
        return escrows;
    }

    /** Returns false only if no lock overlaps {@code probe}. It needs no synchronization. */
    boolean mayHaveLock(Lock probe) {
        return switch (probe.resource()) {
            case KEY -> mayHaveLock(probe.keyspaceId(), probe.keyHash(), 0);
            case RANGE, TABLE -> ranges.mayHaveLock(probe.keyspaceId()) || mayHaveKeyLock(probe);
            case GLOBAL -> true;
        };
    }

    /** See {@link KeyLocks#mayHaveLock}. */
    boolean mayHaveLock(int keyspaceId, int keyHash, int ignoredSlot) {
        return keys.mayHaveLock(keyHash, ignoredSlot) || ranges.mayHaveLock(keyspaceId);
    }

    /** Searches the locks of {@code holder} that cover {@code probe}. */
    boolean hasCoveringLock(LockHolder holder, Lock probe, LockPredicate predicate) {
        return (probe.end() == null && keys.hasCoveringLock(holder, probe, predicate))
                || ranges.hasLock(
                        probe,
                        (other, lock) -> other.equals(holder) && lock.covers(probe) && predicate.test(other, lock));
    }

    /** Searches the locks that conflict with {@code probe}, including those of its own transaction. */
    boolean hasConflict(Lock probe, LockPredicate predicate) {
        if (ranges.hasConflict(probe, predicate)) {
            return true;
        }
        if (probe.end() == null) {
            return keys.hasConflict(probe.keyHash(), probe, predicate);
        }
        if (!mayHaveKeyLock(probe) || probe.flag() == LockFlag.INTENTION) {
            return false;
        }
        OrderedKeys ordered = findOrderedKeys(probe);
        if (ordered == null) {
            return scanKeyLocks(
                    id -> id == probe.keyspaceId() || probe.resource() == Lock.Resource.GLOBAL,
                    (holder, lock) -> lock.conflictsWith(probe) && predicate.test(holder, lock));
        }
        for (byte[] key :
                ordered.lockCountsByKey.subMap(probe.key(), probe.end()).keySet()) {
            if (keys.hasConflict(Lock.hashKey(key), probe, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a search for {@code probe} has to traverse all locks. */
    boolean needsScan(Lock probe) {
        return probe.end() != null && mayHaveKeyLock(probe) && findOrderedKeys(probe) == null;
    }

    /** Makes the searches for ranges in the keyspace of {@code probe} fast. Table locks are too rare to need that. */
    void prepareSearch(Lock probe) {
        if (probe.resource() != Lock.Resource.RANGE) {
            return;
        }
        int group = RangeLocks.getGroup(probe.keyspaceId());
        OrderedKeys ordered = orderedKeysByGroup[group];
        if (ordered == null) {
            ordered = sortKeys(group);
            orderedKeysByGroup[group] = ordered;
        }
        ordered.remainingLockCount = ORDERED_LOCK_COUNT + keyLockCountsByGroup[group];
    }

    /** Searches the locks on single keys, by a traversal of all holders. */
    boolean scanKeyLocks(IntPredicate keyspaceFilter, LockPredicate predicate) {
        for (LockHolder holder : holders.getHolders()) {
            for (int index = 0; index < holder.getLockCount(); index++) {
                if (keyspaceFilter.test(holder.getKeyspaceId(index))
                        && holder.getLock(index).end() == null
                        && predicate.test(holder, holder.getLock(index))) {
                    return true;
                }
            }
        }
        return false;
    }

    void addLock(LockHolder holder, Lock lock) {
        holder.addLock(lock);
        if (lock.end() != null) {
            ranges.addLock(holder, lock);
            return;
        }
        keys.addLock(holder, holder.getLockCount() - 1);
        escrows.addLock(holder, lock);
        int group = RangeLocks.getGroup(lock.keyspaceId());
        keyLockCountsByGroup[group]++;
        OrderedKeys ordered = orderedKeysByGroup[group];
        if (ordered != null && --ordered.remainingLockCount > 0) {
            ordered.changeCount(lock.key(), 1);
        } else if (ordered != null) {
            orderedKeysByGroup[group] = null;
        }
    }

    /** Removes the locks of {@code holder} at the indexes that match {@code isRemoved}. */
    void removeLocks(LockHolder holder, IntPredicate isRemoved) {
        List<Lock> locks = holder.getLocks();
        for (int index = 0; index < locks.size(); index++) {
            if (isRemoved.test(index)) {
                removeFromIndexes(holder, index);
            }
        }
        holder.clearLocks();
        for (int index = 0; index < locks.size(); index++) {
            if (!isRemoved.test(index)) {
                holder.addLock(locks.get(index));
                keys.moveLock(holder, index, holder.getLockCount() - 1);
            }
        }
    }

    /** For most locks it reads only the holder's tags. */
    private void removeFromIndexes(LockHolder holder, int index) {
        if (!keys.tryRemoveInlineLock(holder, index)) {
            Lock lock = holder.getLock(index);
            if (lock.end() != null) {
                ranges.removeLock(holder, lock);
                return;
            }
            keys.removeOverflowingLock(holder, lock);
        }
        if (holder.hasEscrows()) {
            escrows.removeLock(holder, holder.getLock(index));
        }
        int group = RangeLocks.getGroup(holder.getKeyspaceId(index));
        keyLockCountsByGroup[group]--;
        OrderedKeys ordered = orderedKeysByGroup[group];
        if (ordered != null) {
            ordered.changeCount(holder.getLock(index).key(), -1);
        }
    }

    private OrderedKeys sortKeys(int group) {
        var ordered = new OrderedKeys();
        var _ = keyLockCountsByGroup[group] > 0
                && scanKeyLocks(id -> RangeLocks.getGroup(id) == group, (_, lock) -> {
                    ordered.changeCount(lock.key(), 1);
                    return false;
                });
        return ordered;
    }

    private boolean mayHaveKeyLock(Lock range) {
        return range.resource() == Lock.Resource.GLOBAL
                || keyLockCountsByGroup[RangeLocks.getGroup(range.keyspaceId())] > 0;
    }

    private @Nullable OrderedKeys findOrderedKeys(Lock range) {
        return range.resource() == Lock.Resource.GLOBAL
                ? null
                : orderedKeysByGroup[RangeLocks.getGroup(range.keyspaceId())];
    }
}
