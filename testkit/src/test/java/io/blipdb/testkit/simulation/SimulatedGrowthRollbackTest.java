package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes that return to a time before the cluster grew. */
class SimulatedGrowthRollbackTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restoredFoundersWaitForTheMembersInTheirFiles(int founderCount) {
        try (var test = new ScriptedCluster(founderCount)) {
            List<SimulatedNode> founders = List.copyOf(test.cluster.getNodes());
            growAndRollBack(test, founders, 3);

            assertFoundersWait(test, founders);
        }
    }

    @Test
    void founderThatMissedTheGrowthCompletesNoQuorumWithRestoredFounders() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            growAndRollBack(test, test.getNodes(0, 1), 2);

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rebootedFoundersResumeOnceTheListedMemberStartsOrTheirDisksAreConfirmed(boolean isMemberStarted) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> founders = test.getNodes(0, 1, 2);
            List<Member> listedMembers = new ArrayList<>(test.cluster.findConfiguredMembers());
            listedMembers.add(test.cluster.addNode(1));
            founders.forEach(SimulatedNode::losePower);
            founders.forEach(founder -> test.cluster.startNode(founder, listedMembers, StartMode.JOIN));
            test.runForMillis(5000);
            assertThat(founders.getFirst().getStatus().waitingReason()).contains("waiting for node3,", "confirm-disk");

            if (isMemberStarted) {
                test.cluster.startNode(test.cluster.getNode(3));
            } else {
                founders.forEach(founder -> founder.getProcess().getGroup().confirmDisk());
            }
            test.runForMillis(5000);
            assertThat(founders).allMatch(SimulatedNode::isPrimary);
        }
    }

    /** Simulations with one seed start alike. The invariants of a single one would not allow both histories. */
    @Test
    void founderThatHasServedStopsWhenALaterMemberReportsAConflictingCommit() {
        NodeStorage storage = createStorageOfLaterMember();
        try (var test = new ScriptedCluster(2)) {
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            test.simulation.startAllNodes();
            test.simulation.awaitCommits();
            SimulatedNode laterMember =
                    test.cluster.getNode(test.cluster.addNode(1).id());
            laterMember.replaceStorage(storage);
            test.cluster.startNode(laterMember);

            assertThatThrownBy(() -> test.runForMillis(5000))
                    .isInstanceOf(DivergenceException.class)
                    .hasMessageContaining("rolled back to before the cluster grew");
        }
    }

    private static NodeStorage createStorageOfLaterMember() {
        try (var test = new ScriptedCluster(2)) {
            addMembers(test, 3);
            SimulatedNode node = test.cluster.getNode(2);
            var flush = node.getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
            node.losePower();
            return node.getStorage().snapshotVolume();
        }
    }

    private static void growAndRollBack(ScriptedCluster test, List<SimulatedNode> restoredNodes, int addedCount) {
        List<NodeStorage> snapshots = restoredNodes.stream()
                .map(node -> node.getStorage().snapshotVolume())
                .toList();
        List<SimulatedNode> addedNodes = addMembers(test, addedCount);
        restoredNodes.forEach(SimulatedNode::losePower);
        addedNodes.forEach(SimulatedNode::kill);
        test.runForMillis(500);
        for (int index = 0; index < restoredNodes.size(); index++) {
            restoredNodes.get(index).replaceStorage(snapshots.get(index));
        }
    }

    private static void assertFoundersWait(ScriptedCluster test, List<SimulatedNode> founders) {
        founders.forEach(test.cluster::startNode);
        assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
        assertThat(founders).noneMatch(SimulatedNode::isPrimary);

        test.simulation.startAllNodes();
        test.verifyRecovery();
    }

    private static List<SimulatedNode> addMembers(ScriptedCluster test, int addedCount) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        List<SimulatedNode> addedNodes = new ArrayList<>();
        for (int index = 0; index < addedCount; index++) {
            members.add(test.cluster.addNode(1));
            addedNodes.add(test.cluster.getNode(members.getLast().id()));
        }
        addedNodes.forEach(test.cluster::startNode);
        var result = test.cluster.changeMembers(test.getSequencer(), members);
        test.simulation.awaitCondition("the change is in force", result::isDone);
        assertThat(result).isCompleted();
        test.simulation.awaitCommits();
        return addedNodes;
    }
}
