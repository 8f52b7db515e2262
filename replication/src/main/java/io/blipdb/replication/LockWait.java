package io.blipdb.replication;

/** A transaction of any node that is queued for a row lock, and the first transaction that blocks it. */
public record LockWait(Participant requester, Participant blocker, int keyspaceId) {
    /** {@code transactionId} is that of {@link LockOwnership#getLockId}, on the node {@code memberName}. */
    public record Participant(long transactionId, String memberName) {}
}
