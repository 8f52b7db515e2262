package io.blipdb.testkit.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.View;
import io.blipdb.group.log.LogOptions;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas under load, with a 2 ms round trip and a 1 ms fsync. */
class SimulatedReplicaTest {
    private static final int BLIP_MILLIS = 8000;
    private static final int EVICTION_MILLIS = 12_000;

    @ParameterizedTest
    @EnumSource
    void blipOnEachMemberDelaysReplicasOnlyBriefly(SimulatedBlipTest.Blip blip) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> replicas = test.addLearners(LearnerRole.REPLICA, 2);
            View view = test.getStatus().view();
            long startNanos = test.scheduler.getNowNanos();

            // One of them is the upstream at that time, and another the sequencer.
            for (SimulatedNode member : test.cluster.getNodes()) {
                Runnable repair = blip.injectInto(test, member);
                test.runForMillis(1500);
                repair.run();
                test.runForMillis(6000);
            }
            test.verifyRecovery();

            assertThat(test.getStatus().view()).isEqualTo(view);
            replicas.forEach(
                    replica -> assertCommitted(test.listTransactions(replica, startNanos), Duration.ofMillis(250)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void blipOnAllReplicasCostsTheMembersNothing(SimulatedBlipTest.Blip blip) {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> replicas = test.addLearners(LearnerRole.REPLICA, 4);
            GroupStatus before = test.getStatus();
            long startNanos = test.scheduler.getNowNanos();

            List<Runnable> repairs = replicas.stream()
                    .map(replica -> blip.injectInto(test, replica))
                    .toList();
            test.runForMillis(BLIP_MILLIS);
            repairs.forEach(Runnable::run);
            test.verifyRecovery();

            assertThat(test.getStatus().epoch()).isEqualTo(before.epoch());
            assertThat(test.getStatus().view()).isEqualTo(before.view());
            assertThat(test.findMaxLatency(replicas)).isLessThan(Duration.ofMillis(25));
            replicas.forEach(replica ->
                    assertCommitted(test.listTransactions(replica, startNanos), Duration.ofMillis(BLIP_MILLIS + 1500)));
        }
    }

    @Test
    void replicaThatIsCutOffRefusesIsEvictedAndRejoins() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();

            Runnable repair = test.network.isolateNode(replica);
            test.runForMillis(10);
            TransactionRecord read = test.submitTransaction(replica.getId(), Operation.Kind.READ);
            test.runForMillis(EVICTION_MILLIS);

            assertThat(read.getOutcome()).isEqualTo(TransactionRecord.Outcome.FAILED);
            assertThat(replica.getStatus().waitingReason()).contains("waiting for a member of the primary component");
            assertThat(test.getStatus().view().memberIds()).containsExactly(0, 1, 2);
            assertThat(test.getStatus().learners().getFirst().reachable()).isFalse();
            assertThat(test.getStatus().learners().getFirst().lagNanos()).isGreaterThan(SECONDS.toNanos(10));
            repair.run();
            test.verifyRecovery();
        }
    }

    @Test
    void replicasAreNoQuorumTogetherWithAMinorityOfMembers() {
        try (var test = new ScriptedCluster(3)) {
            List<SimulatedNode> replicas = test.addLearners(LearnerRole.REPLICA, 4);
            List<SimulatedNode> followers = test.getFollowers();

            followers.forEach(SimulatedNode::kill);
            test.runForMillis(20);
            long startNanos = test.scheduler.getNowNanos();
            test.runForMillis(EVICTION_MILLIS);

            assertThat(replicas).noneMatch(SimulatedNode::isPrimary);
            assertThat(test.getHistory())
                    .filteredOn(record -> record.getStartNanos() >= startNanos)
                    .isNotEmpty()
                    .noneMatch(record -> record.getOutcome() == TransactionRecord.Outcome.COMMITTED);
            followers.forEach(test.cluster::startNode);
            test.verifyRecovery();
        }
    }

    @Test
    void replicaWithAStalledStoreLeavesTheView() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();

            Runnable repair = ProcessFaults.stallDevice(replica.getStoreDevice());
            test.runForMillis(EVICTION_MILLIS);

            assertThat(test.getStatus().view().memberIds()).containsExactly(0, 1, 2);
            repair.run();
            test.verifyRecovery();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningReplicaStaysOutsideTheViewUntilItHasCaughtUp(boolean isRestarted) {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();
            Runnable resume = ProcessFaults.pauseNode(replica);
            test.runForMillis(EVICTION_MILLIS);
            View view = test.getStatus().view();

            Runnable repair = ProcessFaults.stallDevice(replica.getStoreDevice());
            if (isRestarted) {
                replica.kill();
                test.cluster.startNode(replica);
            } else {
                resume.run();
            }
            test.runForMillis(3000);

            assertThat(test.getStatus().view()).isEqualTo(view);
            repair.run();
            test.verifyRecovery();
        }
    }

    @Test
    void removalRevokesAReplicaAndFreesItsId() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();

            // More replicas than there are ids come and go, and the roster does not grow.
            for (int count = 0; count <= Member.ID_LIMIT; count++) {
                test.simulation.getWorkload().stop();
                CompletableFuture<Void> removal = test.getFollowers()
                        .getFirst()
                        .getProcess()
                        .getGroup()
                        .removeLearner(test.cluster.getLearner(replica).getName());
                test.simulation.awaitCondition(
                        "the replica has stopped serving", () -> removal.isDone() && !replica.isPrimary());
                assertThat(removal).isCompleted();
                if (count == 0) {
                    replica.kill();
                    test.cluster.startNode(replica);
                    test.runForMillis(2000);
                    assertThat(replica.getStatus().waitingReason())
                            .contains("was removed, which revoked its certificate");
                    assertThat(test.getStatus().learners()).isEmpty();
                }
                test.cluster.replaceLearner(replica);
                test.cluster.startNode(replica);
                test.awaitLearners(List.of(replica));
            }
            test.startLoad();
            test.verifyRecovery();
        }
    }

    /** To the members, a killed process looks like one that is cut off and still checks privileges in its own catalog. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorWaitsUntilTheLastBarrierOfItsPredecessorHasExpired(boolean isRemoved) {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();
            View view = test.getStatus().view();
            replica.kill();
            if (isRemoved) {
                CompletableFuture<Void> removal = test.getFollowers()
                        .getFirst()
                        .getProcess()
                        .getGroup()
                        .removeLearner(test.cluster.getLearner(replica).getName());
                test.simulation.awaitCondition("the replica is removed", removal::isDone);
                test.cluster.replaceLearner(replica);
            }
            test.cluster.startNode(replica);
            test.runForMillis(5000);

            assertThat(replica.isPrimary()).isFalse();
            if (isRemoved) {
                assertThat(test.getStatus().learners()).isEmpty();
            } else {
                assertThat(test.getStatus().view()).isEqualTo(view);
            }
            test.awaitLearners(List.of(replica));
            test.verifyRecovery();
        }
    }

    @Test
    void idOfARegisteredReplicaIsRefusedToAnother() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode replica = test.addLearners(LearnerRole.REPLICA, 1).getFirst();

            test.cluster.replaceLearner(replica);
            test.cluster.startNode(replica);
            test.runForMillis(2000);

            assertThat(replica.getStatus().waitingReason()).contains("is in use by the node replica-64-1");
        }
    }

    @Test
    void newReplicaTakesItsFullCopyFromAnotherReplica() {
        ClusterProfile base = ClusterProfile.createDefault(3);
        var profile = new ClusterProfile(
                base.weights(),
                base.network(),
                true,
                base.syncLatencyNanos(),
                new LogOptions(8 << 10, 64 << 10, 8 << 10),
                base.evictionTimeout(),
                base.certificationWindowBytes(),
                false);
        try (var test = new ScriptedCluster(profile, Variant.PRODUCTION)) {
            SimulatedNode donor = test.addLearners(LearnerRole.REPLICA, 1).getFirst();
            test.runForMillis(10_000);
            long memberBytes = countSentBytes(test.cluster.getNodes());

            test.addLearners(LearnerRole.REPLICA, 1);

            assertThat(countSentBytes(List.of(donor))).isPositive();
            assertThat(countSentBytes(test.cluster.getNodes())).isEqualTo(memberBytes);
            test.verifyRecovery();
        }
    }

    private static long countSentBytes(List<SimulatedNode> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.getProcess()
                        .getTransactionManager()
                        .getStatus()
                        .counters()
                        .getOrDefault("snapshot_bytes_sent", 0L))
                .sum();
    }

    private static void assertCommitted(List<TransactionRecord> records, Duration maxLatency) {
        assertThat(records).isNotEmpty().allSatisfy(record -> {
            assertThat(record.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            assertThat(record.getLatency()).isLessThan(maxLatency);
        });
    }
}
