package io.blipdb.group.learner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.testing.TestMember;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;

class DelegatedBarrierTest implements BarrierCallback {
    private static final int TICK_MILLIS = 5;

    private final TestMember member = new TestMember(3, 1);
    private final SequencedSet<Long> sentRoundIds = new LinkedHashSet<>();
    private final List<Long> barrierSeqnos = new ArrayList<>();
    private final DelegatedBarrier barrier = new DelegatedBarrier(
            member.context, message -> sentRoundIds.add(((Message.BarrierRequest) message).roundId()));

    @Test
    void slowUpstreamDelaysNewRoundByAtMostOneTick() {
        member.runForMillis(8 * TICK_MILLIS, this::requestBarrier);

        assertThat(sentRoundIds).hasSize(8);
    }

    @Test
    void requestsBeyondTwoRoundsInOneTickShareTheNextRound() {
        for (int index = 0; index < 5; index++) {
            requestBarrier();
        }
        assertThat(sentRoundIds).hasSize(2);

        member.runForMillis(TICK_MILLIS, barrier::flushOutput);
        assertThat(sentRoundIds).hasSize(3);

        receiveReply(sentRoundIds.getFirst(), 7);
        assertThat(barrierSeqnos).containsExactly(7L);
        receiveReply(sentRoundIds.getLast(), 9);
        assertThat(barrierSeqnos).containsExactly(7L, 9L, 9L, 9L, 9L);
    }

    @Test
    void silentUpstreamGetsBoundedRoundsAndItsReplyAnswersNoLaterRequest() {
        member.runForMillis(100 * TICK_MILLIS, this::requestBarrier);
        assertThat(sentRoundIds).hasSize(64);

        receiveReply(sentRoundIds.getLast(), 7);
        assertThat(barrierSeqnos).hasSize(64);

        barrier.flushOutput();
        receiveReply(sentRoundIds.getLast(), 9);
        assertThat(barrierSeqnos).hasSize(100);
    }

    @Override
    public void onBarrier(long seqno) {
        barrierSeqnos.add(seqno);
    }

    @Override
    public void onNonPrimary() {
        throw new AssertionError("The barrier failed with onNonPrimary");
    }

    private void requestBarrier() {
        barrier.addRequest(this);
        barrier.flushOutput();
    }

    private void receiveReply(long roundId, long seqno) {
        barrier.onReply(new Message.BarrierReply(roundId, new LogPosition(0, seqno)));
    }
}
