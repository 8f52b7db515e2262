package io.blipdb.group.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Session;
import io.blipdb.group.format.Voter;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.order.EntryStreamer;
import io.blipdb.group.order.PayloadCache;
import io.blipdb.group.order.Sequencer;
import io.blipdb.group.testing.TestMember;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipPlannerTest {
    private final TestMember member = new TestMember(5, 0);
    private final MembershipPlanner planner = new MembershipPlanner(
            member.context,
            new Sequencer(member.context, new EntryStreamer(member.context), new PayloadCache(0)),
            new LearnerPlanner(member.context, () -> true));

    @Test
    void minorityOfAccusersEvictsNobody() {
        accuseMembers(2, 1 << 4);
        member.runForMillis(1000, planner::onTick);

        assertThat(member.replica.getLast().seqno()).isOne();
    }

    @Test
    void accusationsThatFollowEachOtherShareOneView() {
        accuseMembers(3, 1 << 4);
        member.runForMillis(200, planner::onTick);
        accuseMembers(3, (1 << 4) | (1 << 3));
        member.runForMillis(300, planner::onTick);

        assertThat(member.replica.getLast().seqno()).isEqualTo(2);
        assertThat(member.replica.getMembership().getView().memberIds()).containsExactly(0, 1, 2);
    }

    @Test
    void removalPassesThroughAJointMembershipOneCommitAtATime() {
        planner.onReconfiguration(new Message.Reconfiguration(0, listMembers().subList(0, 4), false));
        member.runForMillis(100, planner::onTick);
        assertThat(listVoterIds()).containsExactly(List.of(0, 1, 2, 3, 4));

        commitAndPlan();
        assertThat(listVoterIds()).containsExactly(List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3));
        assertThat(member.replica.getMembership().isInForce()).isFalse();

        commitAndPlan();
        assertThat(listVoterIds()).containsExactly(List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3));
        assertThat(member.replica.getMembership().isInForce()).isTrue();

        commitAndPlan();
        assertThat(listVoterIds()).containsExactly(List.of(0, 1, 2, 3));
    }

    @Test
    void replacedMemberKeepsItsVoteWhileTheNewcomerIsAbsent() {
        List<Member> members = new ArrayList<>(listMembers().subList(0, 4));
        members.add(new Member(5, "node5", "test", 6, "", 1));
        planner.onReconfiguration(new Message.Reconfiguration(0, members, false));

        commitAndPlan();

        assertThat(member.replica.getMembership().members()).isEqualTo(members);
        assertThat(listVoterIds()).containsExactly(List.of(0, 1, 2, 3, 4));
    }

    @Test
    void requestForAnEarlierConfigurationIsIgnored() {
        planner.onReconfiguration(new Message.Reconfiguration(0, listMembers(), false));
        commitAndPlan();

        planner.onReconfiguration(new Message.Reconfiguration(0, listMembers().subList(0, 4), false));

        assertThat(listMembers()).hasSize(5);
    }

    @ParameterizedTest
    @CsvSource({"1, 4, 1", "4, 4, 4", "1, 5, 1", "4, 5, 4", "5, 5, 5", "1, 6, 6", "4, 6, 6", "5, 6, 6", "5, 200, 6"})
    void versionRisesOnlyIfAllMembersOfTheViewSupportIt(int version, int newestOfPeer, int expectedVersion) {
        appendVersion(version);
        member.getState(4).supportedVersions = new VersionRange(1, newestOfPeer);

        commitAndPlan();

        assertThat(member.replica.getMembership().clusterVersion()).isEqualTo(expectedVersion);
    }

    @Test
    void versionRisesOnceTheMembersOfAnEarlierReleaseHaveLeftTheView() {
        appendVersion(VersionRange.VERSION_4);
        member.getState(4).supportedVersions = new VersionRange(1, VersionRange.VERSION_4);
        commitAndPlan();
        accuseMembers(3, 1 << 4);
        member.runForMillis(500, planner::onTick);
        assertThat(member.replica.getMembership().clusterVersion()).isEqualTo(VersionRange.VERSION_4);

        commitAndPlan();

        assertThat(member.replica.getMembership().clusterVersion()).isEqualTo(VersionRange.CURRENT_VERSION);
    }

    @Test
    void replicaInTheViewDoesNotDelayTheVersion() {
        var identity = new LearnerIdentity("replica1", LearnerRole.REPLICA, 127, 1);
        Membership initial = member.replica.getMembership();
        List<Session> sessions = new ArrayList<>(initial.sessions());
        sessions.add(new Session(identity.id(), 1, initial.viewId() + 1));
        Membership earlier = initial.withRoster(initial.roster()
                        .withLearner(new Learner(identity, "host", 1, 2, 3, "zone", Learner.DEFAULT_POOL)))
                .withNextView(sessions)
                .withClusterVersion(VersionRange.VERSION_5);
        member.replica.appendEntry(new LogEntry(2, member.replica.getPromisedEpoch(), MembershipCodec.encode(earlier)));

        commitAndPlan();

        assertThat(member.replica.getMembership().clusterVersion()).isEqualTo(VersionRange.CURRENT_VERSION);
        assertThat(member.replica.getMembership().getView().memberIds()).contains(identity.id());
    }

    private void appendVersion(int version) {
        Membership earlier = member.replica.getMembership().withClusterVersion(version);
        member.replica.appendEntry(new LogEntry(2, member.replica.getPromisedEpoch(), MembershipCodec.encode(earlier)));
    }

    private void accuseMembers(int accuserCount, long memberMask) {
        IntStream.range(0, accuserCount).forEach(id -> member.getState(id).unreachableMask = memberMask);
    }

    private void commitAndPlan() {
        IntStream.range(0, 5).forEach(id -> member.getState(id).last = member.replica.getLast());
        member.replica.commitThrough(member.replica.getLast().seqno());
        member.runForMillis(100, planner::onTick);
    }

    private List<Member> listMembers() {
        return member.replica.getMembership().members();
    }

    private List<List<Integer>> listVoterIds() {
        return member.replica.getMembership().voterSets().stream()
                .map(set -> set.voters().stream().map(Voter::memberId).toList())
                .toList();
    }
}
