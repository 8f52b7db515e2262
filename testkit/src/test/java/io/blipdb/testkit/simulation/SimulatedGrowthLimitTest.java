package io.blipdb.testkit.simulation;

import static io.blipdb.testkit.simulation.ScriptedCluster.snapshotVolumes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The growth limit, the rollbacks that it makes safe, and the waits that it makes unnecessary. */
class SimulatedGrowthLimitTest {
    /** The newcomer's file lacks the member that it replaces, as {@code config add-member --replace} writes it. */
    @Test
    @ExpectedFailure(issue = "replaced_member_does_not_see_newcomer", message = "needs the new member to run")
    void replacedMemberAcceptsItsRunningSuccessor() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members =
                    new ArrayList<>(test.cluster.findConfiguredMembers().subList(1, 3));
            members.add(test.cluster.addNode(1));
            test.cluster.startNode(test.cluster.getNode(3), members, StartMode.JOIN);

            CompletableFuture<Void> change = test.cluster.changeMembersWithoutLimit(test.cluster.getNode(0), members);
            test.simulation.awaitCondition("the change is answered", change::isDone);

            assertThat(change).isCompleted();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 4", "3, 0, 6", "3, 1, 4", "4, 0, 6", "4, 1, 4", "5, 1, 8", "5, 2, 6"})
    void growthEndsBeforeARestoredMinorityCouldServe(int founderCount, int stoppedCount, int maxMemberCount) {
        try (var test = new ScriptedCluster(founderCount)) {
            test.cluster.keepConfigurationFilesStale();
            List<SimulatedNode> founders = test.cluster.getNodes();
            List<SimulatedNode> stoppedNodes = founders.subList(founderCount - stoppedCount, founderCount);
            stoppedNodes.forEach(SimulatedNode::kill);
            test.simulation.awaitCommits();
            List<NodeStorage> snapshots = snapshotVolumes(founders.subList(0, (maxMemberCount - 1) / 2));
            test.addMembers(maxMemberCount - founderCount, false);

            assertRefused(test, requestFurtherMember(test), maxMemberCount);

            assertRestoredFoundersWait(test, snapshots, stoppedNodes);
        }
    }

    @Test
    void falseConfirmationLetsARestoredMinorityLoseCommits() {
        try (var test = new ScriptedCluster(2)) {
            List<NodeStorage> snapshots = snapshotVolumes(test.getNodes(0, 1));
            test.addMembers(3, true);

            assertThatThrownBy(() -> assertRestoredFoundersWait(test, snapshots, List.of()))
                    .isInstanceOf(InvariantViolation.class)
                    .hasMessageContaining("SequencerCompleteness");
        }
    }

    @Test
    void growthContinuesOnceTheStoppedFounderHasCaughtUp() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            test.addMembers(1, false);
            Member fifth = test.cluster.addNode(1);
            assertThat(test.addMember(fifth, false).exceptionNow()).hasMessageContaining("unreachable [node2]");

            test.simulation.startAllNodes();

