package io.blipdb.group.format;

/**
 * A message with the cluster id and incarnation of its sender.
 *
 * @param confirmed false if the sender's disk may have been rolled back. Every frame says so, since the heartbeats of a
 *     restarted member may be lost or overtaken.
 */
public record Frame(long clusterId, long incarnation, boolean confirmed, Message message) {
    static final byte VERSION = 1;

    /** Replaces {@link #VERSION} in a frame that is not confirmed. Release 0.1.0 drops such a frame. */
    static final byte UNCONFIRMED_VERSION = 2;

    static final int HEADER_BYTES = 2 + 2 * Long.BYTES;

    /** The ordinal is the type code on the wire, so new constants go last. */
    enum Type {
        HEARTBEAT,
        ACKNOWLEDGEMENT,
        SUBMISSION,
        SUBMISSION_REPLY,
        ENTRIES,
        FETCH,
        PRE_VOTE,
        PRE_VOTE_GRANT,
        BARRIER_REQUEST,
        BARRIER_REPLY,
        RECONFIGURATION,
        DIRECT,
        PAYLOAD_REQUEST,
        PAYLOAD_REPLY,
        LEARNER
    }
}
