package io.blipdb.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.state.Witness;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.InvariantViolation;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks that the witness cannot expose, and what becomes of a commit that they have lost. */
class SimulatedRollbackTest {
    private static final int SEGMENT_BYTES = 8 << 10;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void witnessDoesNotConfirmAVolumeThatHasRunOnAnotherMachine(boolean isSnapshotFromOtherMachine) {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode node = test.cluster.getNode(2);
            node.kill();
            Witness firstWitness = node.getWitness();
            NodeStorage snapshot = node.getStorage().snapshotVolume();
            node.losePower();
            test.cluster.startNode(node);
            test.simulation.awaitCommits();
            if (isSnapshotFromOtherMachine) {
                snapshot = node.getStorage().snapshotVolume();
            }
            commitOnFirstThreeAndStopAll(test);

            node.replaceStorage(snapshot);
            node.replaceWitness(firstWitness);
            assertLastThreeWait(test);
            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1", "5, 2", "7, 3"})
    void allMembersResumeAfterRebootsWithAMinorityOfRolledBackVolumes(int nodeCount, int rolledBackCount) {
        try (var test = new ScriptedCluster(nodeCount)) {
            List<SimulatedNode> rolledBackNodes = test.cluster.getNodes().subList(0, rolledBackCount);
            List<NodeStorage> snapshots = rolledBackNodes.stream()
                    .map(node -> node.getStorage().snapshotVolume())
                    .toList();
            // The views record a generation that one more start of a snapshot is unlikely to exceed.
            for (int index = 0; index < 5; index++) {
                rolledBackNodes.forEach(SimulatedNode::losePower);
                test.simulation.startAllNodes();
                test.simulation.awaitCommits();
            }
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            for (int index = 0; index < rolledBackCount; index++) {
                rolledBackNodes.get(index).replaceStorage(snapshots.get(index));
            }

            test.simulation.startAllNodes();
            assertThatCode(test::verifyRecovery).doesNotThrowAnyException();
            assertThat(rolledBackNodes)
                    .allMatch(node -> node.getEvents().toString().contains("the disk was rolled back"));
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1, true", "3, 1, false", "5, 1, true", "5, 1, false", "5, 2, false", "7, 2, true", "7, 2, false"})
    void allMembersResumeAfterRebootsWithReplacedDisks(int nodeCount, int replacedCount, boolean isFileCopy) {
        try (var test = new ScriptedCluster(nodeCount)) {
            RandomGenerator random = test.scheduler.getRandom();
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            for (SimulatedNode node : test.cluster.getNodes().subList(0, replacedCount)) {
                node.replaceStorage(isFileCopy ? node.getStorage().copyFiles(random) : NodeStorage.createEmpty(random));
            }

            test.simulation.startAllNodes();
            assertThatCode(test::verifyRecovery).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allMembersResumeAfterRebootsIfAVolumeNeedsAFullCopy(boolean isEmpty) {
        try (var test = new ScriptedCluster(createProfile(5, 0), Variant.PRODUCTION)) {
            SimulatedNode node = test.cluster.getNode(0);
            NodeStorage snapshot = isEmpty
                    ? NodeStorage.createEmpty(test.scheduler.getRandom())
                    : node.getStorage().snapshotVolume();
            test.runForMillis(8000);
            // The logs discard only what the stores hold durably.
            test.cluster.getNodes().forEach(member -> member.getProcess().flushStore());
            test.runForMillis(1000);
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            node.replaceStorage(snapshot);

            test.simulation.startAllNodes();
            test.verifyRecovery();
            assertThat(node.getEvents().toString()).contains("full copy");
        }
    }

    @Test
    void emptyDiskAndRolledBackVolumeCompleteNoQuorumWhileTheLastHolderIsDown() {
        try (var test = new ScriptedCluster(5)) {
            NodeStorage snapshot = test.cluster.getNode(2).getStorage().snapshotVolume();
            commitOnFirstThreeAndStopAll(test);
            test.cluster.getNodes().forEach(SimulatedNode::losePower);
            test.cluster.getNode(1).replaceStorage(NodeStorage.createEmpty(test.scheduler.getRandom()));
            test.cluster.getNode(2).replaceStorage(snapshot);

            test.cluster.startNode(test.cluster.getNode(1));
            assertLastThreeWait(test);
            test.simulation.startAllNodes();
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void twoRolledBackHoldersTakeTheirCommitsFromTheMovedDirectoryOfTheThird(long seed) {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(5), Variant.PRODUCTION, seed)) {
            // Packets that arrived late would expose the rollbacks.
            Runnable endPartition = test.cluster
                    .getContext()
                    .network()
                    .impairLinks(
                            (senderId, receiverId) -> (senderId < 3) != (receiverId < 3),
                            link -> link.dropPackets(100));
            test.runForMillis(1000);
            NodeStorage firstSnapshot = test.cluster.getNode(0).getStorage().snapshotVolume();
            NodeStorage secondSnapshot = test.cluster.getNode(1).getStorage().snapshotVolume();
            test.runForMillis(1000);
            test.getNodes(0, 1, 2).forEach(SimulatedNode::losePower);
            test.runForMillis(100);
            test.cluster.getNode(0).replaceStorage(firstSnapshot);
            test.cluster.getNode(1).replaceStorage(secondSnapshot);
            SimulatedNode holder = test.cluster.getNode(2);
            holder.replaceStorage(holder.getStorage().copyFiles(test.scheduler.getRandom()));

            test.getNodes(0, 1).forEach(test.cluster::startNode);
            test.runForMillis(1000);
            endPartition.run();
            test.runForMillis(12_000);
            assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);

            test.cluster.startNode(holder);
            test.verifyRecovery();
        }
    }

    @Test
    void movedDirectoryWithoutWeightLetsNoTwoRolledBackVolumesCompleteAQuorum() {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(List.of(1, 1, 1, 1, 0)), Variant.PRODUCTION)) {
            test.getNodes(3, 4).forEach(SimulatedNode::kill);
            test.simulation.awaitCommits();
            NodeStorage firstSnapshot = test.cluster.getNode(1).getStorage().snapshotVolume();
            NodeStorage secondSnapshot = test.cluster.getNode(2).getStorage().snapshotVolume();
            test.runForMillis(1000);
            test.getNodes(0, 1, 2).forEach(SimulatedNode::losePower);
            test.runForMillis(100);
            test.cluster.getNode(1).replaceStorage(firstSnapshot);
            test.cluster.getNode(2).replaceStorage(secondSnapshot);
            SimulatedNode movedNode = test.cluster.getNode(4);
            movedNode.replaceStorage(movedNode.getStorage().copyFiles(test.scheduler.getRandom()));

            test.cluster.startNode(test.cluster.getNode(1));
            assertLastThreeWait(test);
        }
    }

    /** This is outside the assumptions: the member cannot tell the restore from a pause. */
    @Test
    void machineThatIsRolledBackWithItsMemoryLosesCommitsWhileTheOtherHoldersAreDown() {
        try (var test = new ScriptedCluster(5)) {
            rollBackNodeTwoWithItsMemory(test);

            test.getNodes(2, 3, 4).forEach(test.cluster::startNode);

            assertThatThrownBy(() -> test.runForMillis(5000))
                    .isInstanceOf(InvariantViolation.class)
                    .hasMessageContaining("SequencerCompleteness");
        }
    }

    @Test
    void machineThatIsRolledBackWithItsMemoryLosesNothingWhileAnotherHolderRuns() {
        try (var test = new ScriptedCluster(5)) {
            rollBackNodeTwoWithItsMemory(test);

            test.getNodes(1, 2, 3, 4).forEach(test.cluster::startNode);

            test.verifyRecovery();
        }
    }

    private static void rollBackNodeTwoWithItsMemory(ScriptedCluster test) {
        SimulatedNode node = test.cluster.getNode(2);
        NodeStorage snapshot = node.getStorage().snapshotVolume();
        Witness.State memory = requireNonNull(node.getWitness().readState());
        commitOnFirstThreeAndStopAll(test);
        node.replaceStorage(snapshot);
        node.getWitness().writeState(memory);
    }

    private static void commitOnFirstThreeAndStopAll(ScriptedCluster test) {
        test.getNodes(3, 4).forEach(SimulatedNode::kill);
        test.simulation.awaitCommits();
        test.cluster.getNodes().forEach(SimulatedNode::kill);
        test.runForMillis(100);
    }

    private static void assertLastThreeWait(ScriptedCluster test) {
        test.getNodes(2, 3, 4).forEach(test.cluster::startNode);
        assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
        assertThat(test.cluster.getNodes()).noneMatch(SimulatedNode::isPrimary);
    }

    @Test
    void holderOfALostCommitStopsInsteadOfTakingAFullCopy() {
        assertHolderStops(createProfile(3, 0), test -> {
            test.runForMillis(1000);
            test.simulation.verifyHistory();
            var flush = test.cluster.getNode(0).getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
        });
    }

    @Test
    void rebootedHolderOfALostCommitThatIsOnlyInItsLogStops() {
        assertHolderStops(createProfile(3, Long.MAX_VALUE), SimulatedRollbackTest::commitWithStalledStore);
    }

    @Test
    void rebootedHolderSavesTheEntriesThatItDoesNotKnowToBeCommitted() throws IOException {
        ClusterProfile profile = createProfile(3, Long.MAX_VALUE);
        NodeStorage storage = commitWithoutHint(profile);
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            startHolder(test, node -> node.replaceStorage(storage));
            SimulatedNode holder = test.cluster.getNode(0);
            test.simulation.awaitCondition("the holder has rejoined", holder::isPrimary);

            String fileName = holder.getStorage().disk().listFiles().stream()
                    .filter(name -> name.startsWith("discarded-"))
                    .findFirst()
                    .orElseThrow();
            assertThat(holder.getEvents().toString()).contains("keeping them in log/" + fileName);
        }
    }

    /** Returns the volume of a holder that lost power before its store or its hint had any of the lost commits. */
    private static NodeStorage commitWithoutHint(ClusterProfile profile) throws IOException {
        NodeStorage storage = commitInOtherHistory(profile, SimulatedRollbackTest::commitWithStalledStore)
                .getStorage();
        storage.disk().deleteFile("hint");
        return storage;
    }

    private static void commitWithStalledStore(ScriptedCluster test) {
        ProcessFaults.stallDevice(test.cluster.getNode(0).getStoreDevice());
        test.runForMillis(1000);
    }

    /**
     * Returns the stopped node 0 after commits that only one other node shares. Simulations with one seed start alike, so
     * for another one these commits were lost, which its own invariants would not allow.
     */
    private static SimulatedNode commitInOtherHistory(ClusterProfile profile, Consumer<ScriptedCluster> commitAction) {
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            test.getFollowers().getLast().kill();
            commitAction.accept(test);
            test.cluster.getNode(0).losePower();
            return test.cluster.getNode(0);
        }
    }

