package io.blipdb.replication.lock;

/**
 * Finds out whether polling raises the commit rate, since it lowers the rate where CPUs are overcommitted. Each cycle
 * of seqnos starts with one phase without polling and one with it, and its other phases use the mode that has recently
 * been faster. The seqnos keep the nodes in the same phase.
 */
final class PollingTrials {
    private static final int SEQNOS_PER_PHASE = 64;
    private static final int PHASES_PER_CYCLE = 24;
    private static final int SLEEPING_PHASE = 0;
    private static final int POLLING_PHASE = 1;
    private static final int MAX_SCORE = 3;

    private int sleepingTickCount;
    private int pollingTickCount;

    /** Saturates, so that one disturbed trial does not change the mode. */
    private int score = 1;

    /** Must be called at each tick for as long as polling is considered. */
    boolean shouldPoll(long appliedSeqno) {
        long phase = appliedSeqno / SEQNOS_PER_PHASE % PHASES_PER_CYCLE;
        if (phase == SLEEPING_PHASE) {
            sleepingTickCount++;
            return false;
        }
        if (phase == POLLING_PHASE) {
            pollingTickCount++;
            return true;
        }
        if (sleepingTickCount > 0 && pollingTickCount > 0) {
            score = Math.clamp(score + (pollingTickCount < sleepingTickCount ? 1L : -1L), 1 - MAX_SCORE, MAX_SCORE);
        }
        sleepingTickCount = 0;
        pollingTickCount = 0;
        return score > 0;
    }
}
