package io.blipdb.group.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.format.Message;
import io.blipdb.group.testing.TestMember;
import org.junit.jupiter.api.Test;

class ReadBarrierTest implements BarrierCallback {
    private static final int TICK_MILLIS = 5;
    private static final int SAMPLE_COUNT = 2_000;

    private final TestMember member = new TestMember(3, 1);
    private final ReadBarrier barrier = new ReadBarrier(member.context);
    private int startedCount;
    private int completedCount;

    @Test
    void fastRoundsAreLimitedToTwo() {
        runRounds(SAMPLE_COUNT, 0);

        assertThat(startRoundsUpToLimit()).isEqualTo(2);
    }

    @Test
    void limitFollowsTheMeanDurationOfRounds() {
        // Rounds of 2.5 ms, of which every second one spans a tick.
        for (int index = 0; index < SAMPLE_COUNT / 2; index++) {
            runRounds(1, 0);
            runRounds(1, TICK_MILLIS);
        }
        assertThat(startRoundsUpToLimit()).isEqualTo(8);

        runRounds(SAMPLE_COUNT, 0);
        assertThat(startRoundsUpToLimit()).isEqualTo(2);
    }

    @Test
    void stalledRoundDoesNotRaiseTheLimit() {
        runRounds(1, 8_000);

        assertThat(startRoundsUpToLimit()).isEqualTo(2);
    }

    @Test
    void replyCompletesNoLaterRound() {
        runRounds(SAMPLE_COUNT, TICK_MILLIS);
        requestBarrier();
        long firstRoundId = getLastRoundId();
        assertThat(startRoundsUpToLimit()).isEqualTo(15);

        receiveReply(firstRoundId);

        assertThat(completedCount).isEqualTo(SAMPLE_COUNT + 1);
    }

    @Override
    public void onRoundStarting() {
        startedCount++;
    }

    @Override
    public void onBarrier(long seqno) {
        completedCount++;
    }

    @Override
    public void onNonPrimary() {
        throw new AssertionError("The barrier failed with onNonPrimary");
    }

    private void runRounds(int roundCount, int durationMillis) {
        for (int index = 0; index < roundCount; index++) {
            requestBarrier();
            member.runForMillis(durationMillis, () -> {});
            receiveReply(getLastRoundId());
        }
    }

    /** Returns the number of rounds that start within one tick while no peer replies. */
    private int startRoundsUpToLimit() {
        int previousCount = startedCount;
        for (int index = 0; index < 100; index++) {
            requestBarrier();
        }
        return startedCount - previousCount;
    }

    private void requestBarrier() {
        barrier.addRequest(this);
        barrier.advanceState(false);
    }

    private long getLastRoundId() {
        return ((Message.BarrierRequest) member.sentMessages.getLast().message()).roundId();
    }

    private void receiveReply(long roundId) {
        barrier.onReply(member.getPeer(1), new Message.BarrierReply(roundId, member.replica.getCommitted()));
        barrier.advanceState(false);
    }
}
