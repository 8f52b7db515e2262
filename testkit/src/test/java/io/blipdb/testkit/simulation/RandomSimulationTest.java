package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.Variant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomSimulationTest {
    private static final int SEED_COUNT = 2000;
    private static final int LEARNER_SEED_COUNT = 300;

    @Test
    void invariantsHoldForChainedStatements() {
        int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
        SeedSweep sweep = SeedSweep.runSeeds(RandomSimulation.FIRST_CHAIN_SEED, 100, threadCount, _ -> {});
        assertThat(sweep.getFailures())
                .map(result -> "seed " + result.seed() + ": " + result.failure())
                .isEmpty();
        assertThat(sweep.getCounts().elementSet())
                .contains("node with chained_writesets", "node with certification_failures", "transaction UNKNOWN");
    }

    @Test
    void invariantsHoldUnderRandomFaultsThatReachEveryRecoveryPath() {
        int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
        SeedSweep sweep = SeedSweep.runSeeds(1, SEED_COUNT, threadCount, _ -> {});
        assertThat(sweep.getFailures())
                .map(result -> "seed " + result.seed() + ": " + result.failure())
                .isEmpty();
        assertThat(sweep.getCounts().elementSet())
                .contains(
                        "log truncated",
                        "log reset to the store's position",
                        "log opened as DAMAGED",
                        "log opened as RESTORED_COPY",
                        "stopped in the middle of a write",
                        "full copy installed",
                        "joint membership appended",
                        "reconfiguration in force",
                        "configuration files stay stale",
                        "volume rolled back",
                        "fault: rollback to before a change of members",
                        "operator excludes earlier snapshots",
                        "operator confirms the intact disks",
                        "transaction UNKNOWN",
                        "speculative commit",
                        "speculative statement without writes",
                        "autocommit retry",
                        "node with guarded_deltas",
                        "node with row_lock_waits",
                        "node with cluster_lock_requests",
                        "node with revoked_lock_holders",
                        "node with update_lock_waits",
                        "node with snapshot_advances",
                        "cluster of 3 nodes",
                        "cluster of 9 nodes");
    }

    @Test
    void invariantsHoldWithReplicasAndStandbys() {
        int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
        SeedSweep sweep =
                SeedSweep.runSeeds(RandomSimulation.FIRST_LEARNER_SEED, LEARNER_SEED_COUNT, threadCount, _ -> {});

        assertThat(sweep.getFailures())
                .map(result -> "seed " + result.seed() + ": " + result.failure())
                .isEmpty();
        assertThat(sweep.getCounts().elementSet())
                .contains(
                        "learner replaced",
                        "fault: learner empty disk",
                        "fault: learner rolled-back volume",
                        "fault: learner kill of all",
                        "full copy installed");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, RandomSimulation.FIRST_LEARNER_SEED})
    void seedReplaysIdentically(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        SeedResult first = RandomSimulation.runSeed(seed, Variant.PRODUCTION, firstTrace::add);
        SeedResult second = RandomSimulation.runSeed(seed, Variant.PRODUCTION, secondTrace::add);
        assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
        assertThat(second.eventCount()).isEqualTo(first.eventCount());
    }
}
