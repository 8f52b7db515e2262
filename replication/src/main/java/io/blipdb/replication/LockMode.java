package io.blipdb.replication;

/** How a read conflicts with concurrent transactions. Locking modes conflict in either commit order. */
public enum LockMode {
    /** A snapshot read. At SERIALIZABLE it conflicts with an earlier commit that wrote one of its columns. */
    PLAIN,
    /**
     * What a locking read examines without a lock. Its statement sees the latest commits. It is certified, except with
     * SKIP_LOCKED, and after its statement at READ COMMITTED.
     */
    EXAMINED,

    /** Like EXAMINED, and its wait policy applies to the uncommitted inserts of other transactions. It keeps no lock. */
    EXAMINED_AFTER_INSERTS,

    /** Like EXAMINED_AFTER_INSERTS, and certified at every isolation level. */
    CERTIFIED_AFTER_INSERTS,

    /** A foreign key's parent. Conflicts only with its deletion or a write to the columns of the mask. */
    REFERENCED,
    /** FOR SHARE. Conflicts with writes and exclusive reads of any column. */
    SHARED,
    /** FOR UPDATE, and the reads of UPDATE and DELETE. Conflicts with writes, shared and exclusive reads. */
    EXCLUSIVE;

    public boolean isExamined() {
        return this == EXAMINED || this == EXAMINED_AFTER_INSERTS;
    }

    public boolean awaitsInserts() {
        return this == EXAMINED_AFTER_INSERTS || this == CERTIFIED_AFTER_INSERTS;
    }
}
