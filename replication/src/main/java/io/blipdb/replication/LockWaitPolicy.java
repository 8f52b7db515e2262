package io.blipdb.replication;

/** What a locking read does when another transaction holds the row lock. */
public enum LockWaitPolicy {
    /** Queues for the lock; see {@link RestartStatementException}. */
    WAIT,
    /** Fails with {@link TransactionException.Reason#LOCK_NOT_AVAILABLE}. */
    NOWAIT,
    /** Treats the row as absent, and certifies nothing about it. */
    SKIP_LOCKED
}
