package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.group.Channel;
import io.blipdb.group.Member;
import io.blipdb.replication.resource.ClusterResources;
import io.blipdb.replication.resource.WriteLimits;
import io.blipdb.storage.DiskSpace;
import io.blipdb.testkit.simulation.cluster.ForwardingGroup;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The disk limit that each member derives from the status of its group while the voters differ from the members, and a full member's isolation. */
class SimulatedWriteLimitTest {
    private static final long HEAP_BYTES = 1L << 30;

    /** A volume that other files have filled. */
    private static final DiskSpace FULL_SPACE = new DiskSpace(1L << 30, 0, 0, 0, DiskSpace.State.FULL);

    @Test
    void memberThatIsBeingReplacedKnowsOfFullDisksAndItsOwnCounts() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedRemovalTest.startReplacement(test, 2);

            assertThat(computeLimits(test, Set.of(0, 1))).allMatch(SimulatedWriteLimitTest::isFull);
            assertThat(computeLimits(test, Set.of(0, 2))).allMatch(SimulatedWriteLimitTest::isFull);
            assertThat(computeLimits(test, Set.of(0, 3))).noneMatch(SimulatedWriteLimitTest::isFull);
        }
    }

    @Test
    void newcomerWithoutAVoteCompletesNoQuorumOfDisks() {
        try (var test = new ScriptedCluster(2)) {
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            test.simulation.startAllNodes();
            test.runForMillis(500);
            Runnable resumeDevice =
                    ProcessFaults.stallDevice(test.cluster.getNode(2).getLogDevice());
            test.cluster.changeMembers(test.cluster.getNode(0), members);
            test.runForMillis(3000);
            assertThat(computeLimits(test, Set.of(1))).allMatch(SimulatedWriteLimitTest::isFull);

            resumeDevice.run();
            test.simulation.awaitCondition("the newcomer is primary", test.cluster::areAllPrimary);
            assertThat(computeLimits(test, Set.of(1))).noneMatch(SimulatedWriteLimitTest::isFull);
        }
    }

    @Test
    void isolatedSequencerAcknowledgesNothingAndCatchesUpAfterItsReturn() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode isolated = test.getSequencer();
            List<SimulatedNode> others = test.getFollowers();
            isolated.getProcess().getGroup().setIsolated(true);
            test.runForMillis(1000);
            long isolatedSeqno = isolated.getStatus().committedSeqno();
            test.runForMillis(15_000);
            assertThat(isolated.isPrimary()).isFalse();
            assertThat(isolated.getStatus().committedSeqno()).isEqualTo(isolatedSeqno);
            assertThat(test.findMaxLatency(List.of(isolated))).isLessThan(Duration.ofSeconds(1));

            Runnable resumeDevice = ProcessFaults.stallDevice(others.getFirst().getLogDevice());
            test.runForMillis(500);
            long stalledSeqno = others.getLast().getStatus().committedSeqno();
            test.runForMillis(2000);
            assertThat(others.getLast().getStatus().committedSeqno()).isEqualTo(stalledSeqno);

            resumeDevice.run();
            isolated.getProcess().getGroup().setIsolated(false);
            test.simulation.awaitCondition("the member has returned", test.cluster::areAllPrimary);
            test.verifyRecovery();
        }
    }

    private static boolean isFull(WriteLimits limits) {
        return limits.disk().sizeBytes() == 0;
    }

    /** Exchanges one round of reports among all nodes, and returns the limits of those that serve clients. */
    private static List<WriteLimits> computeLimits(ScriptedCluster test, Set<Integer> fullNodeIds) {
        Map<Integer, ClusterResources> resourcesById = new HashMap<>();
        for (SimulatedNode node : test.cluster.getNodes()) {
            var group = new ForwardingGroup(node.getProcess().getGroup()) {
                @Override
                public void send(int memberId, Channel channel, byte[] payload) {
                    resourcesById.get(memberId).handleReport(node.getId(), payload);
                }
            };
            DiskSpace space = fullNodeIds.contains(node.getId()) ? FULL_SPACE : DiskSpace.UNLIMITED;
            resourcesById.put(
                    node.getId(), new ClusterResources(group, () -> space, HEAP_BYTES, Ticker.systemTicker()));
        }
        resourcesById.values().forEach(resources -> resources.onTick(false));
        List<WriteLimits> limits = test.cluster.getNodes().stream()
                .filter(SimulatedNode::isPrimary)
                .map(node -> resourcesById.get(node.getId()).getLimits())
                .toList();
        assertThat(limits).hasSizeGreaterThan(1);
        return limits;
    }
}
