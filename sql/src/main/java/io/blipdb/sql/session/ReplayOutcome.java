package io.blipdb.sql.session;

/** How the replay of a request has ended. Unless it is MATCHED, the transaction is rolled back. */
public enum ReplayOutcome {
    /** Every response was the one that the client has received. */
    MATCHED,
    /** A response was different, or a lock was not available. */
    DIFFERED,
    /** The node is outside the primary component or is shutting down, so the replay may succeed on another. */
    FAILED
}
