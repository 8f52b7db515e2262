package io.blipdb.replication.lock;

import java.util.List;
import java.util.Map;

/** A change of the {@link LockTable} for one transaction. */
sealed interface LockCommand {
    long transactionId();

    /** Returns the locks that the command asks for. */
    default List<Lock> locks() {
        return List.of();
    }

    /** See {@link Acquire}. */
    default List<Lock> releasedLocks() {
        return List.of();
    }

    /** Returns whether the transaction may give up locks with this command. */
    default boolean releasesLocks() {
        return this instanceof Release || !releasedLocks().isEmpty();
    }

    /** A command that the table answers, at once or after a wait. */
    sealed interface Request extends LockCommand {
        long requestId();
    }

    /**
     * Queues for each of {@code locks} in turn, and replaces an earlier wait of the transaction.
     *
     * @param isInstant whether to release everything once the last lock is granted, which only waits for the holders
     * @param releasedLocks held locks that are released when the request first waits, or ends without a wait, unless
     *     they cover one of the {@code locks} that it has passed by then
     */
    record Acquire(
            long transactionId,
            long requestId,
            OwnerIdentity identity,
            boolean isInstant,
            List<Lock> locks,
            List<Lock> releasedLocks)
            implements Request {
        Acquire(long transactionId, long requestId, OwnerIdentity identity, boolean isInstant, List<Lock> locks) {
            this(transactionId, requestId, identity, isInstant, locks, List.of());
        }
    }

    /**
     * Takes the first {@code maxCount} of {@code locks} that need no wait, and with which no commit after
     * {@code sinceSeqno} conflicts. It leaves a wait of the transaction in place.
     *
     * @param stopsAtDenial whether it takes no lock behind one that it cannot take, which needs cluster version 6
     */
    record TryAcquire(
            long transactionId,
            long requestId,
            OwnerIdentity identity,
            boolean stopsAtDenial,
            int maxCount,
            long sinceSeqno,
            List<Lock> locks)
            implements Request {
        TryAcquire(
                long transactionId,
                long requestId,
                OwnerIdentity identity,
                int maxCount,
                long sinceSeqno,
                List<Lock> locks) {
            this(transactionId, requestId, identity, false, maxCount, sinceSeqno, locks);
        }
    }

    /** Moves the locks of an earlier attempt of {@code identity} to this transaction. */
    record TakeOver(long transactionId, long requestId, OwnerIdentity identity) implements Request {}

    /** Releases all locks of the transaction, and cancels its wait. */
    record Release(long transactionId, long requestId) implements Request {}

    /** Moves the granted locks of all transactions to other keyspaces, in which no lock may conflict with them. */
    record ReplaceKeyspaces(long transactionId, long requestId, Map<Integer, Integer> newIdsByOldId)
            implements Request {}

    record CancelWait(long transactionId) implements LockCommand {}

    /**
     * Takes {@code scope} from another node's transaction. It has no effect unless {@code grantSeqno} is still the seqno of the
     * transaction's latest grant or takeover.
     */
    record Revoke(long transactionId, long grantSeqno, Scope scope) implements LockCommand {
        enum Scope {
            /** Its wait, or its preemptible lock. */
            WAIT,
            /** Also its locks, if another node waits for one. Its writeset is then rejected. */
            LOCKS,
            /** Everything, since its node has left the view and its routed session has not moved. */
            HOLDER
        }
    }
}
