package io.blipdb.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.state.Witness;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.NodeStorage;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    @Test
    @ExpectedFailure(issue = "memory_snapshot_confirms_rolled_back_disk", message = "SequencerCompleteness")
    void machineThatIsRolledBackWithItsMemoryCompletesNoQuorum() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode node = test.cluster.getNode(2);
            NodeStorage snapshot = node.getStorage().snapshotVolume();
            Witness.State memory = requireNonNull(node.getWitness().readState());
            commitOnFirstThreeAndStopAll(test);

            node.replaceStorage(snapshot);
            node.getWitness().writeState(memory);
            assertLastThreeWait(test);
        }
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
    @ExpectedFailure(issue = "restored_founder_serves_alone", message = "InvariantViolation")
    void restoredFounderDoesNotServeWhileTheLaterMembersAreUnreachable() {
        try (var test = new ScriptedCluster(1)) {
            SimulatedNode founder = SimulatedRecoveryTest.rollBackFounderOfGrownCluster(test, false);
            test.getNodes(1, 2).forEach(SimulatedNode::kill);
            test.cluster.startNode(founder);

            assertThatCode(() -> test.runForMillis(5000)).doesNotThrowAnyException();
            assertThat(founder.isPrimary()).isFalse();
        }
    }

    @Test
    void holderOfALostCommitStopsInsteadOfTakingAFullCopy() {
        assertHolderStops(createProfile(0), test -> {
            test.runForMillis(1000);
            test.simulation.verifyHistory();
            var flush = test.cluster.getNode(0).getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
        });
    }

    @Test
    @ExpectedFailure(issue = "rebooted_holder_discards_lost_commit", message = "the holder stops")
    void rebootedHolderOfALostCommitThatIsOnlyInItsLogStops() {
        assertHolderStops(createProfile(Long.MAX_VALUE), test -> {
            ProcessFaults.stallDevice(test.cluster.getNode(0).getStoreDevice());
            test.runForMillis(1000);
        });
    }

    /**
     * Returns the volume of node 0 after commits that only one other node shares. Simulations with one seed start alike, so
     * for another one these commits were lost, which its own invariants would not allow.
     */
    private static NodeStorage commitInOtherHistory(ClusterProfile profile, Consumer<ScriptedCluster> commitAction) {
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            test.getFollowers().getLast().kill();
            commitAction.accept(test);
            test.cluster.getNode(0).losePower();
            return test.cluster.getNode(0).getStorage().snapshotVolume();
        }
    }

    private static void assertHolderStops(ClusterProfile profile, Consumer<ScriptedCluster> commitAction) {
        NodeStorage storage = commitInOtherHistory(profile, commitAction);
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            SimulatedNode holder = test.cluster.getNode(0);
            holder.losePower();
            test.getNodes(1, 2).forEach(SimulatedNode::kill);
            test.getNodes(1, 2).forEach(test.cluster::startNode);
            test.runForMillis(8000);
            holder.replaceStorage(storage);
            test.cluster.startNode(holder);

            assertThat(catchThrowable(() -> test.runForMillis(5000)))
                    .as("the holder stops")
                    .isInstanceOf(DivergenceException.class)
                    .hasMessageContaining("is missing from the cluster's history");
        }
    }

    private static ClusterProfile createProfile(long retentionBytes) {
        ClusterProfile profile = ClusterProfile.createDefault(3);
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
