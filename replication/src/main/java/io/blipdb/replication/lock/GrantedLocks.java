package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the granted locks that overlap another. While ranges are searched in a group of keyspaces, its locked keys are also
 * kept in order. That choice is local to a node, and affects no result.
 */
final class GrantedLocks {
    /** After the search for a range, its group stays sorted for this many new locks, which amortizes the sorting. */
    private static final int SORTED_LOCK_COUNT = 10_000;

    private final HolderRegistry holders;
    private final KeyLocks keys;
    private final KeyLockTree keyTree;
    private final RangeLocks ranges = new RangeLocks();
    private final EscrowIndex escrows = new EscrowIndex();
    private final int[] keyLockCountsByGroup = new int[RangeFilter.GROUP_COUNT];
    private final @Nullable SortedKeys[] sortedKeysByGroup = new SortedKeys[RangeFilter.GROUP_COUNT];
    private final int[] sortedCountdownsByGroup = new int[RangeFilter.GROUP_COUNT];

    GrantedLocks(int bucketCount, HolderRegistry holders) {
        this.holders = holders;
        this.keys = new KeyLocks(bucketCount, holders);
        this.keyTree = new KeyLockTree(holders);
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
        return (probe.end() == null ? keys.mayHaveLock(probe.keyHash(), 0) : mayHaveKeyLock(probe))
                || ranges.getFilter().mayOverlap(probe);
    }

    /** See {@link KeyLocks#mayHaveLock}. */
    boolean mayHaveLock(byte[] key, int ignoredSlot) {
        return keys.mayHaveLock(Lock.hashKey(key), ignoredSlot)
                || ranges.getFilter().mayContainKey(Keys.getKeyspaceId(key), key);
    }

    /** Searches the locks that conflict with {@code probe}, including those of its own transaction. */
    boolean hasConflict(Lock probe, LockPredicate predicate) {
        return hasConflict(probe, null, predicate);
    }

    boolean hasConflict(Lock probe, @Nullable LockHolder ignoredHolder, LockPredicate predicate) {
        return ranges.hasConflict(probe, ignoredHolder, predicate) || hasKeyConflict(probe, ignoredHolder, predicate);
    }

    /** Like {@link #hasConflict}, for the locks on single keys. */
    boolean hasKeyConflict(Lock probe, @Nullable LockHolder ignoredHolder, LockPredicate predicate) {
        LockPredicate isMatch = (holder, lock) -> !holder.equals(ignoredHolder) && predicate.test(holder, lock);
        if (probe.end() == null && !probe.awaitsEscrow()) {
            return keys.hasConflict(probe.keyHash(), probe, null, isMatch);
        }
        if (!mayHaveKeyLock(probe) || probe.flag() == LockFlag.INTENTION) {
            return false;
        }
        LockIndex index = keyTree.getIndex();
        return index != null ? index.hasConflict(probe, ignoredHolder, predicate) : scanKeys(probe, isMatch);
    }

    /** Visits the locks in the range of {@code probe}, or all reservations of its counter. */
    private boolean scanKeys(Lock probe, LockPredicate predicate) {
        if (probe.end() == null) {
            keyTree.recordSearch(escrows.countReservations(probe.key()));
            return keys.hasConflict(probe.keyHash(), probe, null, predicate);
        }
        int[] stepCount = {0};
        SortedKeys sorted = findSortedKeys(probe);
        boolean hasMatch = sorted == null
                ? scanKeyLocks(
                        id -> {
                            stepCount[0]++;
                            return id == probe.keyspaceId() || probe.resource() == Lock.Resource.GLOBAL;
                        },
                        (holder, lock) -> lock.conflictsWith(probe) && predicate.test(holder, lock))
                : sorted.hasKeyHash(probe, keyHash -> {
                    stepCount[0]++;
                    return keys.hasConflict(keyHash, probe, null, (holder, lock) -> {
                        stepCount[0]++;
                        return predicate.test(holder, lock);
                    });
                });
        keyTree.recordSearch(stepCount[0]);
        return hasMatch;
    }

    /** Searches the locks for which {@code request} waits because of {@code awaited}, one of its own, until {@code visitor} returns true. */
    boolean hasBlockingLock(QueuedRequest request, Lock awaited, LockPredicate visitor) {
        return hasBlockingLock(request, awaited, GrantState.RUNNING, visitor);
    }

