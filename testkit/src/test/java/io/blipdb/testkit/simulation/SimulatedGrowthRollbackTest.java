package io.blipdb.testkit.simulation;

import static io.blipdb.testkit.simulation.ScriptedCluster.snapshotVolumes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Volumes that return to a time before the cluster grew beyond the growth limit, because their logs are from an earlier
 * release or the operator's confirmation was false.
 */
class SimulatedGrowthRollbackTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restoredFoundersWaitForTheMembersInTheirFiles(int founderCount) {
        try (var test = createVersion4Cluster(founderCount)) {
            List<SimulatedNode> founders = List.copyOf(test.cluster.getNodes());
            growAndRollBack(test, founders, provisionMembers(test, 3));

            assertFoundersWait(test, founders);
        }
    }

    @Test
    void founderThatMissedTheGrowthCompletesNoQuorumWithRestoredFounders() {
        try (var test = createVersion4Cluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            growAndRollBack(test, test.getNodes(0, 1), provisionMembers(test, 2));

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    /** Nodes 0 to 2 see what three of four members see after a reboot if the listed fifth was never added. */
    @Test
    void threeOfFourFoundersWaitIfTwoWereRestoredToBeforeTheFifthMember() {
        try (var test = createVersion4Cluster(4)) {
            test.cluster.getNode(2).losePower();
            test.simulation.awaitCommits();
            growAndRollBack(test, test.getNodes(0, 1), provisionMembers(test, 1));
            test.cluster.getNode(3).kill();

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    /** Node 1 is the only restored member of the new configuration. */
    @Test
    void replacedFounderCompletesNoQuorumWithARestoredFounder() {
        try (var test = createVersion4Cluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            List<NodeStorage> snapshots = snapshotVolumes(test.getNodes(0, 1));
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            List<Member> members = new ArrayList<>(foundingMembers.subList(1, 3));
            members.add(test.cluster.addNode(1));
            test.cluster.startNode(test.cluster.getNode(3));
            changeMembers(test, members);
            test.getNodes(0, 1, 3).forEach(SimulatedNode::losePower);
            test.runForMillis(500);
            test.getNodes(0, 1).forEach(node -> node.replaceStorage(snapshots.get(node.getId())));
            test.getNodes(0, 1, 2)
                    .forEach(node -> test.cluster.startNode(
                            node, node.getId() == 0 ? foundingMembers : members, StartMode.JOIN));

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rebootedFoundersResumeOnceTheListedMemberStartsOrTheirDisksAreConfirmed(boolean isMemberStarted) {
        try (var test = createVersion4Cluster(3)) {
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

    @Test
    void restoredFoundersWaitIfOneFileListsTheLaterMembers() {
        try (var test = createVersion4Cluster(2)) {
            List<SimulatedNode> founders = test.getNodes(0, 1);
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            growAndRollBack(test, founders, provisionMembers(test, 3));
            test.cluster.startNode(founders.getFirst(), foundingMembers, StartMode.JOIN);

            assertFoundersWait(test, founders);
        }
    }

    @Test
    void founderThatWasPartitionedDuringTheGrowthCompletesNoQuorumWithRestoredFounders() {
        try (var test = createVersion4Cluster(3)) {
            List<Member> addedMembers = provisionMembers(test, 2);
            SimulatedNode founder = test.cluster.getNode(2);
            // The restart loads a file that lists addedMembers.
            founder.kill();
            test.cluster.startNode(founder);
            test.simulation.awaitCommits();
            Runnable healAction = test.network.isolateNode(founder);
            test.runForMillis(12_000);
            growAndRollBack(test, test.getNodes(0, 1), addedMembers);
            healAction.run();

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    @Test
    void restoredFoundersWaitIfTheirMembersChangedAtClusterVersion3() {
        try (var test = new ScriptedCluster(
                ClusterProfile.createDefault(List.of(2, 2)), new EarlierRelease(VersionRange.VERSION_3))) {
            changeMembers(
                    test,
                    test.cluster.findConfiguredMembers().stream()
                            .map(member -> new Member(
                                    member.id(), member.name(), member.host(), member.port(), member.zone(), 1))
                            .toList());
            growAndRollBack(test, test.getNodes(0, 1), provisionMembers(test, 3));

            assertFoundersWait(test, test.getNodes(0, 1));
        }
    }

    @Test
    void founderThatHasServedStopsWhenALaterMemberReportsAConflictingCommit() {
        NodeStorage storage = createStorageOfLaterMember(2, test -> addMembers(test, provisionMembers(test, 3)));
        try (var test = new ScriptedCluster(2)) {
            rebootAllNodes(test);
            startLaterMember(test, storage);

            assertThatThrownBy(() -> test.runForMillis(5000))
                    .isInstanceOf(DivergenceException.class)
                    .hasMessageContaining("rolled back to before the cluster grew");
        }
    }

    @Test
    void founderThatHasReusedTheEpochOfALaterMemberStops() {
        NodeStorage storage = createStorageOfLaterMember(2, test -> {
            rebootAllNodes(test);
            addMembers(test, provisionMembers(test, 3));
        });
        try (var test = new ScriptedCluster(2)) {
            rebootAllNodes(test);
            test.runForMillis(5000);
            startLaterMember(test, storage);

            assertThat(catchThrowable(() -> test.runForMillis(5000)))
                    .as("a founder stops")
                    .isInstanceOf(DivergenceException.class);
        }
    }

    @Test
    void removedMemberDoesNotStopAClusterThatWasRestoredToBeforeItsAddition() {
        NodeStorage storage = createStorageOfLaterMember(3, test -> {
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            addMembers(test, provisionMembers(test, 1));
            changeMembers(test, foundingMembers);
        });
        try (var test = new ScriptedCluster(3)) {
            rebootAllNodes(test);
            startLaterMember(test, storage);

            assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
            assertThat(test.getNodes(0, 1, 2)).allMatch(SimulatedNode::isPrimary);
        }
    }

    @Test
    void sequencerThatWasPartitionedDuringTheGrowthDoesNotContinueWithRestoredFounders() {
        try (var test = createVersion4Cluster(3)) {
            SimulatedNode sequencer = test.getSequencer();
            List<SimulatedNode> followers = test.getFollowers();
            test.simulation.getWorkload().stop();
            test.runForMillis(1000);
            List<NodeStorage> snapshots = snapshotVolumes(followers);
            // Packets that arrived late would end the epoch.
            Runnable healAction = test.cluster
                    .getContext()
                    .network()
                    .impairLinks(
                            (senderId, receiverId) -> senderId == sequencer.getId() || receiverId == sequencer.getId(),
                            link -> link.dropPackets(100));
            test.runForMillis(12_000);
            test.startLoad();
            growAndRollBack(test, followers, snapshots, provisionMembers(test, 2));
            healAction.run();

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    @Test
    void founderStopsIfALaterMemberHasALongerLogAfterTheSameNumberOfElections() {
        NodeStorage storage = createStorageOfLaterMember(2, test -> {
            rebootAllNodes(test);
            addMembers(test, provisionMembers(test, 3));
            test.runForMillis(10_000);
        });
        try (var test = new ScriptedCluster(2)) {
            // Two real starts draw different random numbers.
            test.runForMillis(100);
            rebootAllNodes(test);
            startLaterMember(test, storage);

            assertThatThrownBy(() -> test.runForMillis(2000))
                    .isInstanceOf(DivergenceException.class)
                    .hasMessageContaining("rolled back to before the cluster grew");
        }
    }

    @Test
    void fourthVoterDoesNotStopThreeMembersThatWereRestoredToBeforeItsAddition() {
        NodeStorage storage = createStorageOfLaterMember(3, test -> addMembers(test, provisionMembers(test, 1)));
        try (var test = new ScriptedCluster(3)) {
            rebootAllNodes(test);
            startLaterMember(test, storage);
            test.runForMillis(5000);

            assertThat(test.getNodes(0, 1, 2))
                    .allMatch(SimulatedNode::isPrimary)
                    .allMatch(node -> node.getEvents().toString().contains("in a history that this cluster abandoned"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removedMemberWithABetterLogDoesNotStopARestoredCluster(boolean isFounderRestarted) {
        NodeStorage storage = createStorageOfLaterMember(3, test -> {
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            rebootAllNodes(test);
            rebootAllNodes(test);
            addMembers(test, provisionMembers(test, 1));
            test.runForMillis(10_000);
            changeMembers(test, foundingMembers);
        });
        try (var test = new ScriptedCluster(3)) {
            rebootAllNodes(test);
            test.runForMillis(5000);
            startLaterMember(test, storage);
            if (isFounderRestarted) {
                test.cluster.getNode(0).kill();
                test.cluster.startNode(test.cluster.getNode(0));
            }

            assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
            assertThat(test.getNodes(0, 1, 2)).allMatch(SimulatedNode::isPrimary);
        }
    }

    @Test
    void threeFoundersStopForALaterMemberOfFive() {
        NodeStorage storage = createStorageOfLaterMember(3, test -> addMembers(test, provisionMembers(test, 2)));
        try (var test = new ScriptedCluster(3)) {
            rebootAllNodes(test);
            startLaterMember(test, storage);

            assertThatThrownBy(() -> test.runForMillis(5000)).isInstanceOf(DivergenceException.class);
        }
    }

    /** The founders see what the members of a cluster that never grew see after a reboot with one replaced disk. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void replacedDiskCompletesNoQuorumOfFoundersWhoseFilesLackTheLaterMembers(int founderCount, boolean isFileCopy) {
        try (var test = createVersion4Cluster(founderCount)) {
            List<SimulatedNode> founders = List.copyOf(test.cluster.getNodes());
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            int quorumSize = founderCount / 2 + 1;
            founders.subList(quorumSize, founderCount).forEach(SimulatedNode::losePower);
            test.simulation.awaitCommits();
            growAndRollBack(test, founders.subList(0, quorumSize), provisionMembers(test, 2));
            SimulatedNode replacedNode = founders.getFirst();
            RandomGenerator random = test.scheduler.getRandom();
            replacedNode.replaceStorage(
                    isFileCopy ? replacedNode.getStorage().copyFiles(random) : NodeStorage.createEmpty(random));
            founders.forEach(founder -> test.cluster.startNode(founder, foundingMembers, StartMode.JOIN));

            assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
            assertThat(founders).noneMatch(SimulatedNode::isPrimary);
        }
    }

    @Test
    void onlyRemovalsAndWeightsChangeUntilTheUpgradeIsComplete() {
        try (var test = createVersion4Cluster(3)) {
            List<Member> members = test.cluster.findConfiguredMembers();

            assertThat(test.addMember(test.cluster.addNode(1), true).exceptionNow())
                    .hasMessageContaining("finish the upgrade first");
            assertThat(test.cluster.findConfiguredMembers()).isEqualTo(members);

            assertThat(test.changeMembers(members.subList(0, 2), true)).isCompleted();
            verifyRecoveryAfterUpgrade(test);
        }
    }

    /** Such a log cannot tell the removed member from a later one. */
    @Test
    void rebootedMembersOfClusterVersion3ResumeOnceTheirFilesLackARemovedMember() {
        try (var test =
                new ScriptedCluster(ClusterProfile.createDefault(4), new EarlierRelease(VersionRange.VERSION_3))) {
            List<SimulatedNode> nodes = test.getNodes(0, 1, 2);
            List<Member> members = test.cluster.findConfiguredMembers().subList(0, 3);
            test.cluster.getNode(3).kill();
            test.simulation.awaitCommits();
            changeMembers(test, members);
            nodes.forEach(SimulatedNode::losePower);
            nodes.forEach(test.cluster::startNode);
            test.runForMillis(5000);
            assertThat(nodes.getFirst().getStatus().waitingReason()).contains("if node3 was removed, delete its table");

            nodes.forEach(SimulatedNode::kill);
            nodes.forEach(node -> test.cluster.startNode(node, members, StartMode.JOIN));

            verifyRecoveryAfterUpgrade(test);
        }
    }

    private static ScriptedCluster createVersion4Cluster(int nodeCount) {
        return new ScriptedCluster(ClusterProfile.createDefault(nodeCount), new EarlierRelease(VersionRange.VERSION_4));
    }

    /** Simulations with one seed start alike. The invariants of a single one would not allow both histories. */
    private static NodeStorage createStorageOfLaterMember(int founderCount, Consumer<ScriptedCluster> growthAction) {
        try (var test = new ScriptedCluster(founderCount)) {
            growthAction.accept(test);
            SimulatedNode node = test.cluster.getNode(founderCount);
            var flush = node.getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
            node.losePower();
            return node.getStorage().snapshotVolume();
        }
    }

    private static void rebootAllNodes(ScriptedCluster test) {
        test.cluster.getNodes().forEach(SimulatedNode::losePower);
        test.simulation.startAllNodes();
        test.simulation.awaitCommits();
    }

    private static void startLaterMember(ScriptedCluster test, NodeStorage storage) {
        SimulatedNode laterMember = test.cluster.getNode(test.cluster.addNode(1).id());
        laterMember.replaceStorage(storage);
        test.cluster.startNode(laterMember);
    }

    private static void growAndRollBack(
            ScriptedCluster test, List<SimulatedNode> restoredNodes, List<Member> addedMembers) {
        growAndRollBack(test, restoredNodes, snapshotVolumes(restoredNodes), addedMembers);
    }

    private static void growAndRollBack(
            ScriptedCluster test,
            List<SimulatedNode> restoredNodes,
            List<NodeStorage> snapshots,
            List<Member> addedMembers) {
        List<SimulatedNode> addedNodes = addMembers(test, addedMembers);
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
        verifyRecoveryAfterUpgrade(test);
    }

    private static void verifyRecoveryAfterUpgrade(ScriptedCluster test) {
        ((EarlierRelease) test.cluster.getContext().variant()).upgradeAllMembers();
        test.verifyRecovery();
    }

    private static List<Member> provisionMembers(ScriptedCluster test, int memberCount) {
        return Stream.generate(() -> test.cluster.addNode(1)).limit(memberCount).toList();
    }

    private static List<SimulatedNode> addMembers(ScriptedCluster test, List<Member> addedMembers) {
        List<SimulatedNode> addedNodes = addedMembers.stream()
                .map(member -> test.cluster.getNode(member.id()))
                .toList();
        addedNodes.forEach(test.cluster::startNode);
        for (Member member : addedMembers) {
            changeMembers(
                    test,
                    Stream.concat(test.cluster.findConfiguredMembers().stream(), Stream.of(member))
                            .toList());
        }
        long startNanos = test.scheduler.getNowNanos();
        test.simulation.awaitCondition(
                "every added member commits",
                () -> addedNodes.stream()
                        .allMatch(node -> test.simulation.getWorkload().hasCommittedSince(node, startNanos)));
        return addedNodes;
    }

    private static void changeMembers(ScriptedCluster test, List<Member> members) {
        if (test.cluster.getContext().variant() instanceof EarlierRelease release) {
            release.requestMembers(members);
            test.runForMillis(2000);
            assertThat(test.getStatus().listAllMembers())
                    .allMatch(GroupStatus.MemberStatus::voting)
                    .extracting(GroupStatus.MemberStatus::member)
                    .isEqualTo(members);
        } else {
            assertThat(test.changeMembers(members, true)).isCompleted();
        }
    }
}
