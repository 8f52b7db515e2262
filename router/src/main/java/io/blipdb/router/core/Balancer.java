package io.blipdb.router.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Shares the active sessions among the healthy channels by their latency. Every decision is a random draw for one
 * session, so routers that see the same latencies shift their load gradually instead of all at once.
 */
final class Balancer {
    /** Differences well below this are noise, and should not move load. */
    private static final double LATENCY_OFFSET_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A channel with twice the latency gets a sixteenth of the load, so a slow node hardly shows in the p99. */
    private static final int LATENCY_EXPONENT = 4;

    private static final double OWN_ZONE_FACTOR = 2;

    /** A channel reaches its full weight this long after a failure, since its node may have a backlog. */
    private static final double RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A failure of this length takes all of the weight, and a short hesitation takes little. */
    private static final double FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The recovery time of a new process, which runs interpreted code on cold caches. */
    private static final double WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final double MIN_RAMP_FACTOR = 0.001;

    /** A channel sheds sessions only above this multiple of its share. */
    private static final double TOLERANCE_FACTOR = 1.15;

    private static final class Share {
        private double recoveryFactor;
        private double weight;
        private int activeCount;
        private double shedProbability;

        /** How many active sessions the channel lacked to its share in the latest interval. */
        private double missingCount;
    }

    private final String zone;
    private final RandomGenerator random;
    private final Map<NodeChannel, Share> shareByChannel = new LinkedHashMap<>();
    private long intervalStartNanos;
    private long lastUpdateNanos;

    Balancer(String zone, RandomGenerator random) {
        this.zone = zone;
        this.random = random;
    }

    void updateWeights(List<NodeChannel> channels, long nowNanos) {
        long elapsedNanos = nowNanos - lastUpdateNanos;
        lastUpdateNanos = nowNanos;
        shareByChannel.keySet().removeIf(channel -> !channel.isOpen());
        for (NodeChannel channel : channels) {
            if (channel.isOpen()) {
                Share share = shareByChannel.computeIfAbsent(channel, _ -> new Share());
                double change = channel.isHealthy() ? elapsedNanos / RECOVERY_NANOS : -elapsedNanos / FAILURE_NANOS;
                share.recoveryFactor = Math.clamp(share.recoveryFactor + change, 0, 1);
                share.weight = channel.isHealthy() ? computeWeight(channel, share.recoveryFactor) : 0;
            }
        }
        if (nowNanos - intervalStartNanos >= RoutedSession.BALANCING_INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            updateShedProbabilities();
        }
    }

    /** Draws a healthy channel by weight, or returns null. */
    @Nullable
    NodeChannel chooseChannel() {
        return chooseChannel(_ -> true);
    }

    /** Draws among the healthy channels that match {@code filter}. */
    @Nullable
    NodeChannel chooseChannel(Predicate<NodeChannel> filter) {
        return drawChannel(filter, share -> share.weight);
    }

    /** Counts one active session of {@code channel}, once an interval. Returns the channel to which it should move, or null. */
    @Nullable
    NodeChannel chooseMoveTarget(NodeChannel channel) {
        Share source = shareByChannel.get(channel);
        if (source == null) {
            return null;
        }
        source.activeCount++;
        return random.nextDouble() < source.shedProbability
                ? drawChannel(_ -> true, share -> share.missingCount)
                : null;
    }

    private @Nullable NodeChannel drawChannel(Predicate<NodeChannel> filter, ToDoubleFunction<Share> weightFunction) {
        NodeChannel chosen = null;
        double totalWeight = 0;
        for (Map.Entry<NodeChannel, Share> entry : shareByChannel.entrySet()) {
            if (entry.getKey().isHealthy() && filter.test(entry.getKey())) {
                double weight = weightFunction.applyAsDouble(entry.getValue());
                totalWeight += weight;
                if (random.nextDouble() * totalWeight < weight) {
                    chosen = entry.getKey();
                }
            }
        }
        return chosen;
    }

    private double computeWeight(NodeChannel channel, double recoveryFactor) {
        ChannelHealth health = channel.getHealth();
        double rampFactor =
                Math.clamp(Math.min(recoveryFactor, health.getUptimeNanos() / WARM_UP_NANOS), MIN_RAMP_FACTOR, 1);
        double speed = LATENCY_OFFSET_NANOS / (LATENCY_OFFSET_NANOS + health.getLatencyNanos());
        return rampFactor
                * Math.pow(speed, LATENCY_EXPONENT)
                * (channel.getNode().zone().equals(zone) ? OWN_ZONE_FACTOR : 1);
    }

    private void updateShedProbabilities() {
        double totalWeight = 0;
        int totalCount = 0;
        for (Share share : shareByChannel.values()) {
            totalWeight += share.weight;
            totalCount += share.activeCount;
        }
        for (Share share : shareByChannel.values()) {
            double expectedCount = totalCount * (totalWeight == 0 ? 1 : share.weight / totalWeight);
            share.missingCount = Math.max(0, expectedCount - share.activeCount);
            // One session more than the share is no imbalance, so a single client stays where it is.
            double allowedCount = TOLERANCE_FACTOR * expectedCount + 1;
            // Half of the excess, because the latency follows the load with a delay.
            share.shedProbability = Math.max(0, 1 - allowedCount / Math.max(1, share.activeCount)) / 2;
            share.activeCount = 0;
        }
    }
}
