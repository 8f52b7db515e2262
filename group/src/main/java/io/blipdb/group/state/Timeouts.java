package io.blipdb.group.state;

import io.blipdb.group.GroupConfig;

/**
 * All protocol intervals, derived from the two that are configurable.
 *
 * @param contactNanos how old a round trip may be for a peer to count as present in a membership decision
 * @param settleNanos how long a view change waits for related ones, so that a zone leaves or returns in one view
 */
public record Timeouts(
        long heartbeatNanos, long handoverNanos, long contactNanos, long settleNanos, long evictionNanos) {
    public static Timeouts deriveFrom(GroupConfig config) {
        long handoverNanos = config.handoverTimeout().toNanos();
        long evictionNanos = config.evictionTimeout().toNanos();
        return new Timeouts(
                handoverNanos / 5,
                handoverNanos,
                Math.max(evictionNanos / 10, 3 * handoverNanos),
                Math.max(evictionNanos / 25, handoverNanos),
                evictionNanos);
    }

    /**
     * Returns how long a replica may go on serving unnoticed: it checks privileges in its own catalog until its last barrier
     * is half of the eviction timeout old.
     */
    public long getReplicaLeaseNanos() {
        return evictionNanos / 2 + contactNanos;
    }
}
