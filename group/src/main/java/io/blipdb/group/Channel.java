package io.blipdb.group;

/** The subsystem that a point-to-point message belongs to. */
public enum Channel {
    /** Small messages that never queue behind payloads. */
    LOCKS,
    /** The negotiation of a full copy. */
    FULL_COPY,
    /** Small messages of administrative commands. */
    ADMIN,
    /**
     * The chunks of a full copy and their requests, of which the receiver must bound how many are outstanding. Where
     * possible they bypass the group's thread and connections, so they may be delivered on another thread.
     */
    FULL_COPY_CHUNKS,
    /** Small messages about client connections. */
    SESSIONS,
    /** Reports of disk space and heap. */
    RESOURCES,
    /** Each member's traffic during the last second, for the status page. */
    TRAFFIC,
    /** Small reports that a member has prepared for a {@link Delivery.Preview}. */
    PREVIEWS,
    /** Reports of what the archives hold, and the entries that one lacks, from cluster version 5. */
    ARCHIVE,
    /** Small requests and reports that a member has applied a seqno, from cluster version 5. */
    APPLY_CONFIRMATIONS,
    /** Requests for the sessions and statement digests of a node, and the replies, from cluster version 5. */
    ACTIVITY,
    /** The uncommitted values that a chain of statements passes to the next one, from cluster version 5. */
    CHAINS
}
