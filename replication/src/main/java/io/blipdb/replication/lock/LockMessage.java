package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import java.util.List;

/** The protocol of cluster-wide locks. Any message may be lost, duplicated or reordered. */
sealed interface LockMessage {
    /** A message that the client repeats until it receives a {@link Reply}. Request ids increase for each owner. */
    sealed interface Request extends LockMessage {
        long ownerId();

        long requestId();

        RowLockMode mode();

        List<RowKey> getKeys();
    }

    /** Queues for one key. */
    record Acquire(long ownerId, long requestId, RowLockMode mode, RowKey key) implements Request {
        @Override
        public List<RowKey> getKeys() {
            return List.of(key);
        }
    }

    /** Takes the first {@code rowCount} keys that are neither locked nor were locked after {@code sinceSeqno}. */
    record TryAcquire(long ownerId, long requestId, RowLockMode mode, int rowCount, long sinceSeqno, List<RowKey> keys)
            implements Request {
        @Override
        public List<RowKey> getKeys() {
            return keys;
        }
    }

    /**
     * Answers a request.
     *
     * @param seqno the commits of all previous holders are at or before it
     * @param grantedIndexes ascending indexes into the keys of the request
     */
    record Reply(long ownerId, long requestId, Outcome outcome, long seqno, List<Integer> grantedIndexes)
            implements LockMessage {
        Reply withMinSeqno(long minSeqno) {
            return new Reply(ownerId, requestId, outcome, Math.max(seqno, minSeqno), grantedIndexes);
        }
    }

    /**
     * Tells the first waiter of a queue that {@code grant} takes effect with the verdict on the writeset of the holder,
     * {@code predecessorId}. The waiter's node reaches that verdict itself, so the handoff needs no further message.
     */
    record ConditionalGrant(long predecessorId, Reply grant) implements LockMessage {}

    enum Outcome {
        ANSWERED,
        /** Granted after a wait for another node, which shows that the key is still contended. */
        GRANTED_AFTER_REMOTE_WAIT,
        DEADLOCK
    }

    /**
     * Releases all locks of an owner, and cancels its wait. {@code commitSeqno} is that of its writeset, or 0. The node
     * of a successor sends it too, so that it precedes the successor's next request.
     */
    record Release(long ownerId, long commitSeqno) implements LockMessage {}

    /** Renews the leases of all the sender's owners. */
    record RenewLeases(List<Long> ownerIds) implements LockMessage {}

    /** Tells a client whose requests are all queued that the server is still serving it. */
    record LeasesRenewed() implements LockMessage {}

    /** Asks every node to lock {@code key} at the sequencer. */
    record Contended(RowKey key) implements LockMessage {}
}
