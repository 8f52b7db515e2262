package io.blipdb.replication.lock;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.replication.LockWait;
import io.blipdb.replication.RowKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Tells who holds a lock, and who has to wait for one. It changes nothing. */
record LockRules(HolderRegistry holders, GrantedLocks granted, WaitQueues queues, RuleVersion version) {
    /** Returns false only if no lock or request overlaps {@code lock}. It needs no synchronization. */
    boolean mayHaveLock(Lock lock) {
        return queues.mayHaveRequest(lock) || granted.mayHaveLock(lock);
    }

    /** Returns whether one lock of the transaction covers {@code lock}, and no upgrade has passed it. An escrow always stays. */
    boolean isHeld(long transactionId, Lock lock) {
        LockHolder holder = holders.findHolder(transactionId);
        return holder != null
                && holder.hasCoveringLock(lock, _ -> true)
                && (!QueuedRequest.isPassable(lock)
                        || lock.escrow() != null
                        || !hasConflictingHolder(transactionId, lock));
    }

    boolean hasConflictingHolder(long transactionId, Lock lock) {
        return granted.hasConflict(lock, holders.findHolder(transactionId), (_, _) -> true);
    }

    /** Returns whether another transaction holds or awaits a conflicting lock. */
    boolean hasConflict(long transactionId, Lock lock) {
        return hasConflictingHolder(transactionId, lock) || queues.hasConflict(lock, holders.findHolder(transactionId));
    }

    /** Like {@link #hasConflict}, for a request that cannot wait; see {@link RowAvailability}. */
    boolean isUnavailable(long transactionId, Lock lock) {
        var availability = new RowAvailability(granted, queues.getIndex(), holders.findHolder(transactionId), lock);
        return availability.hasHolder() || (queues.mayHaveRequest(lock) && availability.hasWaiter());
    }

    /** Returns false only if no table lock on the keyspace of {@code lock} is granted or awaited. */
    boolean mayHaveTableLock(Lock lock) {
        return granted.getRangeLocks().mayHaveLock(lock.keyspaceId()) || queues.mayHaveRange(lock.keyspaceId());
    }

    /** Returns whether {@code holder} has to await {@code intention} before it may try a row lock. */
    boolean needsTableWait(LockHolder holder, Lock intention) {
        // A table lock that waits for the holder anyway is not starved by its further locks.
        return hasConflictingHolder(holder.transactionId, intention)
                || (queues.hasConflict(intention, holder)
                        && !DependentSearch.visitsAll(queues, holder, LockSearch.ofConflicts(intention)));
    }

    /** Returns the greater of {@code minRank} and the ranks after those at which the holders of conflicting locks got theirs. */
    long findRankAfterHolders(Lock probe, long minRank) {
        // The locks of the holders with the highest ranks are searched in turn, since either search can be the long
        // one.
        Iterator<IndexedLock> rankedLocks = Iterators.concat(Iterators.transform(
                holders.getRankedHolders().iterator(),
                holder -> Iterators.transform(
                        holder.getLocks().iterator(), lock -> new IndexedLock(holder, lock, null))));
        long[] rank = {minRank};
        var _ = granted.hasConflict(probe, (other, _) -> {
            rank[0] = Math.max(rank[0], other.grantRank + 1);
            IndexedLock ranked = Iterators.getNext(rankedLocks, null);
            if (ranked != null && ranked.lock.conflictsWith(probe)) {
                rank[0] = Math.max(rank[0], ranked.holder.grantRank + 1);
            }
            return ranked == null || ranked.holder.grantRank < rank[0];
        });
        return rank[0];
    }

    /**
     * Returns false only if no cycle leads through {@code request}. Without granted locks, whoever waits behind it waits for the
     * same holders, unless it has passed them. The upgrades at the head of a queue pass each other's locks, and so may wait only for running transactions.
     */
    boolean mayCloseCycle(QueuedRequest request) {
        return (request.holder.hasLocks() || request.rank <= QueuedRequest.HEAD_RANK)
                && (!request.isUpgrade
                        || !queues.followsOnlyUpgrades(request)
                        || granted.mayHaveWaitingHolder(request));
    }

    /** Returns a lock of {@code holder} for which a transaction of another member waits, or null. The read must not be optimistic. */
    @Nullable
    Lock findBlockingLock(LockHolder holder) {
        return holder.findLock(held -> queues.mayHaveRequest(held)
                && queues.getIndex()
                        .hasMatch(WaiterSearches.createFullSearch(holder, held).ignoreMember(holder.memberId)));
    }

    /** Returns the transactions that wait, and those that hold an awaited lock or counter. Under load they are few of all holders. */
    Set<LockHolder> listContenders() {
        Set<LockHolder> contenders = new LinkedHashSet<>();
        Set<Lock> awaitedLocks = new LinkedHashSet<>();
        Map<RowLockMode, RangeSet<RowKey>> awaitedRangesByMode = new EnumMap<>(RowLockMode.class);
        for (QueuedRequest request : queues.getRequests()) {
            contenders.add(request.holder);
            for (Lock lock : request.awaitedLocks) {
                if (lock.resource() == Lock.Resource.RANGE && lock.flag() == LockFlag.NONE) {
                    awaitedRangesByMode
                            .computeIfAbsent(lock.mode(), _ -> TreeRangeSet.create())
                            .add(Range.closedOpen(new RowKey(lock.key()), new RowKey(lock.getExclusiveEnd())));
                } else {
                    awaitedLocks.add(lock.withEscrow(null));
                }
            }
        }
        awaitedRangesByMode.forEach((mode, ranges) -> ranges.asRanges()
                .forEach(range -> awaitedLocks.add(Lock.ofRange(
                        range.lowerEndpoint().bytes(), range.upperEndpoint().bytes(), mode))));
        for (Lock lock : awaitedLocks) {
            var _ = granted.hasKeyConflict(lock, null, (holder, _) -> {
                contenders.add(holder);
                return false;
            });
        }
        granted.getRangeLocks().forEachLock(entry -> {
            if (queues.hasConflict(entry.lock, null)) {
                contenders.add(entry.holder);
            }
        });
        return contenders;
    }

    List<LockWait> listWaits(int maxCount, IntFunction<String> memberNames) {
        List<LockWait> waits = new ArrayList<>();
        for (LockHolder holder : holders.getHolders()) {
            QueuedRequest request = holder.queuedRequest;
            if (request != null && waits.size() < maxCount) {
                visitFirstBlocker(
                        request,
                        (blocker, lock) -> waits.add(new LockWait(
                                new LockWait.Participant(holder.transactionId, memberNames.apply(holder.memberId)),
                                new LockWait.Participant(blocker.transactionId, memberNames.apply(blocker.memberId)),
                                (lock.resource() == Lock.Resource.GLOBAL ? request.awaitedLocks.getFirst() : lock)
                                        .keyspaceId())));
            }
        }
        return waits;
    }

    /** Prefers a holder to an earlier waiter, since the holder is the one that an operator has to find. */
    private void visitFirstBlocker(QueuedRequest request, LockPredicate visitor) {
        var _ = request.awaitedLocks.stream().anyMatch(awaited -> granted.hasBlockingLock(request, awaited, visitor))
                || (!request.passesWaiters
                        && request.awaitedLocks.stream()
                                .anyMatch(awaited -> queues.getIndex()
                                        .hasMatch(LockSearch.ofConflicts(awaited)
                                                .endBefore(request)
                                                .filterEntries(entry -> visitor.test(entry.holder, entry.lock)))));
    }
}
