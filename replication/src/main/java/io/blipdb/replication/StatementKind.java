package io.blipdb.replication;

/**
 * Decides which locks of a statement are explicit, which means that they go through the log and exclude across nodes.
 * The others are implicit: they exclude on their own node, and become explicit when their keys are contended.
 */
public enum StatementKind {
    /** A query in a transaction of several statements. Its locks are explicit. */
    QUERY,
    /**
     * A write in a transaction of several statements. The locks of its reads are explicit if the transaction has none
     * yet, since applications also use an UPDATE to claim a row, and if it reads many rows.
     */
    WRITE,
    /** The only statement of its transaction. The locks of its reads are explicit if it writes and reads many rows. */
    AUTOCOMMIT,
    /** Like AUTOCOMMIT, for a batch that yields to other transactions however many rows it reads. */
    BACKGROUND
}
