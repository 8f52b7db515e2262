package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.ForwardingGroup;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Five members start with a release that supports cluster version 4. */
class SimulatedUpgradeTest {
    /** With {@code servesAtVersion4}, all members run transactions throughout, so that load crosses the version change. */
    private static final class Releases implements Variant {
        final Set<Integer> upgradedIds = new HashSet<>();
        final Set<Integer> drainedIds = new HashSet<>();
        final boolean servesAtVersion4;

        Releases(boolean servesAtVersion4) {
            this.servesAtVersion4 = servesAtVersion4;
        }

        @Override
        public VersionRange getVersions(int nodeId) {
            return upgradedIds.contains(nodeId) ? VersionRange.SUPPORTED : new VersionRange(1, VersionRange.VERSION_4);
        }

        /** Until it has drained, a member reports its traffic. */
        @Override
        public Group decorateGroup(Group group) {
            return new ForwardingGroup(servesAtVersion4 ? new ServingGroup(group) : group) {
                @Override
                public void send(int memberId, Channel channel, byte[] payload) {
                    super.send(memberId, channel, payload);
                    if (channel == Channel.RESOURCES && !drainedIds.contains(getLocalMemberId())) {
                        super.send(memberId, Channel.TRAFFIC, new byte[0]);
                    }
                }
            };
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void faultsAroundTheVersionChangeLoseNoCommit(long seed) {
        var releases = new Releases(seed % 4 != 0);
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(5), releases, seed)) {
            List<SimulatedNode> nodes = new ArrayList<>(test.cluster.getNodes());
            Collections.shuffle(nodes, test.scheduler.getRandom());
            List<SimulatedNode> majority = nodes.subList(0, 3);
            List<SimulatedNode> minority = nodes.subList(3, 5);
            majority.forEach(node -> upgradeNode(test, releases, node));
            Runnable repair = test.network.isolateNode(minority.getFirst());
            Runnable resume = minority.getLast().getProcess().pause();
            test.runForMillis(3000);
            repair.run();
            resume.run();
            test.simulation.awaitCondition("the blip is over", test.cluster::areAllPrimary);
            assertThat(nodes).allMatch(node -> node.getStatus().clusterVersion() == VersionRange.VERSION_4);

            minority.forEach(node -> node.getProcess().getGroup().leave());
            test.simulation.awaitCondition(
                    "the view is upgraded",
                    () -> majority.stream()
                            .anyMatch(
                                    node -> node.getStatus().view().memberIds().size() == 3));
            test.scheduler.runFor(Duration.ofNanos(test.scheduler.drawNanos(0.1, 20)));
            SimulatedNode victim = test.scheduler.drawElement(majority);
            victim.kill();
            test.runForMillis(500);
            test.cluster.startNode(victim);
            awaitCurrentVersion(test, majority);

            SimulatedNode returning = minority.getFirst();
            returning.kill();
            test.cluster.startNode(returning);
            test.runForMillis(2000);
            assertThat(returning.isPrimary()).isFalse();
            assertThat(minority).allMatch(node -> node.getStatus().clusterVersion() == VersionRange.VERSION_4);

            test.scheduler.drawElement(majority).losePower();
            for (SimulatedNode node : minority) {
                node.kill();
                releases.upgradedIds.add(node.getId());
            }
            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @Test
    void versionStartsOnceAllEarlierMembersHaveDrained() {
        var releases = new Releases(false);
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(5), releases)) {
            List<SimulatedNode> majority = test.getNodes(2, 3, 4);
            majority.forEach(node -> upgradeNode(test, releases, node));
            releases.drainedIds.add(0);
            test.runForMillis(5000);
            assertThat(test.getStatus().view().memberIds()).hasSize(5);

            releases.drainedIds.add(1);
            test.runForMillis(4000);

            assertThat(majority)
                    .allMatch(node -> node.getProcess().getTransactionManager().isPrimary());
        }
    }

    @Test
    void drainedMembersStayWhileTheUpgradedOnesAreNoQuorum() {
        var releases = new Releases(false);
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(5), releases)) {
            test.getNodes(3, 4).forEach(node -> upgradeNode(test, releases, node));
            releases.drainedIds.addAll(List.of(0, 1, 2));

            test.runForMillis(5000);

            assertThat(test.getStatus().view().memberIds()).hasSize(5);
            assertThat(test.getStatus().clusterVersion()).isEqualTo(VersionRange.VERSION_4);
        }
    }

    private static void upgradeNode(ScriptedCluster test, Releases releases, SimulatedNode node) {
        node.kill();
        releases.upgradedIds.add(node.getId());
        test.runForMillis(300);
        test.cluster.startNode(node);
        test.simulation.awaitCondition(node + " has caught up", node::isPrimary);
    }

    private static void awaitCurrentVersion(ScriptedCluster test, List<SimulatedNode> nodes) {
        test.simulation.awaitCondition(
                "the version of this release has started",
                () -> nodes.stream()
                        .allMatch(node ->
                                node.isPrimary() && node.getStatus().clusterVersion() == VersionRange.CURRENT_VERSION));
    }
}
