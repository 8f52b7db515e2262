package io.blipdb.group.order;

import io.blipdb.group.format.Status;

/** The bits of {@link Status#fitness}, and the one score by which elections and resignations compare members. */
public final class Fitness {
    static final int CENTRAL = 1;
    static final int WELL_CONNECTED = 2;

    /** Primary, and lately both healthy and caught up. */
    static final int STEADY = 4;

    static final int HEALTHY = 8;
    static final int CAUGHT_UP = 16;
    static final int STAYING = 32;
    static final int VOTING = 64;

    /** Its thread has lately stalled for a noticeable share of the time. Earlier releases would read it as a sign. */
    static final int STALLING = 128;

    private static final int LINK_BITS = CENTRAL | WELL_CONNECTED;
    private static final int SENDER_REQUIREMENTS = HEALTHY | CAUGHT_UP;
    private static final int SUCCESSOR_REQUIREMENTS = HEALTHY | CAUGHT_UP | STAYING | VOTING;

    private Fitness() {}

    /** A more important property has a higher bit, except that {@link #STEADY} and {@link #STALLING} only break ties. */
    static int computeScore(int fitness) {
        return 4 * (fitness & ~(STEADY | STALLING))
                + ((fitness & STEADY) == 0 ? 0 : 2)
                + ((fitness & STALLING) == 0 ? 1 : 0);
    }

    public static boolean isReliableSender(int fitness) {
        return (fitness & SENDER_REQUIREMENTS) == SENDER_REQUIREMENTS;
    }

    static boolean isCaughtUp(int fitness) {
        return (fitness & CAUGHT_UP) != 0;
    }

    static boolean isHealthy(int fitness) {
        return (fitness & HEALTHY) != 0;
    }

    static boolean isWellConnected(int fitness) {
        return (fitness & WELL_CONNECTED) != 0;
    }

    static boolean isStalling(int fitness) {
        return (fitness & STALLING) != 0;
    }

    public static boolean isVoting(int fitness) {
        return (fitness & VOTING) != 0;
    }

    public static boolean isLeaving(int fitness) {
        return (fitness & STAYING) == 0;
    }

    /**
     * Returns whether a working sequencer should resign in favor of a member with {@code successorFitness}. Health that
     * is not steady is no advantage: in an overloaded cluster, the successor would soon be starved too. Nor is the health
     * of a member with worse links, which depends on the sequencer as a relay and would soon return the role.
     *
     * @param isSequencerSlow replaces its {@link #STALLING} bit, with a higher threshold, so that the gain is clear
     */
    static boolean justifiesResignation(int sequencerFitness, boolean isSequencerSlow, int successorFitness) {
        boolean doesHealthCount =
                (successorFitness & STEADY) != 0 && (sequencerFitness & ~successorFitness & LINK_BITS) == 0;
        int comparedFitness = (sequencerFitness & ~STALLING)
                | (isSequencerSlow ? STALLING : 0)
                | STEADY
                | (doesHealthCount ? 0 : HEALTHY);
        return (successorFitness & SUCCESSOR_REQUIREMENTS) == SUCCESSOR_REQUIREMENTS
                && computeScore(successorFitness) > computeScore(comparedFitness);
    }
}
