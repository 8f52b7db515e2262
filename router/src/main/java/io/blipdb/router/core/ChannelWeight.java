package io.blipdb.router.core;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** Rates how much load a channel should have in the long run, relative to the others of its pool. */
final class ChannelWeight {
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

    private final NodeChannel channel;
    private final double zoneFactor;
    private double recoveryFactor;

    ChannelWeight(NodeChannel channel, String routerZone) {
        this.channel = channel;
        zoneFactor = channel.getNode().zone().equals(routerZone) ? OWN_ZONE_FACTOR : 1;
    }

    /** A member's load also delays the replicas that it feeds, so it counts once more for each of them. */
    static double computeMemberFactor(List<NodeChannel> channels) {
        long healthyCount = channels.stream().filter(NodeChannel::isHealthy).count();
        long memberCount = channels.stream()
                .filter(channel -> channel.isHealthy() && !channel.getHealth().isReplica())
                .count();
        return (double) memberCount / Math.max(1, healthyCount);
    }

    boolean isRecovering() {
        return recoveryFactor < 1;
    }

    /** Called at each tick. Returns the weight, which is 0 only for an unhealthy channel. */
    double updateWeight(long elapsedNanos, double memberFactor) {
        double change = channel.isHealthy() ? elapsedNanos / RECOVERY_NANOS : -elapsedNanos / FAILURE_NANOS;
        recoveryFactor = Math.clamp(recoveryFactor + change, 0, 1);
        if (!channel.isHealthy()) {
            return 0;
        }
        ChannelHealth health = channel.getHealth();
        double rampFactor =
                Math.clamp(Math.min(recoveryFactor, health.getUptimeNanos() / WARM_UP_NANOS), MIN_RAMP_FACTOR, 1);
        double speed = LATENCY_OFFSET_NANOS / (LATENCY_OFFSET_NANOS + health.getBalancingLatencyNanos());
        return rampFactor * Math.pow(speed, LATENCY_EXPONENT) * zoneFactor * (health.isReplica() ? 1 : memberFactor);
    }
}
