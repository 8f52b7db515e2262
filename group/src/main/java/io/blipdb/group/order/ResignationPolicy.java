package io.blipdb.group.order;

import io.blipdb.group.Member;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;
import java.util.Arrays;

/** Decides whether a working sequencer hands over to a fitter member. */
final class ResignationPolicy {
    /** A member counts as steadily healthy after this many handover timeouts. */
    private static final int STEADY_HEALTH_TIMEOUTS = 30;

    private final NodeContext context;
    private final ConditionTimer unfitTimer;
    private final long[] unhealthyNanos = new long[Member.ID_LIMIT];

    ResignationPolicy(NodeContext context) {
        this.context = context;
        this.unfitTimer = new ConditionTimer(context.clock());
        Arrays.fill(unhealthyNanos, ProtocolClock.NEVER);
    }

    void onEpochChanged() {
        unfitTimer.reset();
    }

    boolean shouldResign(long timeoutNanos) {
        int fitness = context.peers().getLocal().getStatus().fitness();
        int comparedFitness = isClusterOverloaded() ? Fitness.assumeHealthy(fitness) : fitness;
        boolean successorExists = false;
        for (Peer peer : context.peers().getRemotes()) {
            successorExists |= peer.isHeard()
                    && Fitness.justifiesResignation(
                            comparedFitness, peer.getStatus().fitness());
        }
        return unfitTimer.hasHeld(successorExists, getDelayNanos(fitness, timeoutNanos));
    }

    /**
     * Returns whether half of the other members have recently been unhealthy too, so that a successor would do no
     * better.
     */
    private boolean isClusterOverloaded() {
        ProtocolClock clock = context.clock();
        long steadyNanos = STEADY_HEALTH_TIMEOUTS * context.timeouts().handoverNanos();
        int unsteadyCount = 0;
        for (Peer peer : context.peers().getRemotes()) {
            if (peer.isHeard() && !Fitness.isHealthy(peer.getStatus().fitness())) {
                unhealthyNanos[peer.getId()] = clock.getNowNanos();
            }
            unsteadyCount += clock.hasElapsed(unhealthyNanos[peer.getId()], steadyNanos) ? 0 : 1;
        }
        return 2 * unsteadyCount >= context.peers().getRemotes().size();
    }

    private long getDelayNanos(int fitness, long timeoutNanos) {
        if (Fitness.isLeaving(fitness)) {
            return 0;
        }
        // Starvation and loss on every link delay commits far more than a stalled disk or a relay does.
        return context.clock().isStarved() || context.messenger().countDirectLinks() == 0
                ? timeoutNanos / 2
                : 3 * timeoutNanos;
    }
}
