package io.blipdb.group;

/** Why a broadcast was abandoned. */
public enum BroadcastFailure {
    /** The member is outside the primary component. The message is never delivered anywhere. */
    NON_PRIMARY,
    /** The send queue is at its byte limit. The message is never delivered anywhere. */
    QUEUE_FULL,
    /** The member left the primary component after sending. The message may still be delivered, without its context. */
    OUTCOME_UNKNOWN
}
