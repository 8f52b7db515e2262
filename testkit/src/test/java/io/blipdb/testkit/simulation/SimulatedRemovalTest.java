package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Removed members, which the configuration files of the others still list. */
class SimulatedRemovalTest {
    @Test
    void soleMemberResumesAfterARebootWithoutTheRemovedOne() {
        try (var test = new ScriptedCluster(2)) {
            removeLastMember(test);
            test.cluster.getNode(0).losePower();
            test.cluster.startNode(test.cluster.getNode(0));
            test.verifyRecovery();
        }
    }

    @Test
    void movedClusterResumesWithoutTheRemovedMember() {
        try (var test = new ScriptedCluster(4)) {
            removeLastMember(test);
            List<SimulatedNode> nodes = test.getNodes(0, 1, 2);
            nodes.forEach(node -> node.replaceStorage(node.getStorage().copyFiles(test.scheduler.getRandom())));
            nodes.forEach(test.cluster::startNode);
            test.verifyRecovery();
        }
    }

    @Test
    void idOfARemovedMemberIsRefusedForAnotherName() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            removeLastMember(test);
            members.set(2, new Member(2, "other", "simulated", 2, "zone1", 1));

            assertThat(changeMembers(test, members).exceptionNow())
                    .hasMessageContaining("member id 2 was issued to node2");
        }
    }

    @Test
    void removedMemberCanBeAddedAgain() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = test.cluster.findConfiguredMembers();
            removeLastMember(test);
            test.simulation.startAllNodes();

            assertThat(changeMembers(test, members)).isCompleted();
            test.cluster.getNode(0).kill();
            test.verifyRecovery();
        }
    }

    @Test
    void fileDoesNotRenameAMemberOfTheLog() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> listed = new ArrayList<>(test.cluster.findConfiguredMembers());
            listed.set(2, new Member(2, "removed", "simulated", 2, "zone1", 1));
            test.cluster.getNodes().forEach(SimulatedNode::kill);
            test.cluster.startNode(test.cluster.getNode(0), listed, StartMode.JOIN);
            test.runForMillis(3000);

            assertThat(test.cluster.getNode(0).getStatus().waitingReason()).startsWith("waiting for node1, node2,");
        }
    }

    @Test
    void soleMemberServesUntilItsReplacementVotesAndCanUndoTheChange() {
        try (var test = new ScriptedCluster(1)) {
            List<Member> members = test.cluster.findConfiguredMembers();
            startReplacement(test, 0);
            assertThat(test.cluster.getNode(0).isPrimary()).isTrue();

            test.cluster.getNode(1).kill();
            assertThat(changeMembers(test, members)).isCompleted();
            test.verifyRecovery();
        }
    }

    @Test
    void memberThatRebootsDuringItsReplacementRegainsItsVote() {
        try (var test = new ScriptedCluster(3)) {
            startReplacement(test, 2);
            test.cluster.getNode(2).losePower();
            test.cluster.startNode(test.cluster.getNode(2));
            test.runForMillis(3000);

            test.getNodes(1, 3).forEach(SimulatedNode::kill);
            test.verifyRecovery();
        }
    }

    /** The newcomer answers, but its disk is stalled, so it never gets its vote. */
    static void startReplacement(ScriptedCluster test, int replacedId) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        Member added = test.cluster.addNode(1);
        members.remove(replacedId);
        members.add(added);
        test.simulation.startAllNodes();
        test.runForMillis(500);
        ProcessFaults.stallDevice(test.cluster.getNode(added.id()).getLogDevice());
        if (members.size() == 1) {
            test.cluster.changeMembersWithoutLimit(test.cluster.getNode(0), members);
        } else {
            test.cluster.changeMembers(test.cluster.getNode(0), members);
        }
        test.runForMillis(3000);
        assertThat(test.cluster.findConfiguredMembers()).isEqualTo(members);
    }

    private static void removeLastMember(ScriptedCluster test) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        Member removed = members.removeLast();
        assertThat(changeMembers(test, members)).isCompleted();
        test.cluster.getNode(removed.id()).kill();
        test.simulation.awaitCommits();
    }

    private static CompletableFuture<Void> changeMembers(ScriptedCluster test, List<Member> members) {
        CompletableFuture<Void> result = test.cluster.changeMembers(test.cluster.getNode(0), members);
        test.simulation.awaitCondition("the change is answered", result::isDone);
        return result;
    }
}
