package io.blipdb.replication.lock;

import io.blipdb.group.VersionRange;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a {@link LockCommand.Acquire} that has yet to be granted. */
final class QueuedRequest {
    static final Comparator<QueuedRequest> QUEUE_ORDER = (first, second) -> first.rank != second.rank
            ? Long.compare(first.rank, second.rank)
            : Long.compare(first.arrivalNumber, second.arrivalNumber);

    /** The rank of an upgrade, of a request to which another has yielded, of a preempted update lock, and of the request that replaces that. It precedes all but those of FURTHER_ROWS_RANK. */
    static final long HEAD_RANK = 0;

    /** The rank of an upgrade whose transaction holds further rows. An upgrade that passed it might go on to wait for those. */
    static final long FURTHER_ROWS_RANK = -1;

    final LockHolder holder;

    /** One lock, consecutive table locks, or the row locks of a repeated statement. Those are granted together, so their requester holds none while it waits. */
    final List<Lock> awaitedLocks;

    /** The locks that follow {@link #awaitedLocks}. Until it waits, they are a view of the whole command. */
    List<Lock> remainingLocks;

    /** Nodes take turns in a queue: the waiters of one node have consecutive ranks. */
    final long rank;

    final long arrivalNumber;

    /** Set where waiting behind the other waiters would be a deadlock, as for the upgrade of a shared lock. */
    boolean passesWaiters;

    /** See {@link LockHolder#isUpgrade}. The {@link WaitQueues} keep it current. */
    boolean isUpgrade;

    /** Its entries in the index of the {@link WaitQueues}. */
    List<IndexedLock> indexedLocks = List.of();

    // See GrantCandidates.
    @Nullable
    Set<QueuedRequest> watchers;

    @Nullable
    Set<QueuedRequest> containingWatchers;

    /** The group whose leader it is. */
    @Nullable
    WatchGroup ledGroup;

    private final RuleVersion version;

    QueuedRequest(
            RuleVersion version,
            LockHolder holder,
            List<Lock> awaitedLocks,
            List<Lock> remainingLocks,
            long rank,
            long arrivalNumber) {
        this.version = version;
        this.holder = holder;
        this.awaitedLocks = awaitedLocks;
        this.remainingLocks = remainingLocks;
        this.rank = rank;
        this.arrivalNumber = arrivalNumber;
    }

    /** Compares by {@link #QUEUE_ORDER}. Returns false if either is null. */
    static boolean precedes(@Nullable QueuedRequest first, @Nullable QueuedRequest second) {
        return first != null && second != null && QUEUE_ORDER.compare(first, second) < 0;
    }

    /** Returns whether another transaction may be granted a conflicting lock beside {@code lock}. */
    static boolean isPassable(Lock lock) {
        return (lock.mode() == RowLockMode.INCREMENT || lock.mode() == RowLockMode.REFERENCE) && lock.end() == null;
    }

    /**
     * Returns whether this request waits for the conflicting lock {@code granted} of {@code other}.
     *
     * <p>Transactions share the increment and reference locks of a row, where InnoDB would have admitted one at a time. They
     * would deadlock when they go on to lock that row, so such an upgrade passes the locks of a holder that waits for it too. That
     * holder keeps them, but can neither use them nor commit until the passing transaction has ended. A wait for an escrow is no
     * upgrade.
     */
    boolean waitsForGrant(LockHolder other, Lock granted) {
        return !other.equals(holder)
                && (GrantState.of(other, granted).precedes(getFirstPassedState()) || !upgradesKey(granted.key()));
    }

    /** A holder that waits for another row gets it first, and would deadlock with a passing transaction that needs it too. */
    GrantState getFirstPassedState() {
        return passesWaiters || !version.isAtLeast(VersionRange.VERSION_6) ? GrantState.PASSABLE : GrantState.YIELDED;
    }

    /** Returns whether this request waits for a lock of {@code other} that it would pass with {@link #passesWaiters}. */
    boolean waitsForPassableLock(LockHolder other) {
        return GrantState.PASSABLE.precedes(getFirstPassedState())
                && other.findLock(lock -> GrantState.of(other, lock) == GrantState.PASSABLE
                                && conflictsWith(lock)
                                && upgradesKey(lock.key()))
                        != null;
    }

    boolean upgradesKey(byte[] key) {
        return !awaitedLocks.getFirst().awaitsEscrow() && holder.holdsIncrement(key);
    }

    /** Returns whether this request waits for {@code other}, with which it conflicts. */
    boolean waitsBehind(QueuedRequest other) {
        return !passesWaiters && QUEUE_ORDER.compare(other, this) < 0;
    }

    boolean waitsBehindAny(LockIndex others) {
        return !passesWaiters
                && awaitedLocks.stream()
                        .anyMatch(lock ->
                                others.hasMatch(LockSearch.ofConflicts(lock).endBefore(this)));
    }

    /** Returns whether it only restores a preempted update lock. Its transaction does not wait for that. */
    boolean isPreempted() {
        return rank == HEAD_RANK && awaitedLocks.getFirst().flag() == LockFlag.PREEMPTIBLE;
    }

    boolean awaitsRowGroup() {
        return awaitedLocks.size() > 1 && !awaitedLocks.getFirst().isTableLock();
    }

    boolean conflictsWith(Lock lock) {
        return awaitedLocks.stream().anyMatch(lock::conflictsWith);
    }
}
