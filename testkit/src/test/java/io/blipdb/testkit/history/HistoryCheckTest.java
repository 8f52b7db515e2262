package io.blipdb.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.testkit.fault.LearnerCounts;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.fault.Scenario;
import io.blipdb.testkit.history.workload.WorkloadType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short {@code blipdb check} with all workloads. */
class HistoryCheckTest {
    @Test
    void historyUnderBlipsEvictionPowerLossAndDiskLossKeepsEveryGuarantee(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "network namespaces and volumes need root");
        try (TestHosts hosts = new TestHosts(3, directory)) {
            HistoryCheck check = new HistoryCheck(
                    hosts,
                    LearnerCounts.NONE,
                    0,
                    List.of(WorkloadType.values()),
                    1,
                    new SplittableRandom(1),
                    Files.createDirectories(Path.of("target", "history")));

            assertThat(check.runRound(List.of(Scenario.BLIP, Scenario.REPEATED_HANDOVERS, Scenario.RANDOM_CUTS)))
                    .isEmpty();
            assertThat(check.runRound(List.of(Scenario.LONG_PARTITION, Scenario.POWER_LOSS, Scenario.WIPED_DISK)))
                    .isEmpty();

            assertThat(check.getOutcomeCounts().column(Outcome.COMMITTED))
                    .containsOnlyKeys(WorkloadType.values())
                    .allSatisfy((workload, count) ->
                            assertThat(count).as("%s", workload).isGreaterThan(5));
        }
    }

    @Test
    void routedHistoryHasNoErrorOrUnknownOutcomeWhileAQuorumRemains(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "network namespaces and volumes need root");
        try (TestHosts hosts = new TestHosts(3, directory)) {
            HistoryCheck check = new HistoryCheck(
                    hosts,
                    LearnerCounts.NONE,
                    1,
                    List.of(WorkloadType.values()),
                    1,
                    new SplittableRandom(1),
                    Files.createDirectories(Path.of("target", "routed-history")));

            assertThat(check.runRound(List.of(Scenario.REPEATED_HANDOVERS, Scenario.WIPED_DISK)))
                    .isEmpty();
            assertThat(check.getOutcomeCounts().column(Outcome.COMMITTED)).containsOnlyKeys(WorkloadType.values());
        }
    }

    @Test
    void historyWithAReplicaAndThePromotionOfAStandbyKeepsEveryGuarantee(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "network namespaces and volumes need root");
        try (TestHosts hosts = new TestHosts(5, directory)) {
            HistoryCheck check = new HistoryCheck(
                    hosts,
                    new LearnerCounts(1, 1),
                    0,
                    List.of(WorkloadType.values()),
                    1,
                    new SplittableRandom(1),
                    Files.createDirectories(Path.of("target", "replica-history")));

            assertThat(check.runRound(List.of(Scenario.REPEATED_HANDOVERS, Scenario.REPLICA_RESTART)))
                    .isEmpty();
            assertThat(check.runPromotion(1)).isEmpty();
        }
    }
}
