package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.SimulatedNetwork;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedOperationsTest {
    @Test
    void replacingTheSequencerFailsNoTransactionOnTheOtherMembers() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replaced = test.getSequencer();
            List<SimulatedNode> others = test.getFollowers();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.removeIf(member -> member.id() == replaced.getId());
            members.add(test.cluster.addNode(1));
            CompletableFuture<Void> result =
                    others.getFirst().getProcess().getGroup().reconfigure(members);
            test.simulation.startAllNodes();
            test.runForMillis(3000);
            assertThat(result).isCompletedWithValue(null);
            assertThat(test.getHistory())
                    .filteredOn(record -> others.contains(test.cluster.getNode(record.getNodeId())))
                    .noneMatch(record -> record.getOutcome() == TransactionRecord.Outcome.FAILED);

            // The newcomer and one old member are a quorum only in the new configuration.
            replaced.losePower();
            others.getFirst().losePower();
            test.verifyRecovery();
        }
    }

    @Test
    void singleMemberGrowsIntoACluster() {
        try (var test = new ScriptedCluster(1)) {
            test.addMembers(1, true);
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));

            CompletableFuture<Void> result = test.cluster.changeMembers(test.getSequencer(), members);
            test.runForMillis(3000);
            assertThat(test.getStatus().members())
                    .extracting(GroupStatus.MemberStatus::voting)
                    .containsExactly(true, true, false);
            assertThat(result).isNotDone();

            test.simulation.startAllNodes();
            test.simulation.awaitCondition("the change is in force", result::isDone);
            test.simulation.awaitCommits();
            test.cluster.getNode(0).losePower();
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondNewcomerIsRefusedWhileTheFirstHasNoVote(boolean isFirstConfigured) {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            if (isFirstConfigured) {
                test.cluster.changeMembers(test.getSequencer(), members);
                test.runForMillis(1000);
            }
            List<Member> previousMembers = test.cluster.findConfiguredMembers();
            members.add(test.cluster.addNode(1));
            test.cluster.startNode(test.cluster.getNode(4));

            assertThat(test.changeMembers(members, false).exceptionNow())
                    .hasMessageContainingAll("one at a time", "[node3, node4]");

            assertThat(test.cluster.findConfiguredMembers()).isEqualTo(previousMembers);
            test.getNodes(2, 4).forEach(SimulatedNode::kill);
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacementPassesThroughNoOtherVoterSet(boolean isSequencer) {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replaced =
                    isSequencer ? test.getSequencer() : test.getFollowers().getFirst();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.removeIf(member -> member.id() == replaced.getId());
            members.add(test.cluster.addNode(1));
            test.simulation.startAllNodes();

            assertThat(test.changeMembers(members, false)).isCompleted();

            assertThat(test.cluster.getContext().invariants().ledger().getVoterSets())
                    .allMatch(set -> set.voters().size() == 3);
        }
    }

    @Test
    void quorumOfAnOutdatedConfigurationAnswersNoBarrier() {
        try (var test = new ScriptedCluster(3)) {
            test.simulation.verifyHistory();
            Runnable endIsolation = dropPacketsOfNodeZero(test);
            test.addMembers(2, true);
            test.runForMillis(3000);

            // Nodes 0 and 1 are a quorum of the only configuration that node 0 knows, while the others commit.
            Runnable endPartition = test.network.partitionNodes(Set.of(0, 1));
            TransactionRecord write = test.submitTransaction(3, Operation.Kind.INSERT);
            test.runForMillis(500);
            TransactionRecord read = test.submitTransaction(0, Operation.Kind.READ);
            endIsolation.run();
            test.runForMillis(500);
            assertThat(write.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            assertThat(read.getOutcome()).isEqualTo(TransactionRecord.Outcome.PENDING);
            endPartition.run();
            test.startLoad();
            test.verifyRecovery();
        }
    }

    @Test
    void memberFormsAQuorumWithMembersThatWereAddedInItsAbsence() {
        try (var test = new ScriptedCluster(3)) {
            Runnable endIsolation = dropPacketsOfNodeZero(test);
            test.addMembers(2, true);
            test.runForMillis(3000);
            test.getNodes(1, 2).forEach(SimulatedNode::losePower);
            endIsolation.run();
            test.verifyRecovery();
        }
    }

    @Test
    void backupThatPredatesTheOtherMembersCannotElectItself() {
        try (var test = new ScriptedCluster(1)) {
            SimulatedNode founder = test.cluster.getNode(0);
            NodeStorage backup = founder.getStorage().copyFiles(test.scheduler.getRandom());
            test.addMembers(2, true);
            test.runForMillis(3000);
            Runnable endIsolation = test.network.isolateNode(founder);
            founder.replaceStorage(backup);
            test.cluster.startNode(founder);
            test.runForMillis(3000);
            assertThat(founder.getStatus().waitingReason()).startsWith("waiting for node1, node2");
            endIsolation.run();
            test.verifyRecovery();
        }
    }

    /** Dropped, not delayed: a late stream would tell node 0 about the new members. */
    private static Runnable dropPacketsOfNodeZero(ScriptedCluster test) {
        SimulatedNetwork network = test.cluster.getContext().network();
        return network.impairLinks(
                (senderId, receiverId) -> senderId == 0 || receiverId == 0, link -> link.dropPackets(100));
    }

    @Test
    void changesWhoseQuorumIsUnreachableAreRefusedAndChangeNothing() {
        try (var test = new ScriptedCluster(5)) {
            List<Member> members = test.cluster.findConfiguredMembers();
            Member last = members.getLast();
            List<Member> reweighted = new ArrayList<>(members.subList(0, 4));
            reweighted.add(new Member(last.id(), last.name(), last.host(), last.port(), last.zone(), 10));
            Runnable endPartition = test.network.partitionNodes(Set.of(3, 4));

            List<CompletableFuture<Void>> results = List.of(
                    test.cluster.changeMembers(test.cluster.getNode(0), members.subList(2, 5)),
                    test.cluster.changeMembers(test.cluster.getNode(1), reweighted));
            test.runForMillis(11_000);
            endPartition.run();
            test.verifyRecovery();

            assertThat(results)
                    .allSatisfy(result -> assertThat(result.exceptionNow())
                            .hasMessageContainingAll("nothing was changed", "[node3, node4]"));
            assertThat(test.cluster.findConfiguredMembers()).isEqualTo(members);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void memberReportsItsOwnRemoval(boolean isSequencer) {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode removed =
                    isSequencer ? test.getSequencer() : test.getFollowers().getFirst();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.removeIf(member -> member.id() == removed.getId());
            CompletableFuture<Void> result = test.cluster.changeMembers(removed, members);
            test.simulation.awaitCondition("the change is answered", result::isDone);
            assertThat(result).isCompleted();
            removed.losePower();
            test.verifyRecovery();
        }
    }

    @Test
    void oneOfTwoConcurrentReconfigurationsFails() {
        try (var test = new ScriptedCluster(3)) {
            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (SimulatedNode node : test.getNodes(0, 1)) {
                List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
                members.add(test.cluster.addNode(1));
                results.add(node.getProcess().getGroup().reconfigure(members));
            }
            test.simulation.startAllNodes();
            test.runForMillis(2000);
            assertThat(results)
                    .extracting(CompletableFuture::state)
                    .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
        }
    }

    @Test
    void leavingSequencerHandsOverWithoutWaitingForATimeout() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode leaver = test.getSequencer();
            CompletableFuture<Void> departure = leaver.getProcess().getGroup().leave();
            assertThat(test.scheduler.runUntil(departure::isDone, Duration.ofSeconds(1)))
                    .isTrue();
            leaver.kill();
            test.verifyRecovery();
            assertThat(test.getStatus().view().memberIds()).hasSize(4);
            assertThat(test.findMaxLatency(List.of(leaver))).isLessThan(Duration.ofMillis(40));
        }
    }
}
