package io.blipdb.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.log.LogOptions;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partial cut under a load that takes about two thirds of each remaining link. */
class SimulatedRelayLoadTest {
    private static final int MEMBER_COUNT = 9;
    private static final long LINK_BYTES_PER_SECOND = 28_000_000;
    private static final int INSERTS_PER_MILLISECOND = 3;
    private static final Operation INSERT = new Operation(Operation.Kind.INSERT, 0, 6000, 0);

    @Test
    void backlogOfAHandoverDrainsThroughAChainOfRelays() {
        try (var test = new ScriptedCluster(createProfile(), Variant.PRODUCTION)) {
            submitInserts(test, 300);
            int endId = test.getSequencer().getId();
            Runnable repair = test.network.cutLinks(
                    (senderId, receiverId) -> Math.abs(Math.floorMod(senderId - endId, MEMBER_COUNT)
                                    - Math.floorMod(receiverId - endId, MEMBER_COUNT))
                            > 1);

            submitInserts(test, 1000);

            repair.run();
            test.verifyRecovery();
            assertThat(test.findMaxLatency(List.of())).isLessThan(Duration.ofMillis(500));
        }
    }

    private static ClusterProfile createProfile() {
        ClusterProfile defaults = ClusterProfile.createDefault(MEMBER_COUNT);
        return new ClusterProfile(
                defaults.weights(),
                new NetworkProfile(MILLISECONDS.toNanos(4), LINK_BYTES_PER_SECOND, 0),
                true,
                defaults.syncLatencyNanos(),
                new LogOptions(1 << 20, Long.MAX_VALUE, 64 << 20),
                defaults.evictionTimeout(),
                64 << 20,
                false);
    }

    private static void submitInserts(ScriptedCluster test, int durationMillis) {
        for (int index = 1; index <= durationMillis * INSERTS_PER_MILLISECOND; index++) {
            test.simulation.getWorkload().submitTransaction(test.cluster.getNode(index % MEMBER_COUNT), INSERT);
            if (index % INSERTS_PER_MILLISECOND == 0) {
                test.runForMillis(1);
            }
        }
    }
}
