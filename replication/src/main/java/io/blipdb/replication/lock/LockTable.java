package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.certification.Access;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The explicit locks of all nodes' transactions. It is a function of the log, so every node reaches the same grants without a
 * message, and a change of the sequencer loses nothing. This class applies the commands, and keeps track of the holders.
 * Not thread-safe.
 */
final class LockTable {
    /** Receives the events of every node's transactions. It must not change the table. */
    interface Listener {
        void onEvent(int memberId, LockEvent event);
    }

    private final Listener listener;
    private final HolderRegistry holders = new HolderRegistry();
    private final LockCapacity capacity = new LockCapacity();
    private final LockRules rules;
    private final LockScheduler scheduler;

    LockTable(int bucketCount, Listener listener) {
        this.listener = listener;
        this.rules =
                new LockRules(holders, new GrantedLocks(bucketCount, holders), new WaitQueues(), new RuleVersion());
        this.scheduler = new LockScheduler(rules, capacity, listener);
    }

    LockRules getRules() {
        return rules;
    }

    LockScheduler getScheduler() {
        return scheduler;
    }

    boolean isEmpty() {
        return holders.isEmpty();
    }

    Collection<LockHolder> getHolders() {
        return holders.getHolders();
    }

    @Nullable
    LockHolder findHolder(long transactionId) {
        return holders.findHolder(transactionId);
    }

    /** See {@link LockCapacity#hasRoomForOptionalLocks}. */
    boolean hasRoomForOptionalLocks(long transactionId, List<Lock> addedLocks) {
        return capacity.hasRoomForOptionalLocks(holders.findHolder(transactionId), addedLocks);
    }

    /** See {@link LockCapacity#hasRoomWithoutReserve}. */
    boolean hasRoomWithoutReserve(List<Lock> addedLocks) {
        return capacity.hasRoomWithoutReserve(addedLocks);
    }

    /** See {@link LockCapacity#hasRoomForInsertedRanges}. */
    boolean hasRoomForInsertedRanges(List<Lock> ranges) {
        return capacity.hasRoomForInsertedRanges(ranges);
    }

    /** {@code changedSince} tells whether a commit after a seqno conflicts with an access. */
    void applyCommand(LockCommand command, int memberId, long seqno, BiPredicate<Access, Long> changedSince) {
        scheduler.beginChange(seqno);
        long id = command.transactionId();
        LockHolder holder = holders.findHolder(id);
        switch (command) {
            case LockCommand.Acquire request ->
                scheduler.acquireLocks(
                        holder != null ? holder : addHolder(id, memberId, request.identity(), seqno), request);
            case LockCommand.TryAcquire request -> {
                LockHolder requester = holder != null ? holder : addHolder(id, memberId, request.identity(), seqno);
                listener.onEvent(requester.memberId, scheduler.takeAvailableLocks(requester, request, changedSince));
            }
            case LockCommand.TakeOver request -> {
                boolean isTaken = holder == null && takeOverLocks(id, memberId, request.identity(), seqno) != null;
                listener.onEvent(memberId, new LockEvent.Answered(id, request.requestId(), isTaken));
            }
            case LockCommand.Release request -> {
                if (holder != null) {
                    scheduler.removeHolder(holder);
                }
                listener.onEvent(memberId, new LockEvent.Answered(id, request.requestId(), true));
            }
            case LockCommand.CancelWait _ -> {
                if (holder != null) {
                    scheduler.cancelWait(holder);
                }
            }
            case LockCommand.Revoke revocation -> {
                if (holder != null && holder.grantSeqno == revocation.grantSeqno()) {
                    revokeHolder(holder, revocation.scope());
                }
            }
            case LockCommand.ReplaceKeyspaces request -> {
                getHolders().forEach(other -> replaceKeyspaces(other, request.newIdsByOldId()));
                listener.onEvent(memberId, new LockEvent.Answered(id, request.requestId(), true));
            }
        }
        scheduler.grantWaiters();
    }

    void releaseCommitted(LockHolder holder, long seqno) {
        scheduler.beginChange(seqno);
        scheduler.removeHolder(holder);
        scheduler.grantWaiters();
    }

