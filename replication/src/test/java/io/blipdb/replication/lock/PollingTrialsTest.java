package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingTrialsTest {
    private static final int TICK_COUNT = 10_000;

    private final PollingTrials trials = new PollingTrials();
    private long seqno;

    @Test
    void rateStaysNearThatOfTheFasterModeWhenTheMachineChanges() {
        assertThat(measureCommitsPerTick(4, 6)).isGreaterThan(5.6);
        assertThat(measureCommitsPerTick(6, 4)).isGreaterThan(5.6);
        assertThat(measureCommitsPerTick(4, 6)).isGreaterThan(5.6);
    }

    private double measureCommitsPerTick(int sleepingCommitCount, int pollingCommitCount) {
        long startSeqno = seqno;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            seqno += trials.shouldPoll(seqno) ? pollingCommitCount : sleepingCommitCount;
        }
        return (double) (seqno - startSeqno) / TICK_COUNT;
    }
}
