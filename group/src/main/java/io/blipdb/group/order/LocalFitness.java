package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.ProtocolClock;

/** Computes this member's {@link Fitness}. */
public final class LocalFitness {
    /** Impairments come in series, and a member that has just caught up still has its own clients' backlog. */
    private static final long STEADY_NANOS = SECONDS.toNanos(5);

    private static final double STALLING_SHARE = 0.05;

    /** The sequencer's stalls then delay a commit by more than a handover does once. */
    static final double SLOW_SHARE = 0.2;

    /** A new process stalls while it loads and compiles classes, which says nothing about its host. */
    private static final long COLD_START_NANOS = SECONDS.toNanos(15);

    private final NodeContext context;
    private long stallingNanos = ProtocolClock.NEVER;
    private long impairedNanos = ProtocolClock.NEVER;

    public LocalFitness(NodeContext context) {
        this.context = context;
    }

    /** Returns whether this member stalls so often that it should not be the sequencer. */
    static boolean isSlow(NodeContext context) {
        return context.clock().getNowNanos() > COLD_START_NANOS && exceedsStallShare(context, SLOW_SHARE);
    }

    /** Returns the most important reason for which another member can have a better score. */
    static String describeImpairment(NodeContext context) {
        int fitness = context.peers().getLocal().getStatus().fitness();
        if (!Fitness.isVoting(fitness) || Fitness.isLeaving(fitness)) {
            return "it is leaving or has no vote";
        }
        if (!Fitness.isCaughtUp(fitness)) {
            return "it has not caught up";
        }
        if (!Fitness.isHealthy(fitness)) {
            return context.clock().isStarved() ? "it is starved of CPU" : "its disk has stalled";
        }
        return isSlow(context)
                ? "its thread stalls for %.0f%% of the time"
                        .formatted(100 * context.clock().getStallShare())
                : "another member has better links";
    }

    private static boolean exceedsStallShare(NodeContext context, double limit) {
        return context.clock().getStallShare() > limit
                && context.replica().getMembership().clusterVersion() >= VersionRange.VERSION_5;
    }

    public int computeFitness(boolean primary, boolean caughtUp, boolean leaving) {
        ProtocolClock clock = context.clock();
        Membership membership = context.replica().getMembership();
        boolean healthy = !clock.isStarved()
                && !context.replica()
                        .getDurability()
                        .isStalled(context.timeouts().handoverNanos());
        if (!healthy || !caughtUp) {
            impairedNanos = clock.getNowNanos();
        }
        if (exceedsStallShare(context, STALLING_SHARE)) {
            stallingNanos = clock.getNowNanos();
        }
        boolean steady = primary && clock.hasElapsed(impairedNanos, STEADY_NANOS);
        boolean wellConnected = 2 * (context.messenger().countDirectLinks() + 1)
                > membership.members().size();
        return (context.messenger().isCentral() ? Fitness.CENTRAL : 0)
                | (wellConnected ? Fitness.WELL_CONNECTED : 0)
                | (steady ? Fitness.STEADY : 0)
                | (clock.hasElapsed(stallingNanos, STEADY_NANOS) ? 0 : Fitness.STALLING)
                | (healthy ? Fitness.HEALTHY : 0)
                | (caughtUp ? Fitness.CAUGHT_UP : 0)
                | (!leaving && membership.isConfigured(context.config().localId()) ? Fitness.STAYING : 0)
                | (context.peers().isVoter(context.peers().getLocal()) ? Fitness.VOTING : 0);
    }
}
