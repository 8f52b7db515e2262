package io.blipdb.replication.lock;

import io.blipdb.replication.certification.Access;
import java.util.List;
import java.util.Map;

/** A change of the {@link LockTable} for one transaction. An {@link Access} stands for the lock that protects it. */
sealed interface LockCommand {
    long transactionId();

    /** Returns the locks that the command asks for. */
    default List<Access> locks() {
        return List.of();
    }

    /** See {@link Acquire}. */
    default List<Access> provisionalLocks() {
        return List.of();
    }

    /** Returns whether the transaction may give up locks with this command. */
    default boolean releasesLocks() {
        return this instanceof Release || !provisionalLocks().isEmpty();
    }

    /** A command that the table answers, at once or after a wait. */
    sealed interface Request extends LockCommand {
        long requestId();
    }

    /**
     * Queues for each of {@code locks} in turn, and replaces an earlier wait of the transaction.
     *
     * @param isInstant whether to release everything once the last lock is granted, which only waits for the holders
     * @param provisionalLocks held locks that are released when the request first waits, or ends without a wait, unless
     *     they cover one of the {@code locks} that it has passed by then
     */
    record Acquire(
            long transactionId,
            long requestId,
            OwnerIdentity identity,
            boolean isInstant,
            List<Access> locks,
            List<Access> provisionalLocks)
            implements Request {
        Acquire(long transactionId, long requestId, OwnerIdentity identity, boolean isInstant, List<Access> locks) {
            this(transactionId, requestId, identity, isInstant, locks, List.of());
        }
    }

    /**
     * Takes the first {@code maxCount} of {@code locks} that need no wait, and with which no commit after
     * {@code sinceSeqno} conflicts. It leaves a wait of the transaction in place.
     */
    record TryAcquire(
            long transactionId,
            long requestId,
            OwnerIdentity identity,
            int maxCount,
            long sinceSeqno,
            List<Access> locks)
            implements Request {}

    /** Moves the locks of an earlier attempt of {@code identity} to this transaction. */
    record TakeOver(long transactionId, long requestId, OwnerIdentity identity) implements Request {}

    /** Releases all locks of the transaction, and cancels its wait. */
    record Release(long transactionId, long requestId) implements Request {}

    /** Moves the granted locks of all transactions to other keyspaces, in which no lock may conflict with them. */
    record ReplaceKeyspaces(long transactionId, long requestId, Map<Integer, Integer> newIdsByOldId)
            implements Request {}

    record CancelWait(long transactionId) implements LockCommand {}

    /**
     * Cancels the wait of another node's transaction, and with {@code takesLocks} also takes all its locks. It has no
     * effect unless {@code grantSeqno} is still the seqno of the transaction's latest grant.
     */
    record Revoke(long transactionId, long grantSeqno, boolean takesLocks) implements LockCommand {}

    /**
     * Releases a routed transaction whose node has left the view, unless it has had a grant or a takeover since
     * {@code grantSeqno}.
     */
    record Expire(long transactionId, long grantSeqno) implements LockCommand {}
}
