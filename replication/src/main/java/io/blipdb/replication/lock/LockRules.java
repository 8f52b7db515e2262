package io.blipdb.replication.lock;

import io.blipdb.replication.LockWait;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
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
                && granted.hasCoveringLock(holder, lock, (_, _) -> true)
                && (!QueuedRequest.isPassable(lock)
                        || lock.escrow() != null
                        || !hasConflictingHolder(transactionId, lock));
    }

    boolean hasConflictingHolder(long transactionId, Lock lock) {
        return granted.hasConflict(lock, (other, _) -> other.transactionId != transactionId);
    }

    /** Returns whether another transaction holds or awaits a conflicting lock. */
    boolean hasConflict(long transactionId, Lock lock) {
        return hasConflictingHolder(transactionId, lock)
                || queues.hasConflict(lock, (other, _) -> other.holder.transactionId != transactionId);
    }

    /**
     * Like {@link #hasConflict}, for a request that cannot wait. Preemptible locks do not count, nor do table locks, nor the
     * requests that wait for one and so have yet to reach their rows. A scan that awaits its range counts only up to the
     * first lock that blocks it, where InnoDB would have stopped.
     */
    boolean isUnavailable(long transactionId, Lock lock) {
        return granted.hasConflict(lock, (other, held) -> other.transactionId != transactionId && locksRow(held))
                || queues.hasConflict(
                        lock,
                        (other, awaited) -> other.holder.transactionId != transactionId
                                && locksRow(awaited)
                                && !isScanBlockedBefore(other, awaited, lock.key())
                                && !waitsForTableLock(other, awaited));
    }

    /** Returns the lock that {@code holder} has to await before it may try {@code lock}, or null. */
    @Nullable
    Lock findTableWait(LockHolder holder, Lock lock) {
        if (!granted.getRangeLocks().mayHaveLock(lock.keyspaceId()) && !queues.mayHaveRange(lock.keyspaceId())) {
            return null;
        }
        Lock intention = createIntention(lock);
        // A table lock that waits for the holder anyway is not starved by its further locks.
        return hasConflictingHolder(holder.transactionId, intention)
                        || queues.hasConflict(
                                intention,
                                (other, _) -> !other.holder.equals(holder)
                                        && !new WaitForGraph(queues).waitsFor(other, holder))
                ? intention
                : null;
    }

    /** The granted locks come first, since a waiting table lock would otherwise traverse the queues at every release. */
    boolean isBlocked(QueuedRequest request) {
        return request.awaitedLocks.stream().anyMatch(lock -> granted.hasBlockingLock(request, lock))
                || queues.hasPredecessor(request);
    }

    /**
     * Returns false only if no cycle leads through {@code request}. Without granted locks, whoever waits behind it waits for the
     * same holders, unless it has passed them. The upgrades at the head of a queue pass each other's locks, and so may wait only for running transactions.
     */
    boolean mayCloseCycle(QueuedRequest request) {
        return (request.holder.hasLocks() || request.rank == QueuedRequest.HEAD_RANK)
                && (!request.isUpgrade
                        || !queues.followsOnlyUpgrades(request)
                        || granted.mayHaveWaitingHolder(request));
    }

    /** Returns a lock of {@code holder} for which a transaction of another member waits, or null. */
    @Nullable
    Lock findBlockingLock(LockHolder holder) {
        return holder.findLock(held -> queues.hasConflict(
                held, (waiter, _) -> waiter.holder.memberId != holder.memberId && waiter.waitsForGrant(holder, held)));
    }

    /** Returns the transactions that wait, and those that hold an awaited lock. Under load they are few of all holders. */
    Set<LockHolder> listContenders() {
        Set<LockHolder> contenders = new LinkedHashSet<>();
        Set<Lock> awaitedLocks = new LinkedHashSet<>();
        for (QueuedRequest request : queues.getRequests()) {
            contenders.add(request.holder);
            awaitedLocks.addAll(request.awaitedLocks);
        }
        for (Lock lock : awaitedLocks) {
            var _ = granted.hasConflict(lock, (holder, _) -> {
                contenders.add(holder);
                return false;
            });
        }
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
        var _ = request.awaitedLocks.stream()
                        .anyMatch(awaited -> granted.hasConflict(
                                awaited,
                                (other, held) -> request.waitsForGrant(other, held) && visitor.test(other, held)))
                || request.awaitedLocks.stream()
                        .anyMatch(awaited -> queues.hasConflict(
                                awaited,
                                (other, lock) -> request.waitsBehind(other) && visitor.test(other.holder, lock)));
    }

    private static boolean locksRow(Lock lock) {
        return !lock.isTableLock() && lock.flag() != LockFlag.PREEMPTIBLE;
    }

    private boolean isScanBlockedBefore(QueuedRequest request, Lock awaited, byte[] key) {
        return Arrays.compareUnsigned(awaited.key(), key) < 0
                && granted.hasConflict(Lock.ofRange(awaited.key(), key, awaited.mode()), request::waitsForGrant);
    }

    private boolean waitsForTableLock(QueuedRequest request, Lock awaited) {
        Lock intention = createIntention(awaited);
        return granted.hasConflict(intention, request::waitsForGrant)
                || queues.hasConflict(intention, (other, _) -> request.waitsBehind(other));
    }

    private static Lock createIntention(Lock lock) {
        return Lock.ofTable(lock.keyspaceId(), lock.mode()).withFlag(LockFlag.INTENTION);
    }
}
