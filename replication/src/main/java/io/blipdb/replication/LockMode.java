package io.blipdb.replication;

/** How a read conflicts with concurrent transactions. Locking modes conflict in either commit order. */
public enum LockMode {
    /** A snapshot read. At SERIALIZABLE it conflicts with an earlier commit that wrote one of its columns. */
    PLAIN,
    /** Like PLAIN at SERIALIZABLE, at every isolation level. */
    CERTIFIED,
    /** Like CERTIFIED, and its wait policy applies to the uncommitted inserts of other transactions. It keeps no lock. */
    CERTIFIED_AFTER_INSERTS,
    /** A foreign key's parent. Conflicts only with its deletion or a write to the columns of the mask. */
    REFERENCED,
    /** FOR SHARE. Conflicts with writes and exclusive reads of any column. */
    SHARED,
    /** FOR UPDATE, and the reads of UPDATE and DELETE. Conflicts with writes, shared and exclusive reads. */
    EXCLUSIVE
}
