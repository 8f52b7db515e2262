package io.blipdb.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.testing.TestMember;
import org.junit.jupiter.api.Test;

class PeersTest {
    @Test
    void commitsOfAnAbandonedHistoryAreNoCatchUpTarget() {
        var member = new TestMember(3, 1);
        long epoch = member.replica.getPromisedEpoch();
        member.getState(1).last = new LogPosition(epoch, 5);
        member.getState(2).last = new LogPosition(epoch - 1, 40);

        member.runForMillis(10, () -> {});

        assertThat(member.context.peers().findHighestCommittedSeqno()).isEqualTo(5);
    }
}