            assertThat(test.addMember(fifth, false)).isCompleted();
        }
    }

    @Test
    void singleFounderGrowsOnlyWithAConfirmationThatLiftsNoLaterLimit() {
        try (var test = new ScriptedCluster(1)) {
            Member second = test.cluster.addNode(1);
            assertRefused(test, test.addMember(second, false), 1);

            assertThat(test.addMember(second, true)).isCompleted();
            test.addMembers(2, false);

            assertRefused(test, requestFurtherMember(test), 4);
        }
    }

    @Test
    void replacementsEndBeforeRemovedMembersAndARestoredMinorityCouldServe() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster.keepConfigurationFilesStale();
            List<NodeStorage> snapshots = snapshotVolumes(test.getNodes(0, 1));
            assertThat(replaceFirstMember(test)).isCompleted();

            assertRefused(test, replaceFirstMember(test), 3);

            assertRestoredFoundersWait(test, snapshots, List.of());
        }
    }

    @Test
    void changeReturnsToTheOldVotersIfTooFewOfThemLogIt() {
        try (var test = new ScriptedCluster(4)) {
            SimulatedNode follower = test.getFollowers().getFirst();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            CompletableFuture<Void> result = test.cluster.changeMembers(test.getSequencer(), members);
            test.runForMillis(1000);
            // The follower holds the latest membership, so the sequencer appends the joint one.
            Runnable endStall = ProcessFaults.stallDevice(follower.getLogDevice());
            test.simulation.startAllNodes();
            test.runForMillis(3000);

            assertThat(test.trace.getCounts()).contains("joint membership appended");
            assertThat(result).isNotDone();
            assertThat(test.getStatus().members())
                    .filteredOn(GroupStatus.MemberStatus::voting)
                    .hasSize(4);

            endStall.run();
            test.simulation.awaitCondition("the change is answered", result::isDone);
            assertThat(result).isCompleted();
            test.verifyRecovery();
        }
    }

    @Test
    void changeCompletesIfARequiredHolderHasASlowDisk() {
        try (var test = new ScriptedCluster(4)) {
            stallRepeatedly(test, test.getFollowers().getFirst(), Duration.ofMillis(700));

            test.addMembers(1, false);

            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestNamesARequiredHolderThatStopsBeforeTheVote(boolean isConfirmed) {
        try (var test = new ScriptedCluster(4)) {
            SimulatedNode stopped = test.getFollowers().getFirst();
            SimulatedNode requester = test.getFollowers().getLast();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            CompletableFuture<Void> result = test.cluster.changeMembers(requester, members);
            test.runForMillis(1000);
            stopped.kill();
            test.cluster.startNode(test.cluster.getNode(4));

            test.simulation.awaitCondition("the change is answered", result::isDone);
            assertThat(result.exceptionNow())
                    .hasMessageContainingAll(
                            "NOT in force", "[node" + stopped.getId() + "]", "--confirm-no-earlier-snapshots");

            if (isConfirmed) {
                assertThat(test.changeMembers(members, true)).isCompleted();
            } else {
                test.simulation.startAllNodes();
            }
            test.verifyRecovery();
        }
    }

    @Test
    void confirmationIsRefusedForAMemberThatDoesNotRun() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));

            assertThat(test.changeMembers(members, true).exceptionNow()).hasMessageContaining("start [node3]");
            assertThat(test.cluster.findConfiguredMembers()).hasSize(3);
        }
    }

    @Test
    void founderThatIsRestoredToBetweenTheConfirmationAndTheVoteWaits() {
        try (var test = new ScriptedCluster(1)) {
            test.cluster.keepConfigurationFilesStale();
            List<Member> members = List.of(test.cluster.findConfiguredMembers().getFirst(), test.cluster.addNode(1));
            test.simulation.startAllNodes();
            test.runForMillis(500);
            Runnable endStall =
                    ProcessFaults.stallDevice(test.cluster.getNode(1).getLogDevice());
            test.cluster.changeMembersWithoutLimit(test.getSequencer(), members);
            test.runForMillis(1000);
            List<NodeStorage> snapshots = snapshotVolumes(test.getNodes(0));
            endStall.run();

            assertRestoredFoundersWait(test, snapshots, List.of());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void votersResumeAfterRebootsWithoutAnAddedMemberThatHasNeverRun(int voterCount) {
        try (var test = new ScriptedCluster(voterCount)) {
            List<SimulatedNode> voters = test.cluster.getNodes();
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            test.cluster.changeMembers(test.getSequencer(), members);
            test.simulation.awaitCondition(
                    "the log lists the member",
                    () -> test.cluster.findConfiguredMembers().equals(members));

            voters.forEach(SimulatedNode::losePower);
            voters.forEach(test.cluster::startNode);

            assertNodesResume(test, voters);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersResumeAfterRebootsIfOneFileListsAMemberThatTheLogLacks(boolean isDiskEmpty) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> nodes = test.cluster.getNodes();
            List<Member> members = test.cluster.findConfiguredMembers();
            List<Member> listedMembers = new ArrayList<>(members);
            listedMembers.add(test.cluster.addNode(1));

            nodes.forEach(SimulatedNode::losePower);
            if (isDiskEmpty) {
                nodes.get(2).replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            }
            nodes.forEach(
                    node -> test.cluster.startNode(node, node.getId() == 2 ? listedMembers : members, StartMode.JOIN));

            assertNodesResume(test, nodes);
        }
    }

    @Test
    void soleMemberResumesAfterARebootIfItsFileListsAMemberThatTheLogLacks() {
        try (var test = new ScriptedCluster(2)) {
            assertThat(test.changeMembers(test.cluster.findConfiguredMembers().subList(0, 1), false))
                    .isCompleted();
            test.runForMillis(1000);
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            test.cluster.addNode(1);

            test.cluster.startNode(test.cluster.getNode(0));

            assertNodesResume(test, test.getNodes(0));
        }
    }

    private static void stallRepeatedly(ScriptedCluster test, SimulatedNode node, Duration stallDuration) {
        Runnable endStall = ProcessFaults.stallDevice(node.getLogDevice());
        test.scheduler.scheduleAfter(stallDuration.toNanos(), () -> {
            endStall.run();
            stallRepeatedly(test, node, stallDuration);
        });
    }

    private static CompletableFuture<Void> requestFurtherMember(ScriptedCluster test) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        members.add(new Member(members.size(), "further", "simulated", 1, "zone0", 1));
        return test.changeMembers(members, false);
    }

    private static CompletableFuture<Void> replaceFirstMember(ScriptedCluster test) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        members.removeFirst();
        members.add(test.cluster.addNode(1));
        test.simulation.startAllNodes();
        CompletableFuture<Void> result = test.changeMembers(members, false);
        test.runForMillis(1000);
        return result;
    }

    private static void assertRefused(ScriptedCluster test, CompletableFuture<Void> result, int memberCount) {
        assertThat(result).isCompletedExceptionally();
        assertThat(result.exceptionNow())
                .hasMessageContainingAll("nothing was changed", "--confirm-no-earlier-snapshots");
        assertThat(test.cluster.findConfiguredMembers()).hasSize(memberCount);
    }

    /** Stops all nodes after a commit, restores the first ones, and starts them with {@code outdatedNodes} before the rest. */
    private static void assertRestoredFoundersWait(
            ScriptedCluster test, List<NodeStorage> snapshots, List<SimulatedNode> outdatedNodes) {
        test.simulation.awaitCommits();
        test.cluster.getNodes().forEach(SimulatedNode::kill);
        test.runForMillis(500);
        for (int nodeId = 0; nodeId < snapshots.size(); nodeId++) {
            SimulatedNode node = test.cluster.getNode(nodeId);
            node.losePower();
            node.replaceStorage(snapshots.get(nodeId));
            test.cluster.startNode(node);
        }
        outdatedNodes.forEach(test.cluster::startNode);
        test.runForMillis(5000);
        assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);

        test.simulation.startAllNodes();
        test.verifyRecovery();
    }

    private static void assertNodesResume(ScriptedCluster test, List<SimulatedNode> nodes) {
        test.runForMillis(10_000);
        assertThat(nodes).extracting(node -> node.getStatus().waitingReason()).containsOnly("");
        test.verifyRecovery();
    }
}
