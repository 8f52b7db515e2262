package io.blipdb.group.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.Peer;
import io.blipdb.group.testing.TestMember;
import org.junit.jupiter.api.Test;

class RollbackGuardTest {
    @Test
    void acknowledgementThatTheLogLacksCostsTheVote() {
        var member = new TestMember(3, 1);
        var guard = new RollbackGuard(member.context);
        long incarnation = member.replica.getIncarnation();
        long epoch = member.replica.getPromisedEpoch();

        guard.onEcho(member.getPeer(1), new Message.Echo(0, incarnation, true, epoch, new LogPosition(epoch, 1)));
        assertThat(member.replica.getIncarnation()).isEqualTo(incarnation);

        guard.onEcho(member.getPeer(1), new Message.Echo(0, incarnation, true, epoch, new LogPosition(epoch, 2)));
        assertThat(member.replica.getIncarnation()).isNotEqualTo(incarnation);
    }

    @Test
    void soleVoterStopsAtACommitThatItLacksEvenIfItsOwnLogIsBetter() {
        var member = new TestMember(1, 0);
        member.appendEntries(10);
        Peer laterMember = reportCommit(member, new LogPosition(member.replica.getPromisedEpoch() - 1, 5));

        assertThatThrownBy(() -> new RollbackGuard(member.context).onStatus(laterMember))
                .isInstanceOf(DivergenceException.class)
                .hasMessageContaining("seqno 5");
    }

    @Test
    void soleVoterIgnoresARemovedMember() {
        var member = new TestMember(1, 0);
        member.appendEntries(10);
        Peer removedMember = reportCommit(member, new LogPosition(member.replica.getPromisedEpoch(), 5));

        assertThatCode(() -> new RollbackGuard(member.context).onStatus(removedMember))
                .doesNotThrowAnyException();
    }

    private static Peer reportCommit(TestMember member, LogPosition position) {
        var source = new TestMember(2, 0);
        source.getState(1).last = position;
        source.runForMillis(5, () -> {});
        member.getPeer(1).recordStatus(source.getPeer(1).getStatus());
        return member.getPeer(1);
    }
}