    /**
     * Ends the transactions of the members that are not in the view of {@code memberIds}. A member that shuts down leaves
     * at once, so the locks of a routed one remain until a takeover or a {@link LockCommand.Revoke}.
     */
    void retainMembers(List<Integer> memberIds, long seqno) {
        scheduler.beginChange(seqno);
        for (LockHolder holder : List.copyOf(getHolders())) {
            if (!memberIds.contains(holder.memberId)) {
                if (holder.hasMovableLocks()) {
                    scheduler.cancelWait(holder);
                } else {
                    scheduler.removeHolder(holder);
                }
                listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, null));
            }
        }
        scheduler.grantWaiters();
    }

    /** The first request of an attempt takes the locks of an earlier one over. */
    private LockHolder addHolder(long transactionId, int memberId, OwnerIdentity identity, long seqno) {
        LockHolder latest = holders.findLatestAttempt(identity);
        LockHolder holder = latest == null ? null : takeOverLocks(transactionId, memberId, identity, seqno);
        if (holder == null) {
            holder = new LockHolder(transactionId, memberId, identity);
            holder.isLatestAttempt = identity.isMovable() && (latest == null || !identity.precedes(latest.identity));
            holders.addHolder(holder);
        }
        return holder;
    }

    /** Returns the holder that the new transaction has become, or null if no earlier attempt has locks for it. */
    private @Nullable LockHolder takeOverLocks(long transactionId, int memberId, OwnerIdentity identity, long seqno) {
        LockHolder holder = holders.findLatestAttempt(identity);
        if (holder == null || holder.isRevoked || !holder.identity.precedes(identity)) {
            return null;
        }
        var predecessor = new LockHolder(holder.transactionId, holder.memberId, holder.identity);
        predecessor.isRevoked = true;
        scheduler.cancelWait(holder);
        holders.changeTransactionId(holder, transactionId);
        holders.addHolder(predecessor);
        holder.memberId = memberId;
        holder.identity = identity;
        holder.grantSeqno = seqno;
        listener.onEvent(predecessor.memberId, new LockEvent.LocksLost(predecessor.transactionId, null));
        return holder;
    }

    private void revokeHolder(LockHolder holder, LockCommand.Revoke.Scope scope) {
        Lock blockingLock = scope == LockCommand.Revoke.Scope.LOCKS ? findRevocableLock(holder) : null;
        if (scope == LockCommand.Revoke.Scope.HOLDER) {
            scheduler.removeHolder(holder);
            listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, null));
        } else if (blockingLock != null) {
            scheduler.releaseAll(holder);
            holder.isRevoked = true;
            listener.onEvent(holder.memberId, new LockEvent.LocksLost(holder.transactionId, blockingLock));
        } else if (holder.queuedRequest != null) {
            scheduler.cancelWait(holder);
            listener.onEvent(holder.memberId, new LockEvent.WaitRevoked(holder.transactionId));
        } else {
            scheduler.releasePreemptibleLock(holder);
        }
    }

    /** A single statement needs no queued waiter; see {@link SingleStatementWaits}. */
    private @Nullable Lock findRevocableLock(LockHolder holder) {
        boolean needsNoWaiter = holder.identity.isSingleStatement() && holder.hasLocks();
        return needsNoWaiter ? holder.getLock(0) : rules.findBlockingLock(holder);
    }

    /** Escrows stay, since the order in which the holders are visited differs between nodes. */
    private void replaceKeyspaces(LockHolder holder, Map<Integer, Integer> newIdsByOldId) {
        Predicate<Lock> isMoved = lock -> newIdsByOldId.containsKey(lock.keyspaceId())
                && lock.escrow() == null
                && lock.resource() != Lock.Resource.GLOBAL;
        List<Lock> movedLocks = holder.getLocks().stream().filter(isMoved).toList();
        scheduler.releaseLocks(holder, isMoved);
        for (Lock lock : movedLocks) {
            scheduler.addLock(holder, lock.withKeyspaceId(requireNonNull(newIdsByOldId.get(lock.keyspaceId()))));
        }
    }
}
