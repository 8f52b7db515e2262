package io.blipdb.group.format;

/** A message with the cluster id and incarnation of its sender. */
public record Frame(long clusterId, long incarnation, Message message) {
    static final byte VERSION = 1;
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
        PAYLOAD_REPLY
    }
}
