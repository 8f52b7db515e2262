package io.blipdb.replication;

/** Selects which reads of a transaction are certified. Writes and locking reads always are. */
public enum IsolationLevel {
    /** Takes a new barrier and snapshot for each statement. Plain reads are not certified. */
    READ_COMMITTED,
    /** Snapshot isolation. Plain reads are not certified. */
    REPEATABLE_READ,
    /** Certifies every key and range that was read. */
    SERIALIZABLE
}
