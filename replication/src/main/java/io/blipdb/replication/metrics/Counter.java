package io.blipdb.replication.metrics;

/** An event that is counted. The lower-case name is its name in the status. */
public enum Counter {
    LOCAL_COMMITS,
    /** Local transactions that failed validation, and so were never broadcast. */
    VALIDATION_FAILURES,
    /** Local transactions that were broadcast and then failed. */
    CERTIFICATION_FAILURES,
    /** Local transactions that were broadcast again after a TOO_OLD verdict. */
    RESUBMISSIONS,
    /** Validations that reached beyond the window and compared two snapshots. */
    SNAPSHOT_COMPARISONS,
    SNAPSHOT_ADVANCES,
    /** Read barriers that this node has sent to its peers. One serves all statements that are waiting. */
    BARRIER_ROUNDS,
    ROW_LOCK_WAITS,
    /** Lock requests whose answer is awaited. */
    CLUSTER_LOCK_REQUESTS,
    WEAK_LOCK_REQUESTS,
    /** Weak requests that were merged into a later one, or dropped, before they were sent. */
    WITHDRAWN_LOCK_REQUESTS,
    /** Local transactions whose locks were taken while this node was silent or behind. */
    REVOKED_LOCK_HOLDERS,
    /** The rows that SKIP LOCKED reads have loaded and requested. A shared scan counts once. */
    SKIP_LOCKED_CANDIDATES,
    /** The index entries that their scans have passed without loading a row. */
    SKIPPED_LOCKED_ROWS,
    /** Reads that waited for an update lock, or for the snapshot that follows it. */
    UPDATE_LOCK_WAITS,
    DEADLOCKS,
    GUARDED_DELTAS,
    /** Writesets of statements that have shared a grant of hot rows. */
    CHAINED_WRITESETS,
    APPLIED_WRITESETS,
    APPLIED_WRITESET_BYTES,
    APPLIED_BATCHES,
    SNAPSHOTS_RECEIVED,
    SNAPSHOT_BYTES_SENT
}
