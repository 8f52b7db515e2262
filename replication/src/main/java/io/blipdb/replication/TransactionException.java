package io.blipdb.replication;

/** An expected failure of a transaction, thrown directly or as the cause of a failed future. It has no stack trace. */
public final class TransactionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The category, which determines what the client is told. */
    public enum Reason {
        /** Certification failed or is certain to fail. The caller rolls the transaction back (1213). */
        CONFLICT,
        /** The transaction is the victim of a lock cycle. The caller rolls the transaction back (1213). */
        DEADLOCK,
        /** A lock that the client was told it held has been taken. The caller rolls back, and never retries (1213). */
        LOCK_LOST,
        /** Only the statement fails (1205). */
        LOCK_WAIT_TIMEOUT,
        /** A router has moved the session to another node, which repeats the request. Nothing more of it may run here (1317). */
        FENCED,
        /** A NOWAIT read found the row locked. Only the statement fails (3572). */
        LOCK_NOT_AVAILABLE,
        /** A NOWAIT or SKIP LOCKED read needs a lock for which the table has no room. Only the statement fails (1206). */
        LOCK_TABLE_FULL,
        /** The node is outside the primary component, and the transaction is certainly not committed (1047). */
        NOT_PRIMARY,
        /** The transaction may or may not be committed. The caller closes the client's connection. */
        OUTCOME_UNKNOWN,
        /** A member has no disk space for new data. Only the statement fails (1114). */
        DISK_FULL,
        /** A size limit was exceeded. Only the statement fails (1197). */
        TOO_LARGE
    }

    public static final int UNKNOWN_KEYSPACE_ID = -1;

    private static final String EXPIRED_SNAPSHOT_MESSAGE = "The transaction's snapshot was released to free disk space";

    private final Reason reason;
    private final int keyspaceId;

    public TransactionException(Reason reason, String message) {
        this(reason, message, UNKNOWN_KEYSPACE_ID);
    }

    public TransactionException(Reason reason, String message, int keyspaceId) {
        super(message, null, false, false);
        this.reason = reason;
        this.keyspaceId = keyspaceId;
    }

    /** Returns the CONFLICT of a read after {@link StatementControl#expireSnapshot}. */
    public static TransactionException createSnapshotExpiry() {
        return new TransactionException(Reason.CONFLICT, EXPIRED_SNAPSHOT_MESSAGE);
    }

    public boolean isSnapshotExpiry() {
        return EXPIRED_SNAPSHOT_MESSAGE.equals(getMessage());
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns the keyspace of the conflicting or locked key, or {@link #UNKNOWN_KEYSPACE_ID}. */
    public int getKeyspaceId() {
        return keyspaceId;
    }
}
