package io.blipdb.group.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.testing.TestMember;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final int SEQUENCER_ID = 1;

    private final TestMember member = new TestMember(3, SEQUENCER_ID);
    private final CatchUp catchUp = new CatchUp(member.context);

    @Test
    void memberRefusesTheStreamFromATimeoutBehindUntilItIsCurrent() {
        commitAtPeers(100);
        member.runForMillis(95, catchUp::advanceState);
        assertThat(catchUp.isAcceptingStream()).isTrue();

        member.runForMillis(15, catchUp::advanceState);
        assertThat(catchUp.isAcceptingStream()).isFalse();

        member.appendEntries(99);
        member.runForMillis(10, catchUp::advanceState);
        assertThat(catchUp.isAcceptingStream()).isTrue();
    }

    @Test
    void followerIsAskedBeforeTheSequencer() {
        commitAtPeers(100);
        assertThat(listSourceIdsWithin(50)).containsExactly(2);
    }

    @Test
    void neighborIsAskedBeforeARelayedMember() {
        member.relayedIds.add(2);
        commitAtPeers(100);
        assertThat(listSourceIdsWithin(50)).containsExactly(SEQUENCER_ID);
    }

    @Test
    void relayedMemberIsAskedOnlyAfterTheNeighborsHadTimeToCatchUp() {
        LogPosition start = member.replica.getLast();
        member.relayedIds.add(SEQUENCER_ID);
        commitAtPeers(100);
        member.getState(2).last = start;

        assertThat(listSourceIdsWithin(295)).isEmpty();
        assertThat(listSourceIdsWithin(20)).containsExactly(SEQUENCER_ID);
    }

    @Test
    void fetchIsRepeatedOnlyOnceTheDataQueuedBeforeItHasStoppedArriving() {
        commitAtPeers(100);
        member.runForMillis(110, catchUp::advanceState);
        member.sentMessages.clear();

        member.runForMillis(600, () -> {
            catchUp.onPushedData();
            catchUp.advanceState();
        });
        assertThat(member.sentMessages).isEmpty();
        assertThat(listSourceIdsWithin(105)).hasSize(1);
    }

    @Test
    void blipOfTheOnlyPeerThatRetainsTheNextEntryCausesNoFullCopy() {
        commitAtPeers(100);
        member.getState(SEQUENCER_ID).firstSeqno = 50;
        member.runForMillis(50, catchUp::advanceState);
        member.getState(2).isSilent = true;

        member.runForMillis(8000, catchUp::advanceState);
        assertThat(catchUp.isBeyondRetention()).isFalse();

        member.runForMillis(4000, catchUp::advanceState);
        assertThat(catchUp.isBeyondRetention()).isTrue();
    }

    private void commitAtPeers(long seqno) {
        member.updateRemotes(state -> state.last = new LogPosition(member.replica.getPromisedEpoch(), seqno));
    }

    private List<Integer> listSourceIdsWithin(int durationMillis) {
        member.sentMessages.clear();
        member.runForMillis(durationMillis, catchUp::advanceState);
        return member.sentMessages.stream()
                .map(TestMember.SentMessage::receiverId)
                .toList();
    }
}
