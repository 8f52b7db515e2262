package io.blipdb.group.order;

import io.blipdb.group.format.Membership;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Replica;

/** The bits of {@link Status#fitness}. A more important property has a higher bit, so the values compare as numbers. */
public final class Fitness {
    private static final int CENTRAL = 1;
    private static final int WELL_CONNECTED = 2;
    private static final int PRIMARY = 4;
    private static final int HEALTHY = 8;
    private static final int CAUGHT_UP = 16;
    private static final int STAYING = 32;
    private static final int VOTING = 64;
    private static final int SENDER_REQUIREMENTS = WELL_CONNECTED | HEALTHY | CAUGHT_UP;
    private static final int SUCCESSOR_REQUIREMENTS = HEALTHY | CAUGHT_UP | STAYING | VOTING;

    private Fitness() {}

    public static int computeLocal(NodeContext context, boolean primary, boolean caughtUp, boolean leaving) {
        Replica replica = context.replica();
        Membership membership = replica.getMembership();
        boolean healthy = !context.clock().isStarved()
                && !replica.getDurability().isStalled(context.timeouts().handoverNanos());
        boolean wellConnected = 2 * (context.messenger().countDirectLinks() + 1)
                > membership.members().size();
        return (context.messenger().isCentral() ? CENTRAL : 0)
                | (wellConnected ? WELL_CONNECTED : 0)
                | (primary ? PRIMARY : 0)
                | (healthy ? HEALTHY : 0)
                | (caughtUp ? CAUGHT_UP : 0)
                | (!leaving && membership.isConfigured(context.config().localId()) ? STAYING : 0)
                | (context.peers().isVoter(context.peers().getLocal()) ? VOTING : 0);
    }

    static boolean isReliableSender(int fitness) {
        return (fitness & SENDER_REQUIREMENTS) == SENDER_REQUIREMENTS;
    }

    static boolean isKeepingUp(int fitness) {
        return isHealthy(fitness) && (fitness & CAUGHT_UP) != 0;
    }

    static boolean isPrimary(int fitness) {
        return (fitness & PRIMARY) != 0;
    }

    static boolean isHealthy(int fitness) {
        return (fitness & HEALTHY) != 0;
    }

    static int assumeHealthy(int fitness) {
        return fitness | HEALTHY;
    }

    static boolean isLeaving(int fitness) {
        return (fitness & STAYING) == 0;
    }

    /** Returns whether a working sequencer should resign in favor of a member with {@code successorFitness}. */
    static boolean justifiesResignation(int sequencerFitness, int successorFitness) {
        return (successorFitness & SUCCESSOR_REQUIREMENTS) == SUCCESSOR_REQUIREMENTS
                && (successorFitness | PRIMARY) > (sequencerFitness | PRIMARY);
    }
}
