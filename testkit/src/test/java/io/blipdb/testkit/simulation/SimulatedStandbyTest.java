package io.blipdb.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import io.blipdb.testkit.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys at a round trip of 80 ms from a cluster under load. */
class SimulatedStandbyTest {
    enum ElectionFault {
        FOLLOWER_CRASH,
        SEQUENCER_CRASH,
        OUTAGE_BEFORE_COMMIT,
        OUTAGE_AFTER_COMMIT
    }

    @Test
    void standbyFollowsOutsideTheViewAndResumesAfterAnOutage() {
        try (var test = new ScriptedCluster(3)) {
            GroupStatus before = test.getStatus();
            SimulatedNode standby = addStandbys(test, 1).getFirst();

            for (int sample = 0; sample < 20; sample++) {
                test.runForMillis(100);
                assertThat(test.getStatus().learners().getFirst().lagNanos()).isLessThan(MILLISECONDS.toNanos(200));
            }
            Runnable repair = test.network.isolateNode(standby);
            test.runForMillis(30_000);
            repair.run();
            test.verifyRecovery();

            assertThat(test.getStatus().view()).isEqualTo(before.view());
            assertThat(test.findMaxLatency(List.of(standby))).isLessThan(Duration.ofMillis(25));
            assertThat(test.listTransactions(standby, 0))
                    .isNotEmpty()
                    .allMatch(record -> record.getOutcome() == TransactionRecord.Outcome.FAILED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void promotionContinuesTheLongestLogWithoutAFullCopy(int longestIndex) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> standbys = addStandbys(test, 3);
            long oldClusterId = test.getStatus().clusterId();
            for (SimulatedNode standby : standbys) {
                test.runForMillis(500);
                if (!standby.equals(standbys.get(longestIndex))) {
                    standby.losePower();
                }
            }
            test.runForMillis(500);

            promoteStandbys(test, standbys);

            assertThat(test.getStatus().clusterId()).isNotEqualTo(oldClusterId);
            assertThat(test.getStatus().learners()).isEmpty();
            assertThat(test.trace.getCounts().count("full copy needed")).isZero();
            // The history includes every commit of the old cluster.
            test.startLoad();
            test.verifyRecovery();
        }
    }

    @Test
    void promotedClusterWaitsForEveryStandbyAndThenSurvivesFailures() {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> standbys = addStandbys(test, 3);
            List<SimulatedNode> members = moveToMembers(test, standbys);

            members.subList(0, 2).forEach(node -> startPromoted(test, node));
            test.runForMillis(5000);
            assertThat(members).noneMatch(SimulatedNode::isPrimary);

            startPromoted(test, members.getLast());
            test.startLoad();
            test.simulation.awaitCommits();
            members.getFirst().replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            test.simulation.awaitCommits();
            startPromoted(test, members.getFirst());
            test.simulation.awaitCommits();
            members.forEach(SimulatedNode::losePower);
            members.forEach(node -> startPromoted(test, node));
            test.verifyRecovery();
        }
    }

    @Test
    void replacedDiskDoesNotRepeatThePromotion() {
        try (var test = new ScriptedCluster(1)) {
            List<SimulatedNode> standbys = addStandbys(test, 1);
            // Large writesets make the catch-up take many batches.
            test.simulation.getWorkload().stop();
            test.simulation.getWorkload().start(new Workload.Profile(50, List.of(Operation.Kind.INSERT), 1, 0));
            test.runForMillis(5000);
            long formerSeqno = test.getStatus().committedSeqno();
            SimulatedNode promoted = moveToMembers(test, standbys).getFirst();
            List<Member> fileMembers = test.cluster.findConfiguredMembers();
            test.cluster.startPromotedNode(promoted, fileMembers);
            test.simulation.awaitCondition("the promoted member serves", promoted::isPrimary);
            test.addMembers(2, true);
            test.simulation.awaitCondition("all members serve", test.cluster::areAllPrimary);

            promoted.losePower();
            promoted.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            test.cluster.startPromotedNode(promoted, fileMembers);
            test.simulation.awaitCondition(
                    "the catch-up has begun", () -> promoted.getStatus().appliedSeqno() > 0);
            Runnable repair = test.network.isolateNode(promoted);
            test.runForMillis(1000);
            assertThat(promoted.getStatus().appliedSeqno()).isLessThan(formerSeqno);
            promoted.kill();
            test.cluster.startPromotedNode(promoted, fileMembers);
            test.runForMillis(20_000);

            assertThat(promoted.isPrimary()).isFalse();
            repair.run();
            test.startLoad();
            test.verifyRecovery();
        }
    }

