package io.blipdb.router.core;

import java.util.List;
import java.util.Map;

/**
 * The state of one {@link RouterCore}.
 *
 * @param heldBytes the memory of all sessions' state, records and buffers
 */
public record RouterStatus(
        String poolName,
        int sessionCount,
        long heldBytes,
        Map<RouterCounter, Long> counters,
        List<ChannelStatus> channels) {
    /** One channel, which may still be connecting. */
    public record ChannelStatus(
            String nodeName, boolean isHealthy, int sessionCount, long latencyNanos, long roundTripNanos) {}
}