    /** It may omit the locks in the states before {@code firstState}, and may visit a lock twice. */
    boolean hasBlockingLock(QueuedRequest request, Lock awaited, GrantState firstState, LockPredicate visitor) {
        LockPredicate isBlocking = (holder, lock) -> request.waitsForGrant(holder, lock) && visitor.test(holder, lock);
        LockIndex index = awaited.end() != null && mayHaveKeyLock(awaited) ? keyTree.getIndex() : null;
        if (!request.isUpgrade && index == null) {
            return hasConflict(awaited, request.holder, isBlocking);
        }
        IntPredicate hasBlockerOnUpgradedKey = keyHash -> keys.hasConflict(
                keyHash,
                awaited,
                state -> !state.precedes(firstState) && state.precedes(request.getFirstPassedState()),
                isBlocking);
        if (ranges.hasConflict(awaited, request.holder, isBlocking)) {
            return true;
        }
        if (index == null) {
            return hasBlockerOnUpgradedKey.test(awaited.keyHash());
        }
        // The index does not know the states of the locks, so each upgraded key is searched once, by its hash.
        Set<RowKey> upgradedKeys = new HashSet<>();
        return index.hasMatch(LockSearch.ofConflicts(awaited)
                .ignoreHolder(request.holder)
                .filterSubtrees(tree -> upgradedKeys.isEmpty()
                        || !upgradedKeys.contains(new RowKey(tree.entry.lock.key()))
                        || !tree.hasOneKey())
                .filterEntries(entry -> request.upgradesKey(entry.lock.key())
                        ? upgradedKeys.add(new RowKey(entry.lock.key()))
                                && hasBlockerOnUpgradedKey.test(entry.lock.keyHash())
                        : isBlocking.test(entry.holder, entry.lock)));
    }

    /** Follows a search that has found a blocking lock. A scan finds the same one for all requests, whose release then wakes all of them, whereas the tree finds a random one. */
    void recordBlockedSearch(Lock awaited) {
        if (awaited.end() != null && mayHaveKeyLock(awaited)) {
            keyTree.recordSearch(KeyLockTree.FREE_STEP_COUNT + 8);
        }
    }

    /** Returns false only if {@code upgrade} passes every lock on its key, in any mode, whose holder waits. */
    boolean mayHaveWaitingHolder(QueuedRequest upgrade) {
        Lock probe = upgrade.awaitedLocks.getFirst();
        return keys.mayHaveState(probe.keyHash(), GrantState.WAITING)
                || (GrantState.PASSABLE.precedes(upgrade.getFirstPassedState())
                        && keys.mayHaveState(probe.keyHash(), GrantState.PASSABLE))
                || upgrade.holder.hasKeyLock(probe, lock -> !QueuedRequest.isPassable(lock))
                || ranges.hasMatch(LockSearch.ofOverlaps(probe));
    }

    /** Returns whether a search for {@code probe} has to traverse all locks. */
    boolean needsScan(Lock probe) {
        return probe.end() != null
                && mayHaveKeyLock(probe)
                && findSortedKeys(probe) == null
                && keyTree.getIndex() == null;
    }

    /** Returns whether {@link #prepareSearch} would speed up the search for {@code probe}. */
    boolean needsPreparation(Lock probe) {
        return needsScan(probe) || (probe.end() != null && keyTree.isDue());
    }

    /** Makes the searches for ranges in the keyspace of {@code probe} fast. Table locks are too rare to need sorted keys. */
    void prepareSearch(Lock probe) {
        keyTree.buildIfDue();
        if (probe.resource() != Lock.Resource.RANGE) {
            return;
        }
        int group = RangeFilter.getGroup(probe.keyspaceId());
        if (sortedKeysByGroup[group] == null) {
            sortedKeysByGroup[group] = sortKeys(group);
        }
        sortedCountdownsByGroup[group] = SORTED_LOCK_COUNT + keyLockCountsByGroup[group];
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
        keyTree.applyChange(holder, holder.getLockCount() - 1, 1);
        escrows.addLock(holder, lock);
        int group = RangeFilter.getGroup(lock.keyspaceId());
        keyLockCountsByGroup[group]++;
        SortedKeys sorted = sortedKeysByGroup[group];
        if (sorted != null && --sortedCountdownsByGroup[group] > 0) {
            sorted.addKey(lock);
        } else if (sorted != null) {
            sortedKeysByGroup[group] = null;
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
        keyTree.applyChange(holder, index, -1);
        if (holder.hasEscrows()) {
            escrows.removeLock(holder, holder.getLock(index));
        }
        int group = RangeFilter.getGroup(holder.getKeyspaceId(index));
        keyLockCountsByGroup[group]--;
        SortedKeys sorted = sortedKeysByGroup[group];
        if (sorted != null) {
            sorted.limitReleasedKeys(keyLockCountsByGroup[group]);
        }
    }

    private SortedKeys sortKeys(int group) {
        var sorted = new SortedKeys(keys);
        var _ = keyLockCountsByGroup[group] > 0
                && scanKeyLocks(id -> RangeFilter.getGroup(id) == group, (_, lock) -> {
                    sorted.addKey(lock);
                    return false;
                });
        return sorted;
    }

    private boolean mayHaveKeyLock(Lock range) {
        return range.resource() == Lock.Resource.GLOBAL
                || keyLockCountsByGroup[RangeFilter.getGroup(range.keyspaceId())] > 0;
    }

    private @Nullable SortedKeys findSortedKeys(Lock range) {
        return range.resource() == Lock.Resource.GLOBAL
                ? null
                : sortedKeysByGroup[RangeFilter.getGroup(range.keyspaceId())];
    }
}