    @Test
    void standbyWithAnEmptyDiskTakesPartInThePromotion() {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> members = moveToMembers(test, addStandbys(test, 3));
            members.getLast().replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));

            members.forEach(node -> startPromoted(test, node));

            test.simulation.awaitCondition("the promoted cluster serves", test.cluster::areAllPrimary);
            test.startLoad();
            test.verifyRecovery();
        }
    }

    @Test
    void outdatedStandbyCountsTheQuorumOfTheCurrentVoters() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode standby = addStandbys(test, 1).getFirst();
            standby.kill();
            // Large writesets make the catch-up take many round trips.
            test.simulation.getWorkload().stop();
            test.simulation.getWorkload().start(new Workload.Profile(50, List.of(Operation.Kind.INSERT), 1, 0));
            test.runForMillis(3000);
            long replacementSeqno = test.getStatus().committedSeqno();
            for (SimulatedNode member : test.getNodes(1, 2)) {
                member.losePower();
                member.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
                test.cluster.startNode(member);
                test.simulation.awaitCommits();
                test.runForMillis(1000);
            }

            test.cluster.startNode(standby);
            test.simulation.awaitCondition(
                    "the standby has heard of the members",
                    () -> standby.getStatus().members().stream().allMatch(GroupStatus.MemberStatus::reachable));

            assertThat(standby.getStatus().appliedSeqno()).isLessThan(replacementSeqno);
            assertThat(standby.getStatus().quorumRule()).accepts(Set.of(1, 2));
        }
    }

    @Test
    void standbyOfTheOldClusterIsRefusedByThePromotedOne() {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> standbys = addStandbys(test, 4);
            standbys.getLast().kill();
            promoteStandbys(test, standbys.subList(0, 3));

            test.cluster.startNode(standbys.getLast());
            test.runForMillis(2000);

            assertThat(standbys.getLast().getStatus().waitingReason())
                    .contains("its data directory belongs to cluster");
        }
    }

    @Test
    void twoPromotionsOfTheSameStandbysFoundDifferentClusters() {
        assertThat(promoteAfterLoad(100)).isNotEqualTo(promoteAfterLoad(2000));
    }

    /** Both simulations have the same seed, and so the same former cluster. */
    @Test
    void directoryOfAnEarlierPromotionIsRefused() {
        try (var drill = new ScriptedCluster(3);
                var test = new ScriptedCluster(3)) {
            promoteStandbys(drill, addStandbys(drill, 3));
            drill.startLoad();
            drill.runForMillis(1000);
            List<SimulatedNode> standbys = addStandbys(test, 3);
            test.runForMillis(500);
            List<SimulatedNode> members = moveToMembers(test, standbys);
            members.getLast()
                    .replaceStorageByForeignVolume(drill.cluster.getNodes().getLast());

            members.forEach(node -> startPromoted(test, node));
            test.runForMillis(5000);

            assertThat(members).allMatch(SimulatedNode::isRunning).noneMatch(SimulatedNode::isPrimary);
            assertThat(members.getFirst().getEvents())
                    .anyMatch(event -> event.message().contains("belongs to cluster"));
        }
    }

    @Test
    void directoryOfAnUncommittedPromotionIsRefused() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode drillNode = promoteWithInterruptedDrill(test);

            assertThat(test.cluster.getNodes())
                    .as("the warning that names the directory")
                    .filteredOn(node -> !node.equals(drillNode))
                    .allMatch(node -> node.getEvents().stream()
                            .anyMatch(event -> event.message().contains("ignoring promoted" + drillNode.getId())));
            assertThat(drillNode.getStatus().waitingReason()).contains("such as a drill, empty it");
            assertThat(test.cluster.getNodes())
                    .filteredOn(node -> !node.equals(drillNode))
                    .allSatisfy(node -> assertThat(node.getStatus().waitingReason())
                            .startsWith("waiting for promoted" + drillNode.getId())
                            .doesNotContain("recover"));
        }
    }

    @Test
    void promotionKeepsAllCommitsOnceTheDirectoryOfAnUncommittedOneIsEmptied() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode drillNode = promoteWithInterruptedDrill(test);
            assertThat(test.cluster.getNodes())
                    .allMatch(SimulatedNode::isRunning)
                    .noneMatch(SimulatedNode::isPrimary);

            drillNode.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            startPromoted(test, drillNode);

            test.startLoad();
            test.verifyRecovery();
        }
    }

    /** One follower has voted, but has not received the entry with the final id. */
    @ParameterizedTest
    @EnumSource
    void promotionEndsWithOneClusterIdAfterAFaultInItsElection(ElectionFault fault) {
        try (var test = new ScriptedCluster(3)) {
            long provisionalId = electPromotedSequencer(test);
            List<SimulatedNode> members = test.cluster.getNodes();
            SimulatedNode sequencer = test.getSequencer();
            SimulatedNode follower = test.getFollowers().getFirst();
            follower.kill();
            if (fault != ElectionFault.OUTAGE_BEFORE_COMMIT) {
                test.simulation.awaitCondition(
                        "the election is committed", () -> sequencer.getStatus().clusterId() != provisionalId);
            }

            switch (fault) {
                case FOLLOWER_CRASH -> {
                    test.runForMillis(1000);
                    startPromoted(test, follower);
                }
                case OUTAGE_BEFORE_COMMIT, OUTAGE_AFTER_COMMIT -> {
                    members.forEach(SimulatedNode::losePower);
                    members.forEach(node -> startPromoted(test, node));
                }
                case SEQUENCER_CRASH -> {
                    sequencer.kill();
                    startPromoted(test, follower);
                    test.simulation.awaitCondition("the others serve", follower::isPrimary);
                    startPromoted(test, sequencer);
                }
            }

            test.startLoad();
            test.verifyRecovery();
            assertThat(test.getStatus().clusterId()).isNotEqualTo(provisionalId);
            assertThat(members)
                    .allMatch(node ->
                            node.getStatus().clusterId() == test.getStatus().clusterId());
        }
    }

    @Test
    void diskThatIsRefilledDuringTheElectionGetsTheFinalClusterId() {
        try (var test = new ScriptedCluster(3)) {
            long provisionalId = electPromotedSequencer(test);
            SimulatedNode refilled = test.getFollowers().getFirst();
            SimulatedNode stopped = test.getFollowers().getLast();
            stopped.kill();
            refilled.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            startPromoted(test, refilled);
            test.simulation.awaitCondition(
                    "the empty disk has the provisional id",
                    () -> refilled.getStatus().clusterId() == provisionalId);

            startPromoted(test, stopped);

            test.startLoad();
            test.verifyRecovery();
            assertThat(refilled.getStatus().clusterId())
                    .isEqualTo(test.getStatus().clusterId())
                    .isNotEqualTo(provisionalId);
        }
    }

    /** Returns the node with the directory of another promotion's sequencer, whose first entry is not committed. */
    private static SimulatedNode promoteWithInterruptedDrill(ScriptedCluster test) {
        try (var drill = new ScriptedCluster(3)) {
            var _ = electPromotedSequencer(drill);
            drill.runForMillis(10);
            List<SimulatedNode> standbys = addStandbys(test, 3);
            test.startLoad();
            test.runForMillis(500);
            List<SimulatedNode> members = moveToMembers(test, standbys);
            SimulatedNode drillNode = members.get(drill.cluster.getNodes().indexOf(drill.getSequencer()));
            drillNode.replaceStorageByForeignVolume(drill.getSequencer());
            members.forEach(node -> startPromoted(test, node));
            test.runForMillis(5000);
            return drillNode;
        }
    }

    /** Returns the provisional cluster id. The sequencer's first entry is then on its way. */
    private static long electPromotedSequencer(ScriptedCluster test) {
        List<SimulatedNode> members = moveToMembers(test, addStandbys(test, 3));
        test.cluster.getContext().network().impairLinks((_, _) -> true, link -> {
            link.addLatency(Duration.ofMillis(15));
            return () -> {};
        });
        members.forEach(node -> startPromoted(test, node));
        test.simulation.awaitCondition(
                "a sequencer is elected", () -> test.cluster.findSequencer().isPresent());
        return test.getStatus().clusterId();
    }

    /** Returns the id of the promoted cluster. */
    private static long promoteAfterLoad(long loadMillis) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> standbys = addStandbys(test, 3);
            test.runForMillis(loadMillis);
            promoteStandbys(test, standbys);
            return test.getStatus().clusterId();
        }
    }

    private static List<SimulatedNode> addStandbys(ScriptedCluster test, int count) {
        List<SimulatedNode> standbys = test.addLearners(LearnerRole.STANDBY, count);
        test.cluster
                .getContext()
                .network()
                .impairLinks(
                        (senderId, receiverId) -> Member.isLearnerId(senderId) != Member.isLearnerId(receiverId),
                        link -> {
                            link.addLatency(Duration.ofMillis(39));
                            return () -> {};
                        });
        test.runForMillis(500);
        return standbys;
    }

    private static void promoteStandbys(ScriptedCluster test, List<SimulatedNode> standbys) {
        moveToMembers(test, standbys).forEach(node -> startPromoted(test, node));
        test.simulation.awaitCondition("the promoted cluster serves", test.cluster::areAllPrimary);
    }

    /** Lets the running standbys receive the last commit, and then gives their disks to the nodes with the members' ids. */
    private static List<SimulatedNode> moveToMembers(ScriptedCluster test, List<SimulatedNode> standbys) {
        test.simulation.verifyHistory();
        test.runForMillis(100);
        List<SimulatedNode> members = test.cluster.getNodes();
        for (int index = 0; index < members.size(); index++) {
            standbys.get(index).kill();
            members.get(index).losePower();
            members.get(index).replaceStorage(standbys.get(index).getStorage().snapshotVolume());
        }
        return members;
    }

    private static void startPromoted(ScriptedCluster test, SimulatedNode node) {
        List<Member> members = test.cluster.getNodes().stream()
                .map(member -> new Member(
                        member.getId(), "promoted" + member.getId(), "simulated", member.getId(), "remote", 1))
                .toList();
        test.cluster.startPromotedNode(node, members);
    }
}
