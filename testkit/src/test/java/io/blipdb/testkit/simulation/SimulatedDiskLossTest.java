package io.blipdb.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.workload.Operation;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedDiskLossTest {
    enum Replacement {
        EMPTY_DISK,
        RESTORED_COPY
    }

    @ParameterizedTest
    @EnumSource
    void clusterWaitsForAMemberThatHoldsTheCommitsAndSaysWhy(Replacement replacement) {
        try (var test = new ScriptedCluster(5)) {
            loseCommitsOfNodeTwo(test, replacement);
            assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);
            assertThat(test.cluster.getNode(3).getStatus().waitingReason())
                    .startsWith("waiting for node0, node1")
                    .endsWith("has no vote: node2");
            test.cluster.startNode(test.cluster.getNode(0));
            test.verifyRecovery();
        }
    }

    /** Commits on nodes 0, 1 and 2 only, stops all, replaces the disk of node 2, and starts nodes 2, 3 and 4. */
    static void loseCommitsOfNodeTwo(ScriptedCluster test, Replacement replacement) {
        SimulatedNode targetNode = test.cluster.getNode(2);
        RandomGenerator random = test.scheduler.getRandom();
        NodeStorage storage = replacement == Replacement.EMPTY_DISK
                ? NodeStorage.createEmpty(random)
                : targetNode.getStorage().copyFiles(random);
        test.getNodes(3, 4).forEach(SimulatedNode::kill);
        test.simulation.awaitCommits();
        test.cluster.getNodes().forEach(SimulatedNode::kill);
        test.runForMillis(100);
        targetNode.replaceStorage(storage);
        test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
        test.runForMillis(5000);
    }

    @Test
    void peersExposeAVolumeThatWasRolledBackInPlace() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode targetNode = test.getFollowers().getFirst();
            NodeStorage snapshot = targetNode.getStorage().snapshotVolume();
            test.runForMillis(500);
            targetNode.losePower();
            targetNode.replaceStorage(snapshot);
            test.cluster.startNode(targetNode);
            test.verifyRecovery();
            assertThat(targetNode.getEvents())
                    .anyMatch(event -> event.message().startsWith("the disk was rolled back"));
        }
    }

    @Test
    void bestPresentLogWinsAfterAColdStartWithAnUndetectedRollback() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode targetNode = test.cluster.getNode(1);
            NodeStorage snapshot = targetNode.getStorage().snapshotVolume();
            test.cluster.getNode(2).losePower();
            test.simulation.awaitCommits();
            test.getNodes(0, 1).forEach(SimulatedNode::losePower);
            targetNode.replaceStorage(snapshot);
            test.runForMillis(100);
            test.getNodes(1, 2).forEach(test.cluster::startNode);
            test.runForMillis(500);
            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @Test
    void entriesOfAFailedSyncSurviveARestartAndThenAPowerLoss() {
        try (var test = new ScriptedCluster(1)) {
            SimulatedNode node = test.cluster.getNode(0);
            // A commit is a write, a sync and the write of a marker, so each of them fails several times.
            for (int operationCount = 0; operationCount < 12; operationCount++) {
                node.getStorage().disk().failAfter(operationCount);
                test.simulation.awaitCondition("the node has stopped", () -> !node.isRunning());
                test.cluster.startNode(node);
                test.simulation.awaitCommits();
                node.losePower();
                test.cluster.startNode(node);
                test.simulation.awaitCommits();
            }
            test.verifyRecovery();
        }
    }

    @Test
    void storeThatIsAheadOfADivergentLogReplacesThatLog() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode targetNode = test.getSequencer();
            // An entry in flight at the isolation would later have to be read from the stalled device.
            test.simulation.getWorkload().stop();
            Operation delayedCommit = new Operation(Operation.Kind.INSERT, 0, 0, MILLISECONDS.toNanos(100));
            for (int index = 0; index < 2000; index++) {
                test.simulation.getWorkload().submitTransaction(targetNode, delayedCommit);
            }
            test.runForMillis(50);
            Runnable endIsolation = test.network.isolateNode(targetNode);
            test.startLoad();
            test.runForMillis(500);
            test.simulation.awaitCondition(
                    "a restart needs no replay from the log, whose device will be stalled",
                    () -> targetNode.getStorage().store().getDurableSeqno()
                            == targetNode.getStatus().appliedSeqno());
            targetNode.kill();
            test.cluster.startNode(targetNode);
            test.runForMillis(100);

            // The truncation of the 2000 entries never reaches the disk, while the store moves on in the new epoch.
            Runnable endStall = ProcessFaults.stallDevice(targetNode.getLogDevice());
            endIsolation.run();
            test.runForMillis(3000);
            targetNode.losePower();
            endStall.run();
            test.cluster.startNode(targetNode);
            test.verifyRecovery();
            assertThat(test.trace.getCounts()).contains("log reset to the store's position");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dataDirectoryOfAnotherClusterIsIgnoredWithAWarning(boolean hasUnappliedEntries) {
        try (var test = new ScriptedCluster(3);
                var other = new ScriptedCluster(4)) {
            SimulatedNode foreignNode = test.cluster.getNode(0);
            if (!hasUnappliedEntries) {
                other.simulation.verifyHistory();
                var flush = other.cluster.getNode(0).getProcess().flushStore();
                other.simulation.awaitCondition("the store is flushed", flush::isDone);
            }
            foreignNode.replaceStorageByForeignVolume(other.cluster.getNode(0));
            test.cluster.startNode(foreignNode);
            test.runForMillis(3000);
            assertThat(foreignNode.isPrimary()).isFalse();
            assertThat(foreignNode.getEvents())
                    .anyMatch(event -> event.message().contains("belongs to cluster"));
            foreignNode.kill();
            test.verifyRecovery();
        }
    }

    @Test
    void dataDirectoryOfAnotherMemberStopsTheNode() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster
                    .getNode(0)
                    .replaceStorage(test.cluster.getNode(1).getStorage().snapshotVolume());
            test.simulation.startAllNodes();
            assertThatThrownBy(() -> test.runForMillis(100)).hasMessageContaining("belongs to member id 1");
        }
    }

    @Test
    void forcedRecoveryKeepsTheSurvivorsDataUnderANewClusterId() {
        try (var test = new ScriptedCluster(5)) {
            long clusterId = test.getStatus().clusterId();
            List<Member> newMembers = test.cluster.findConfiguredMembers().subList(0, 3);
            test.simulation.verifyHistory();
            test.cluster.getNodes().forEach(SimulatedNode::kill);
            test.getNodes(1, 2)
                    .forEach(node -> node.replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom())));
            test.getNodes(0, 1, 2)
                    .forEach(node -> test.cluster.startNode(
                            node, newMembers, node.getId() == 0 ? StartMode.FORCE_NEW_CLUSTER : StartMode.JOIN));
            test.startLoad();
            test.simulation.awaitCondition("the new cluster has formed", test.cluster.getNode(2)::isPrimary);
            test.verifyRecovery();
            assertThat(test.getStatus().clusterId()).isNotEqualTo(clusterId);
            assertThat(test.getStatus().view().memberIds()).containsExactly(0, 1, 2);
        }
    }
}