    private static void assertHolderStops(ClusterProfile profile, Consumer<ScriptedCluster> commitAction) {
        SimulatedNode lostHolder = commitInOtherHistory(profile, commitAction);
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            // The holder may replay its own commits before it hears a peer, but must deliver nothing else.
            startHolder(test, node -> node.replaceStorageByForeignVolume(lostHolder));

            assertThat(catchThrowable(() -> test.runForMillis(5000)))
                    .as("the holder stops")
                    .isInstanceOf(DivergenceException.class)
                    .hasMessageContaining("is missing from the cluster's history");
        }
    }

    /** Starts node 0 with the volume that {@code restoreAction} gives it, after the others have continued in a new epoch. */
    private static void startHolder(ScriptedCluster test, Consumer<SimulatedNode> restoreAction) {
        SimulatedNode holder = test.cluster.getNode(0);
        holder.losePower();
        test.getNodes(1, 2).forEach(SimulatedNode::kill);
        test.getNodes(1, 2).forEach(test.cluster::startNode);
        test.runForMillis(8000);
        restoreAction.accept(holder);
        test.cluster.startNode(holder);
    }

    private static ClusterProfile createProfile(int nodeCount, long retentionBytes) {
        ClusterProfile profile = ClusterProfile.createDefault(nodeCount);
        return new ClusterProfile(
                profile.weights(),
                profile.network(),
                profile.routed(),
                profile.syncLatencyNanos(),
                new LogOptions(SEGMENT_BYTES, retentionBytes, SEGMENT_BYTES),
                profile.evictionTimeout(),
                profile.certificationWindowBytes(),
                profile.buffered());
    }
}
