package io.blipdb.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedFlowControlTest {
    private static final int BURST_TRANSACTION_COUNT = 12_000;
    private static final int SEED_COUNT = 16;

    @Test
    void admissionControlEngagesOnlyWhileAQuorumIsBehind() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode origin = test.getSequencer();
            Runnable endFirstStall =
                    ProcessFaults.stallDevice(test.getFollowers().getFirst().getStoreDevice());
            submitBurst(test, origin);
            assertThat(origin.getStatus().throttled()).isFalse();

            Runnable endSecondStall =
                    ProcessFaults.stallDevice(test.getFollowers().getLast().getStoreDevice());
            submitBurst(test, origin);
            assertThat(origin.getStatus().throttled()).isTrue();

            endSecondStall.run();
            test.runForMillis(500);
            assertThat(origin.getStatus().throttled()).isFalse();
            endFirstStall.run();
            test.verifyRecovery();
        }
    }

    @Test
    void largeTransactionCausesNoHandoverAndDoesNotBlockOtherOrigins() {
        try (var test = new ScriptedCluster(3)) {
            long epoch = test.getStatus().epoch();
            SimulatedNode origin = test.getFollowers().getFirst();
            commitLargeTransaction(test, origin);
            test.verifyRecovery();
            assertThat(test.getStatus().epoch()).isEqualTo(epoch);
            assertThat(test.findMaxLatency(List.of(origin))).isLessThan(Duration.ofMillis(60));
        }
    }

    @Test
    void smallTransactionPassesALargeOneOfItsOrigin() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode origin = test.getFollowers().getFirst();
            TransactionRecord large = submitInsert(test, origin, 32 << 20);
            test.runForMillis(20);
            TransactionRecord small = submitInsert(test, origin, 100);
            test.runForMillis(3000);

            assertThat(List.of(small.getOutcome(), large.getOutcome()))
                    .containsOnly(TransactionRecord.Outcome.COMMITTED);
            assertThat(small.getLatency()).isLessThan(large.getLatency().dividedBy(4));
            test.verifyRecovery();
        }
    }

    @Test
    void memberWhoseBuffersOverflowDuringADiskStallCatchesUpFromTheLog() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode stalled = test.getFollowers().getFirst();
            Runnable endStall = ProcessFaults.stallDevice(stalled.getLogDevice());
            commitLargeTransaction(test, test.getSequencer());
            assertThat(stalled.getStatus().appliedSeqno())
                    .isLessThan(test.getStatus().appliedSeqno() - 100);
            endStall.run();
            test.verifyRecovery();
            assertThat(test.trace.getCounts()).doesNotContain("full copy needed");
        }
    }

    @Test
    void linkWhoseQueueExceedsTheTimeoutsIsNotFilledWithDuplicates() {
        NetworkProfile slowNetwork = new NetworkProfile(MILLISECONDS.toNanos(1), 1_000_000, 0);
        try (var test =
                new ScriptedCluster(ClusterProfile.createDefault(3).withDirectLinks(slowNetwork), Variant.PRODUCTION)) {
            Operation threeSecondsOfTraffic = new Operation(Operation.Kind.INSERT, 0, 3_000_000, 0);
            TransactionRecord large = test.simulation
                    .getWorkload()
                    .submitTransaction(test.getFollowers().getFirst(), threeSecondsOfTraffic);
            test.runForMillis(6000);
            assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            test.verifyRecovery();
        }
    }

    @Test
    void originsThatSaturateTheirLinksTogetherFinishTogetherWithoutAHandover() {
        NetworkProfile slowNetwork = new NetworkProfile(MILLISECONDS.toNanos(1), 8_000_000, 0);
        try (var test =
                new ScriptedCluster(ClusterProfile.createDefault(5).withDirectLinks(slowNetwork), Variant.PRODUCTION)) {
            long epoch = test.getStatus().epoch();
            List<TransactionRecord> loads = test.cluster.getNodes().stream()
                    .map(origin -> submitInsert(test, origin, 16_000_000))
                    .toList();

            test.runForMillis(4000);

            test.verifyRecovery();
            assertThat(test.getStatus().epoch()).isEqualTo(epoch);
            assertThat(loads)
                    .allSatisfy(load ->
                            assertThat(load.getLatency()).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3)));
        }
    }

    /** The latency after a long lag varies with the seed from 60 to 130 ms, so its limit applies to the mean. */
    @Test
    void largeTransactionIsSlowedButNotStoppedWhileAMemberLagsInApplying() {
        long[] latenciesMillis = LongStream.rangeClosed(1, SEED_COUNT)
                .map(seed -> measureLatencyAfterLongLag(seed).toMillis())
                .toArray();

        assertThat(LongStream.of(latenciesMillis).average().orElseThrow()).isLessThan(100);
        assertThat(LongStream.of(latenciesMillis).max().orElseThrow()).isLessThan(150);
    }

    private static Duration measureLatencyAfterLongLag(long seed) {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(3), Variant.PRODUCTION, seed)) {
            SimulatedNode origin = test.getSequencer();
            Runnable endStall =
                    ProcessFaults.stallDevice(test.getFollowers().getFirst().getStoreDevice());

            test.runForMillis(1000);
            TransactionRecord duringShortLag = submitInsert(test, origin, 4_000_000);
            test.runForMillis(16_000);
            TransactionRecord duringLongLag = submitInsert(test, origin, 4_000_000);
            test.runForMillis(1000);

            endStall.run();
            test.verifyRecovery();
            assertThat(duringShortLag.getLatency()).isBetween(Duration.ofMillis(400), Duration.ofSeconds(1));
            return duringLongLag.getLatency();
        }
    }

    private static TransactionRecord submitInsert(ScriptedCluster test, SimulatedNode origin, int sizeBytes) {
        return test.simulation
                .getWorkload()
                .submitTransaction(origin, new Operation(Operation.Kind.INSERT, 0, sizeBytes, 0));
    }

    private static void submitBurst(ScriptedCluster test, SimulatedNode origin) {
        for (int index = 0; index < BURST_TRANSACTION_COUNT; index++) {
            test.simulation.getWorkload().submitTransaction(origin, new Operation(Operation.Kind.INSERT, 0, 0, 0));
        }
        test.runForMillis(500);
    }

    private static void commitLargeTransaction(ScriptedCluster test, SimulatedNode origin) {
        TransactionRecord large = submitInsert(test, origin, 128 << 20);
        test.runForMillis(3000);
        assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
    }
}
