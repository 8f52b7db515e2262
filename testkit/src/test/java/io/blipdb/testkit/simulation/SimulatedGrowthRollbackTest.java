package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.ForwardingLog;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes that return to a time before the cluster grew. */
class SimulatedGrowthRollbackTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restoredFoundersWaitForTheMembersInTheirFiles(int founderCount) {
        try (var test = new ScriptedCluster(founderCount)) {
            List<SimulatedNode> founders = List.copyOf(test.cluster.getNodes());
            growAndRollBack(test, founders, provisionMembers(test, 3));

            assertFoundersWait(test, founders);
        }
    }

    @Test
    void founderThatMissedTheGrowthCompletesNoQuorumWithRestoredFounders() {
        try (var test = new ScriptedCluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            growAndRollBack(test, test.getNodes(0, 1), provisionMembers(test, 2));

            assertFoundersWait(test, test.getNodes(0, 1, 2));
        }
    }

    /** Nodes 0 to 2 see what three of four members see after a reboot if the listed fifth was never added. */
    @Test
    void threeOfFourFoundersWaitIfTwoWereRestoredToBeforeTheFifthMember() {
        try (var test = new ScriptedCluster(4)) {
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
        try (var test = new ScriptedCluster(3)) {
            test.cluster.getNode(2).kill();
            test.simulation.awaitCommits();
            List<NodeStorage> snapshots = snapshotVolumes(test.getNodes(0, 1));
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            List<Member> members = new ArrayList<>(foundingMembers.subList(1, 3));
            members.add(test.cluster.addNode(1));
            test.cluster.startNode(test.cluster.getNode(3));
            var result = test.cluster.changeMembers(test.cluster.getNode(1), members);
            test.simulation.awaitCondition("the change is in force", result::isDone);
            assertThat(result).isCompleted();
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

    @Test
    void restoredFoundersWaitIfOneFileListsTheLaterMembers() {
        try (var test = new ScriptedCluster(2)) {
            List<SimulatedNode> founders = test.getNodes(0, 1);
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            growAndRollBack(test, founders, provisionMembers(test, 3));
            test.cluster.startNode(founders.getFirst(), foundingMembers, StartMode.JOIN);

            assertFoundersWait(test, founders);
        }
    }

    @Test
    void founderThatWasPartitionedDuringTheGrowthCompletesNoQuorumWithRestoredFounders() {
        try (var test = new ScriptedCluster(3)) {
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
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(List.of(2, 2)), new Version3Recovery())) {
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
        try (var test = new ScriptedCluster(3)) {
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
        try (var test = new ScriptedCluster(founderCount)) {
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
    @ExpectedFailure(issue = "restored_founders_split_cluster", message = "SequencerCompleteness")
    void restoredFoundersWaitIfNoFileListsTheLaterMembers() {
        try (var test = new ScriptedCluster(2)) {
            List<SimulatedNode> founders = test.getNodes(0, 1);
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            growAndRollBack(test, founders, provisionMembers(test, 3));
            founders.forEach(founder -> test.cluster.startNode(founder, foundingMembers, StartMode.JOIN));

            assertFoundersWait(test, founders);
        }
    }

    @Test
    @ExpectedFailure(issue = "absent_new_member_blocks_reboot", message = "waiting for node3,")
    void votersResumeAfterRebootsWithoutAnAddedMemberThatHasNeverRun() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
            members.add(test.cluster.addNode(1));
            test.cluster.changeMembers(test.getSequencer(), members);
            test.simulation.awaitCondition(
                    "the log lists node3",
                    () -> test.cluster.findConfiguredMembers().equals(members));

            assertResumeAfterReboots(test, test.getNodes(0, 1, 2), _ -> members);
        }
    }

    @ParameterizedTest
    @FieldSource("io.blipdb.testkit.simulation.RandomSimulationTest#ABSENT_MEMBER_SEEDS")
    @ExpectedFailure(
            issue = "absent_new_member_blocks_reboot",
            message = "Progress: timed out waiting until every running member commits")
    void rebootedVotersResumeWithoutAnAbsentNewMember(long seed) {
        assertThat(RandomSimulation.runSeed(seed, Variant.PRODUCTION, _ -> {}).failure())
                .isNull();
    }

    @Test
    @ExpectedFailure(issue = "outdated_member_table_blocks_reboot", message = "waiting for node3,")
    void membersResumeAfterRebootsWithoutOneThatWasRemovedAtClusterVersion3() {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(4), new Version3Recovery())) {
            List<Member> foundingMembers = test.cluster.findConfiguredMembers();
            test.cluster.getNode(3).kill();
            test.simulation.awaitCommits();
            changeMembers(test, foundingMembers.subList(0, 3));

            assertResumeAfterReboots(test, test.getNodes(0, 1, 2), _ -> foundingMembers);
        }
    }

    /** The log is the same whether node3 was never added, or its removal by an earlier release was not inferred. */
    @Test
    @ExpectedFailure(issue = "outdated_member_table_blocks_reboot", message = "waiting for node3,")
    void membersResumeAfterRebootsIfOneFileListsAMemberThatTheLogLacks() {
        try (var test = new ScriptedCluster(3)) {
            List<Member> members = test.cluster.findConfiguredMembers();
            List<Member> listedMembers = new ArrayList<>(members);
            listedMembers.add(test.cluster.addNode(1));

            assertResumeAfterReboots(test, test.getNodes(0, 1, 2), nodeId -> nodeId == 2 ? listedMembers : members);
        }
    }

    private static void assertResumeAfterReboots(
            ScriptedCluster test, List<SimulatedNode> nodes, IntFunction<List<Member>> listedMembersByNodeId) {
        nodes.forEach(SimulatedNode::losePower);
        nodes.forEach(node -> test.cluster.startNode(node, listedMembersByNodeId.apply(node.getId()), StartMode.JOIN));
        test.runForMillis(10_000);

        assertThat(nodes).extracting(node -> node.getStatus().waitingReason()).containsOnly("");
        test.verifyRecovery();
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

    private static List<NodeStorage> snapshotVolumes(List<SimulatedNode> nodes) {
        return nodes.stream().map(node -> node.getStorage().snapshotVolume()).toList();
    }

    private static void assertFoundersWait(ScriptedCluster test, List<SimulatedNode> founders) {
        founders.forEach(test.cluster::startNode);
        assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
        assertThat(founders).noneMatch(SimulatedNode::isPrimary);

        test.simulation.startAllNodes();
        test.verifyRecovery();
    }

    private static List<Member> provisionMembers(ScriptedCluster test, int memberCount) {
        return Stream.generate(() -> test.cluster.addNode(1)).limit(memberCount).toList();
    }

    private static List<SimulatedNode> addMembers(ScriptedCluster test, List<Member> addedMembers) {
        List<Member> members = new ArrayList<>(test.cluster.findConfiguredMembers());
        members.addAll(addedMembers);
        List<SimulatedNode> addedNodes = addedMembers.stream()
                .map(member -> test.cluster.getNode(member.id()))
                .toList();
        addedNodes.forEach(test.cluster::startNode);
        changeMembers(test, members);
        long startNanos = test.scheduler.getNowNanos();
        test.simulation.awaitCondition(
                "every added member commits",
                () -> addedNodes.stream()
                        .allMatch(node -> test.simulation.getWorkload().hasCommittedSince(node, startNanos)));
        return addedNodes;
    }

    private static void changeMembers(ScriptedCluster test, List<Member> members) {
        var result = test.cluster.changeMembers(test.getSequencer(), members);
        test.simulation.awaitCondition("the change is in force", result::isDone);
        assertThat(result).isCompleted();
    }

    /** A starting member reads the membership entries of its log as release 0.2.0 wrote them. */
    private static final class Version3Recovery implements Variant {
        @Override
        public Log decorateLog(int nodeId, Log log) {
            return new ForwardingLog(log) {
                @Override
                public List<LogEntry> readBlocking(long fromSeqno, int maxBytes) {
                    return super.readBlocking(fromSeqno, maxBytes).stream()
                            .map(entry -> Payloads.isMembership(entry.payload()) ? convertEntry(entry) : entry)
                            .toList();
                }
            };
        }

        private static LogEntry convertEntry(LogEntry entry) {
            Membership membership = MembershipCodec.decode(entry.payload()).withClusterVersion(VersionRange.VERSION_3);
            return new LogEntry(entry.seqno(), entry.epoch(), MembershipCodec.encode(membership));
        }
    }
}
