package io.blipdb.replication;

/**
 * Decides which locks of a statement are explicit, which means that they go through the log and exclude across nodes.
 * The others are implicit: they exclude on their own node, and become explicit when their keys are contended.
 */
public enum StatementKind {
    /** A query in a transaction of several statements. Its locks are explicit. */
    QUERY,
    /** Like QUERY, for a shape whose results have lately been outdated. Its plain reads may take update locks. */
    CONTENDED_QUERY,
    /**
     * A write in a transaction of several statements. Applications also claim a row with a write, so its locks are explicit.
     * An increment of a hot counter is a guarded delta instead.
     */
    WRITE,
    /** Like WRITE, for an insert whose unique keys are all generated, so that they claim nothing. */
    APPEND,
    /** Like APPEND, for keys from a counter that DDL can lower. That DDL has to wait for the transaction. */
    COUNTED_APPEND,
    /** A write with a locking clause. It locks like QUERY. */
    LOCKING_WRITE,
    /** The only statement of its transaction. The locks of its reads are explicit if it writes and reads many rows. */
    AUTOCOMMIT,
    /** Like AUTOCOMMIT, for a batch that yields to other transactions however many rows it reads. */
    BACKGROUND;

    public boolean isAppend() {
        return this == APPEND || this == COUNTED_APPEND;
    }

    /** Returns whether the statement is the only one of its transaction. */
    public boolean isSingleStatement() {
        return this == AUTOCOMMIT || this == BACKGROUND;
    }
}
