package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.View;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedPartitionTest {
    private static final int BEYOND_EVICTION_MILLIS = 12_000;

    @Test
    void longPartitionOfAZoneCostsOneViewOutAndOneBack() {
        try (var test = new ScriptedCluster(5)) {
            long viewId = test.getStatus().view().id();
            Runnable repair = test.network.partitionNodes(Set.of(3, 4));
            test.runForMillis(BEYOND_EVICTION_MILLIS);
            assertThat(test.getStatus().view()).isEqualTo(new View(viewId + 1, List.of(0, 1, 2)));
            assertThat(test.getNodes(3, 4)).noneMatch(SimulatedNode::isPrimary);
            assertThat(test.cluster.getNode(3).getStatus().waitingReason())
                    .startsWith("waiting for node0, node1, node2");
            repair.run();
            test.verifyRecovery();
            assertThat(test.getStatus().view()).isEqualTo(new View(viewId + 2, List.of(0, 1, 2, 3, 4)));
        }
    }

    @Test
    void longPauseOrHungStoreCostsOneViewOutAndOneBack() {
        try (var test = new ScriptedCluster(3)) {
            for (boolean pause : List.of(true, false)) {
                long viewId = test.getStatus().view().id();
                SimulatedNode target = test.getSequencer();
                Runnable repair =
                        pause ? ProcessFaults.pauseNode(target) : ProcessFaults.stallDevice(target.getStoreDevice());
                test.runForMillis(BEYOND_EVICTION_MILLIS);
                repair.run();
                test.simulation.awaitCommits();
                assertThat(target.getStatus().view()).isEqualTo(new View(viewId + 2, List.of(0, 1, 2)));
            }
            test.verifyRecovery();
        }
    }

    @Test
    void evenSplitLeavesNoPrimaryComponent() {
        try (var test = new ScriptedCluster(4)) {
            assertThat(findPrimaryNodesDuringPartition(test, Set.of(0, 1))).isEmpty();
        }
    }

    @Test
    void weightDoesNotBreakTheTieOfAnEvenSplit() {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(List.of(2, 1, 1, 1)), Variant.PRODUCTION)) {
            assertThat(findPrimaryNodesDuringPartition(test, Set.of(0, 1))).isEmpty();
            test.verifyRecovery();
        }
    }

    @Test
    void primaryComponentNeedsAMajorityOfBothMembersAndWeight() {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(List.of(3, 1, 1)), Variant.PRODUCTION)) {
            assertThat(findPrimaryNodesDuringPartition(test, Set.of(0))).isEmpty();
            assertThat(findPrimaryNodesDuringPartition(test, Set.of(2))).isEqualTo(test.getNodes(0, 1));
            test.verifyRecovery();
        }
    }

    @Test
    void evictedMembersAndOneCurrentMemberFormAQuorum() {
        try (var test = new ScriptedCluster(5)) {
            Runnable repair = test.network.partitionNodes(Set.of(0, 1));
            test.runForMillis(BEYOND_EVICTION_MILLIS);
            assertThat(test.getStatus().view().memberIds()).containsExactly(2, 3, 4);
            test.getNodes(3, 4).forEach(SimulatedNode::losePower);
            repair.run();
            test.verifyRecovery();
        }
    }

    @Test
    void oneAccuserEvictsNobody() {
        try (var test = new ScriptedCluster(
                ClusterProfile.createDefault(3).withDirectLinks(NetworkProfile.RELIABLE), Variant.PRODUCTION)) {
            GroupStatus before = test.getStatus();
            test.network.reduceToStar(test.getSequencer());
            test.runForMillis(BEYOND_EVICTION_MILLIS);
            test.verifyRecovery();
            assertThat(test.getStatus().view()).isEqualTo(before.view());
        }
    }

    private static List<SimulatedNode> findPrimaryNodesDuringPartition(ScriptedCluster test, Set<Integer> sideIds) {
        Runnable repair = test.network.partitionNodes(sideIds);
        test.runForMillis(BEYOND_EVICTION_MILLIS);
        List<SimulatedNode> primaryNodes = test.cluster.getNodes().stream()
                .filter(SimulatedNode::isPrimary)
                .toList();
        repair.run();
        test.simulation.awaitCommits();
        return primaryNodes;
    }
}
