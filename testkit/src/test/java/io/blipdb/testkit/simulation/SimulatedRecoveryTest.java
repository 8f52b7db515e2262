package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which members resume after an outage, and which have to wait because they cannot prove that no commit is missing. */
class SimulatedRecoveryTest {
    @Test
    void bareQuorumResumesAfterProcessCrashes() {
        try (var test = new ScriptedCluster(5)) {
            test.cluster.getNodes().forEach(SimulatedNode::kill);
            test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
            test.verifyRecovery();
        }
    }

    @Test
    void allFiveMembersAreNeededAfterReboots() {
        try (var test = new ScriptedCluster(5)) {
            rebootAllAndStartBareQuorum(test);
            test.cluster.startNode(test.cluster.getNode(1));
            test.runForMillis(3000);
            assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);
            test.cluster.startNode(test.cluster.getNode(0));
            test.verifyRecovery();
        }
    }

    @Test
    void bareQuorumResumesAfterRebootsOnceTheOperatorConfirmsItsDisks() {
        try (var test = new ScriptedCluster(5)) {
            rebootAllAndStartBareQuorum(test);
            test.getNodes(2, 3, 4).forEach(node -> node.getProcess().getGroup().confirmDisk());
            test.verifyRecovery();
        }
    }

    private static void rebootAllAndStartBareQuorum(ScriptedCluster test) {
        test.cluster.getNodes().forEach(SimulatedNode::losePower);
        test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
        test.runForMillis(3000);
        // A restart of the process must not pass for a confirmation.
        test.getNodes(2, 3, 4).forEach(SimulatedNode::kill);
        test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
        test.runForMillis(3000);
        assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);
        assertThat(test.cluster.getNode(4).getStatus().waitingReason())
                .startsWith("waiting for node0, node1")
                .contains("node2, node3, node4", "blipdb node confirm-disk");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void allMembersResumeAfterReboots(int nodeCount) {
        try (var test = new ScriptedCluster(nodeCount)) {
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @Test
    void rebootInAHealthyClusterIsAsFastAsARestartAndRestoresTheFullVote() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode node = test.getFollowers().getFirst();
            long restartNanos = measureRejoinNanos(test, node, SimulatedNode::kill);
            long rebootNanos = measureRejoinNanos(test, node, SimulatedNode::losePower);
            // The difference is at most the phase of one heartbeat.
            assertThat(rebootNanos).isLessThanOrEqualTo(restartNanos + 20_000_000);
            test.getSequencer().losePower();
            test.verifyRecovery();
        }
    }

    private static long measureRejoinNanos(ScriptedCluster test, SimulatedNode node, Consumer<SimulatedNode> stop) {
        stop.accept(node);
        test.runForMillis(500);
        long startNanos = test.scheduler.getNowNanos();
        test.cluster.startNode(node);
        test.simulation.awaitCondition("the node has rejoined", node::isPrimary);
        return test.scheduler.getNowNanos() - startNanos;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolledBackMemberCompletesNoQuorumWhileTheHoldersOfItsCommitsAreDown(boolean losesWitness) {
        try (var test = new ScriptedCluster(5)) {
            rollBackNodeTwo(test, losesWitness);
            assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);
            assertThat(test.cluster.getNode(2).getEvents().toString().contains("older than the witness"))
                    .isEqualTo(!losesWitness);
            test.cluster.startNode(test.cluster.getNode(0));
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7, 9})
    void rolledBackMinorityCompletesNoQuorumWhileTheLastHolderOfItsCommitsIsDown(int nodeCount) {
        try (var test = new ScriptedCluster(nodeCount)) {
            List<SimulatedNode> nodes = test.cluster.getNodes();
            int holderIndex = nodeCount / 2;
            nodes.subList(holderIndex + 1, nodeCount).forEach(SimulatedNode::kill);
            test.runForMillis(1000);
            List<NodeStorage> snapshots = nodes.subList(0, holderIndex).stream()
                    .map(node -> node.getStorage().snapshotVolume())
                    .toList();
            test.simulation.awaitCommits();
            nodes.forEach(SimulatedNode::kill);
            test.runForMillis(100);
            for (int index = 0; index < holderIndex; index++) {
                nodes.get(index).losePower();
                nodes.get(index).replaceStorage(snapshots.get(index));
            }
            nodes.stream().filter(node -> node.getId() != holderIndex).forEach(test.cluster::startNode);
            test.runForMillis(5000);
            assertThat(nodes).noneMatch(SimulatedNode::isPrimary);

            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    /** Commits on nodes 0, 1 and 2 only, stops all, rolls the volume of node 2 back, and starts nodes 2, 3 and 4. */
    static void rollBackNodeTwo(ScriptedCluster test, boolean losesWitness) {
        SimulatedNode targetNode = test.cluster.getNode(2);
        NodeStorage snapshot = targetNode.getStorage().snapshotVolume();
        test.getNodes(3, 4).forEach(SimulatedNode::kill);
        test.simulation.awaitCommits();
        test.cluster.getNodes().forEach(SimulatedNode::kill);
        if (losesWitness) {
            targetNode.losePower();
        }
        test.runForMillis(100);
        targetNode.replaceStorage(snapshot);
        test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
        test.runForMillis(5000);
    }

    @Test
    void emptyDisksAndAnOutdatedMemberElectNobodyInAGrownCluster() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster.keepConfigurationFilesStale();
            test.cluster.getNode(0).kill();
            addTwoMembers(test);
            test.cluster.getNodes().forEach(SimulatedNode::kill);
            test.getNodes(1, 2).forEach(node -> emptyDisk(test, node));
            test.getNodes(0, 1, 2).forEach(test.cluster::startNode);
            test.runForMillis(5000);
            assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);

            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @Test
    void founderWithAnEmptyDiskOnlyJoins() {
        try (var test = new ScriptedCluster(1)) {
            replaceFounderOfGrownCluster(test);
            assertThat(test.cluster.getNode(0).getStatus().waitingReason()).contains("no founding permit");

            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolledBackFounderHearsTheMembersThatItsFilesDoNotList(boolean isFileCopy) {
        try (var test = new ScriptedCluster(1)) {
            SimulatedNode founder = rollBackFounderOfGrownCluster(test, isFileCopy);
            // On real connections, the others start to dial after a second.
            Runnable repair = test.network.isolateNode(founder);
            test.cluster.startNode(founder);
            test.runForMillis(1500);
            assertThat(founder.isPrimary()).isFalse();

            repair.run();
            test.verifyRecovery();
        }
    }

    /** Grows one member to three, and gives the stopped founder its first file and disk but no witness. */
    private static SimulatedNode rollBackFounderOfGrownCluster(ScriptedCluster test, boolean isFileCopy) {
        SimulatedNode founder = test.cluster.getNode(0);
        NodeStorage storage = founder.getStorage();
        NodeStorage snapshot = isFileCopy ? storage.copyFiles(test.scheduler.getRandom()) : storage.snapshotVolume();
        test.cluster.keepConfigurationFilesStale();
        addTwoMembers(test);
        founder.losePower();
        test.runForMillis(500);
        founder.replaceStorage(snapshot);
        return founder;
    }

    /** Grows one member to three, stops all, and starts the founder with its first file and an empty disk. */
    static void replaceFounderOfGrownCluster(ScriptedCluster test) {
        test.cluster.keepConfigurationFilesStale();
        addTwoMembers(test);
        test.cluster.getNodes().forEach(SimulatedNode::kill);
        test.runForMillis(100);
        emptyDisk(test, test.cluster.getNode(0));
        test.cluster.startNode(test.cluster.getNode(0));
        test.runForMillis(5000);
    }

    /** Lifts the growth limit, which would otherwise prevent the states of these tests. */
    private static void addTwoMembers(ScriptedCluster test) {
        test.simulation.awaitCommits();
        test.addMembers(2, true);
        test.simulation.awaitCommits();
    }

    private static void emptyDisk(ScriptedCluster test, SimulatedNode node) {
        node.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
    }
}
