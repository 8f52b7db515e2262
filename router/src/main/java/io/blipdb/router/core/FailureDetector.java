package io.blipdb.router.core;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Marks the channels that lag. A channel is judged only against the best one, so a pause of the router, an overload of
 * the cluster or an outage of all nodes moves no session. A wrong suspicion costs a replay, never a wrong result.
 */
final class FailureDetector {
    private static final long BASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(45);

    /** The timeout grows by this multiple of the usual latency, which varies more under load. */
    private static final int LATENCY_MULTIPLE = 2;

    /** Bounds what an outage of all channels adds to the next failover. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** What remains of a burst after a tick, so that it halves in about a second. */
    private static final double BURST_DECAY_FACTOR = 255.0 / 256;

    /**
     * The longest recent time for which all channels were waiting at once. Nodes finish such a burst at different times, and
     * moving sessions to the first would make that one lag in turn.
     */
    private long burstNanos;

    /** Called at each tick. */
    void markLaggingChannels(List<NodeChannel> channels, long nowNanos) {
        List<ChannelHealth> candidates = channels.stream()
                .filter(channel -> channel.isOpen() && channel.getHealth().isPrimary())
                .map(NodeChannel::getHealth)
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        long[] latencies = candidates.stream()
                .mapToLong(ChannelHealth::getLatencyNanos)
                .sorted()
                .toArray();
        long minPingWaitNanos = candidates.stream()
                .mapToLong(health -> health.getPingWaitNanos(nowNanos))
                .min()
                .orElseThrow();
        burstNanos = Math.clamp(minPingWaitNanos, (long) (burstNanos * BURST_DECAY_FACTOR), MAX_BURST_NANOS);
        long timeoutNanos =
                BASE_TIMEOUT_NANOS + LATENCY_MULTIPLE * Math.max(latencies[(latencies.length - 1) / 2], burstNanos);
        long pingLimitNanos = timeoutNanos + minPingWaitNanos;
        // A silent node's last report says nothing about its barrier now.
        long barrierLimitNanos = timeoutNanos
                + candidates.stream()
                        .filter(health -> health.getPingWaitNanos(nowNanos) <= pingLimitNanos)
                        .mapToLong(health -> health.getBarrierWaitNanos() + health.getPingWaitNanos(nowNanos))
                        .min()
                        .orElseThrow();
        for (NodeChannel channel : channels) {
            ChannelHealth health = channel.getHealth();
            channel.setLagging(health.getPingWaitNanos(nowNanos) > pingLimitNanos
                    || health.getBarrierWaitNanos() > barrierLimitNanos);
        }
    }
}
