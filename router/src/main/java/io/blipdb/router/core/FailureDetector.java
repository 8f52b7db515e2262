package io.blipdb.router.core;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Marks the channels that lag. A channel is judged only against the best one, so a pause of the router, an overload of
 * the cluster or an outage of all nodes moves no session. A wrong suspicion costs a replay, never a wrong result.
 */
final class FailureDetector {
    private static final long BASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The timeout grows by this multiple of the usual latency, which varies more under load. */
    private static final int LATENCY_MULTIPLE = 2;

    /**
     * A channel may also lag by this multiple of its usual latency, and a barrier by this multiple of the previous one, so a node that is
     * merely slow is left to the balancer. That delays no failover of a node at the median, as long as the median is below the base timeout.
     */
    private static final int OWN_LATENCY_MULTIPLE = 3;

    /**
     * While a node sends other frames, its heartbeat may take this multiple of the timeout. It waits behind a batch of
     * requests, which a move would not speed up.
     */
    private static final int BUSY_TIMEOUT_MULTIPLE = 2;

    /** Bounds the timeout of a node that makes progress. It equals the longest timeout that a latency can cause. */
    private static final long MAX_EXTENDED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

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
        Predicate<NodeChannel> exceedsLimit = channel -> {
            ChannelHealth health = channel.getHealth();
            long ownTimeoutNanos = Math.max(timeoutNanos, OWN_LATENCY_MULTIPLE * health.getUsualLatencyNanos());
            long silenceTimeoutNanos = Math.max(ownTimeoutNanos, computeTimeoutNanos(health.getBurstNanos()));
            long pingTimeoutNanos = extendTimeout(silenceTimeoutNanos, BUSY_TIMEOUT_MULTIPLE * ownTimeoutNanos);
            long barrierTimeoutNanos = extendTimeout(
                    ownTimeoutNanos, channel.isLagging() ? 0 : OWN_LATENCY_MULTIPLE * health.getLastBarrierNanos());
            return health.getSilenceNanos(nowNanos) > minPingWaitNanos + silenceTimeoutNanos
                    || health.getPingWaitNanos(nowNanos) > minPingWaitNanos + pingTimeoutNanos
                    || health.getBarrierWaitNanos() > minBarrierWaitNanos + barrierTimeoutNanos;
        };
        channels.forEach(channel -> channel.getHealth().recordCommonWait(minPingWaitNanos, nowNanos));
        boolean hasAlternative = channels.stream()
                .anyMatch(channel -> channel.isOpen() && !channel.isFailing() && !exceedsLimit.test(channel));
        for (NodeChannel channel : channels) {
            // The sessions that have left slow the other nodes, which raises the limits but is no recovery of this one.
            boolean hasProgressed = channel.getHealth().pollBarrierCompletion();
            channel.setLagging(exceedsLimit.test(channel) || (channel.isLagging() && hasAlternative && !hasProgressed));
            if (!channel.isLagging()) {
                channel.getHealth().updateLongTermLatency();
            }
        }
    }

    private static long extendTimeout(long timeoutNanos, long extendedNanos) {
        return Math.max(timeoutNanos, Math.min(extendedNanos, MAX_EXTENDED_TIMEOUT_NANOS));
    }

    private static long computeTimeoutNanos(long usualWaitNanos) {
        return BASE_TIMEOUT_NANOS + LATENCY_MULTIPLE * usualWaitNanos;
    }
}
