package io.blipdb.replication.lock;

/** Why a transaction requests explicit locks, which decides how long it keeps them and what their loss means. */
public enum LockPurpose {
    /** The client is told that it holds the locks, and may act on that. Their loss fails the transaction. */
    EXCLUSION,
    /** They only protect the commit. After their loss, certification decides. */
    PROGRESS,
    /** Like PROGRESS, before a plain read. The lock expires unless the transaction goes on to need one. */
    UPDATE_LOCK,
    /** The transaction only waits for the holders, and keeps nothing. */
    INSTANT
}
