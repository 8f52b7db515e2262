package io.blipdb.replication.lock;

/** What sets a {@link Lock} apart from others of its mode. The declaration order is part of the log's format. */
public enum LockFlag {
    NONE,
    /** The holder has inserted the key, so a locking read can tell the row from a locked absent key. */
    INSERTED,
    /**
     * The update lock of a plain read that locks nothing in InnoDB. It covers no other lock, and ends when its holder
     * waits, or its node is silent. A request that cannot wait takes its key, and moves it back to the head of the queue.
     */
    PREEMPTIBLE,
    /** It ends when it is granted. */
    WAIT_ONLY,
    /** Like WAIT_ONLY, on a table. It waits for the table locks that would exclude a row lock of its mode. */
    INTENTION,
    /** A shared lock that keeps its key absent, like InnoDB's gap lock. Only an insert or a table lock waits for it. */
    ABSENT,
    /** Only in a request, from cluster version 6. It is granted as NONE, or omitted if that would fill over half of the table. */
    OPTIONAL,
    /** The same for INSERTED. */
    OPTIONAL_INSERTED;

    /** Returns whether a lock with this flag can stand for one with {@code requested}. */
    boolean covers(LockFlag requested) {
        LockFlag other = requested.getGrantedFlag();
        return this == other || (this != PREEMPTIBLE && this != ABSENT && other != INSERTED && other != ABSENT);
    }

    boolean isOptional() {
        return this == OPTIONAL || this == OPTIONAL_INSERTED;
    }

    LockFlag getGrantedFlag() {
        return this == OPTIONAL ? NONE : this == OPTIONAL_INSERTED ? INSERTED : this;
    }

    boolean endsAtGrant() {
        return this == WAIT_ONLY || this == INTENTION;
    }
}
