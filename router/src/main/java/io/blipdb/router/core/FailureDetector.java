package io.blipdb.router.core;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Marks the channels that lag. A channel is judged only against the best one, so a pause of the router, an overload of
 * the cluster or an outage of all nodes moves no session. A wrong suspicion costs a replay, never a wrong result.
 */
final class FailureDetector {
    private static final long BASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(45);

    /** The timeout grows by this multiple of the usual latency, which varies more under load. */
    private static final int LATENCY_MULTIPLE = 2;

    /**
     * A channel may also lag by this multiple of its usual latency, so a node that is merely slow is left to the balancer.
     * That delays no failover of a node at the median, as long as the median is below the base timeout.
     */
    private static final int OWN_LATENCY_MULTIPLE = 3;

    private FailureDetector() {}

    /** Called at each tick. */
    static void markLaggingChannels(List<NodeChannel> channels, long nowNanos) {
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
        long medianLatencyNanos = latencies[(latencies.length - 1) / 2];
        long timeoutNanos = computeTimeoutNanos(medianLatencyNanos);
        // A silent node's last report says nothing about its barrier now.
        long minBarrierWaitNanos = candidates.stream()
                .filter(health -> health.getPingWaitNanos(nowNanos) <= timeoutNanos + minPingWaitNanos)
                .mapToLong(health -> health.getBarrierWaitNanos() + health.getPingWaitNanos(nowNanos))
                .min()
                .orElseThrow();
        Predicate<ChannelHealth> exceedsLimit = health -> {
            long ownTimeoutNanos = Math.max(timeoutNanos, OWN_LATENCY_MULTIPLE * health.getUsualLatencyNanos());
            return health.getBarrierWaitNanos() > minBarrierWaitNanos + ownTimeoutNanos
                    || health.getPingWaitNanos(nowNanos)
                            > minPingWaitNanos + Math.max(ownTimeoutNanos, computeTimeoutNanos(health.getBurstNanos()));
        };
        channels.forEach(channel -> channel.getHealth().recordCommonWait(minPingWaitNanos, nowNanos));
        boolean hasAlternative = channels.stream()
                .anyMatch(
                        channel -> channel.isOpen() && !channel.isFailing() && !exceedsLimit.test(channel.getHealth()));
        for (NodeChannel channel : channels) {
            // The sessions that have left slow the other nodes, which raises the limits but is no recovery of this one.
            boolean hasProgressed = channel.getHealth().pollBarrierCompletion();
            channel.setLagging(exceedsLimit.test(channel.getHealth())
                    || (channel.isLagging() && hasAlternative && !hasProgressed));
            if (!channel.isLagging()) {
                channel.getHealth().updateLongTermLatency();
            }
        }
    }

    private static long computeTimeoutNanos(long usualWaitNanos) {
        return BASE_TIMEOUT_NANOS + LATENCY_MULTIPLE * usualWaitNanos;
    }
}
