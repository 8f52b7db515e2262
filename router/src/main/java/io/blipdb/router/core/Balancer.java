package io.blipdb.router.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Shares the active sessions among the healthy channels by their {@link ChannelWeight}. Every decision is a random draw for one
 * session, so routers that see the same latencies shift their load gradually instead of all at once.
 */
final class Balancer {
    /** A channel sheds sessions only above this multiple of its share. */
    private static final double TOLERANCE_FACTOR = 1.15;

    /**
     * The part of the way to its share that a channel goes in one interval, on a logarithmic scale. The weight falls with
     * the fourth power of the latency, which follows the load. A larger step would overload a slow node that is idle.
     */
    private static final double STEP_EXPONENT = 0.25;

    /** A channel without sessions grows from this fraction of the mean count. */
    private static final double INITIAL_FRACTION = 0.25;

    /** As many sessions are assumed to be shared by weight already, so that a few active ones attract no others. */
    private static final int PRIOR_SESSION_COUNT = 10;

    private static final class Share {
        private final ChannelWeight rating;

        /** In proportion to the sessions that the channel should have in the long run. */
        private double weight;

        /** In proportion to those that it should have after the next interval. */
        private double dampedWeight;

        private int activeCount;
        private int previousActiveCount;

        /** The active sessions before the channel's failure. It may regain that many in one step, since it has served them. */
        private int countBeforeFailure;

        private double shedProbability;

        /** How many active sessions the channel lacked to its share in the latest interval. */
        private double missingCount;

        Share(ChannelWeight rating) {
            this.rating = rating;
        }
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
        double memberFactor = ChannelWeight.computeMemberFactor(channels);
        for (NodeChannel channel : channels) {
            if (channel.isOpen()) {
                Share share = shareByChannel.computeIfAbsent(channel, _ -> new Share(new ChannelWeight(channel, zone)));
                share.weight = share.rating.updateWeight(elapsedNanos, memberFactor);
            }
        }
        if (nowNanos - intervalStartNanos >= RoutedSession.BALANCING_INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            for (Share share : shareByChannel.values()) {
                share.previousActiveCount = share.activeCount;
                share.activeCount = 0;
            }
        }
        updateDampedWeights();
        updateShedProbabilities();
    }

    /** Draws a healthy channel by weight, or returns null. */
    @Nullable
    NodeChannel chooseChannel() {
        return chooseChannel(_ -> true);
    }

    /** Draws among the healthy channels that match {@code filter}. */
    @Nullable
    NodeChannel chooseChannel(Predicate<NodeChannel> filter) {
        return drawChannel(filter, share -> share.dampedWeight);
    }

    boolean hasChannel(Predicate<NodeChannel> filter) {
        return shareByChannel.keySet().stream().anyMatch(channel -> channel.isHealthy() && filter.test(channel));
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

    private void updateDampedWeights() {
        double totalWeight = sumShares(share -> share.weight);
        double totalCount = sumShares(share -> share.previousActiveCount);
        shareByChannel.forEach((channel, share) -> {
            // A failover may have emptied the channel since the count.
            int currentCount = share.rating.isRecovering()
                    ? Math.min(share.previousActiveCount, channel.getStreamCount())
                    : share.previousActiveCount;
            double fraction = share.weight == 0 ? 0 : share.weight / totalWeight;
            if (!share.rating.isRecovering()) {
                share.countBeforeFailure = share.previousActiveCount;
            }
            double maxInitialCount =
                    Math.max(share.countBeforeFailure, totalCount * INITIAL_FRACTION / shareByChannel.size());
            double initialCount = Math.min(totalCount * fraction, maxInitialCount);
            double count = Math.max(currentCount, initialCount) + PRIOR_SESSION_COUNT * fraction;
            share.dampedWeight = Math.pow(count, 1 - STEP_EXPONENT) * Math.pow(fraction, STEP_EXPONENT);
        });
    }

    private void updateShedProbabilities() {
        double totalWeight = sumShares(share -> share.weight);
        double totalDampedWeight = sumShares(share -> share.dampedWeight);
        double totalCount = sumShares(share -> share.previousActiveCount);
        for (Share share : shareByChannel.values()) {
            // An unhealthy channel loses its sessions anyway, and sheds none by this rule once it has recovered.
            double expectedCount = share.weight == 0 ? totalCount : totalCount * share.weight / totalWeight;
            double nextCount = share.weight == 0 ? 0 : totalCount * share.dampedWeight / totalDampedWeight;
            share.missingCount = Math.max(0, nextCount - share.previousActiveCount);
            // One session more than the share is no imbalance, so a single client stays where it is.
            share.shedProbability = share.previousActiveCount > TOLERANCE_FACTOR * expectedCount + 1
                    ? Math.max(0, 1 - nextCount / share.previousActiveCount)
                    : 0;
        }
    }

    private double sumShares(ToDoubleFunction<Share> valueFunction) {
        return shareByChannel.values().stream().mapToDouble(valueFunction).sum();
    }
}
