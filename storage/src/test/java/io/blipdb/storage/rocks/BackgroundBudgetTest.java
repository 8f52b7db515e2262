package io.blipdb.storage.rocks;

import static io.blipdb.storage.rocks.RocksSettings.LEVEL0_COMPACTION_FILE_COUNT;
import static io.blipdb.storage.rocks.RocksSettings.LEVEL0_SLOWDOWN_FILE_COUNT;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundBudgetTest {
    private static final BackgroundBudget PEAK_BUDGET =
            BackgroundBudget.of(40_000_000, SECONDS.toNanos(2), LEVEL0_COMPACTION_FILE_COUNT);

    @Test
    void limitConvergesToTheCpuBudgetOrElseToTheBandwidthBudget() {
        long indexEntryLimit = simulateAdjustments(PEAK_BUDGET.bytesPerSecond(), 20e6);
        assertThat(indexEntryLimit / 20e6).isCloseTo(PEAK_BUDGET.coreCount(), withinPercentage(1));
        assertThat(simulateAdjustments(indexEntryLimit, 900e6)).isEqualTo(PEAK_BUDGET.bytesPerSecond());
    }

    @Test
    void budgetOfAnAlmostIdleStoreReachesManyCoresBeforeWritesAreSlowed() {
        assertThat(BackgroundBudget.of(100, DAYS.toNanos(1), 0).coreCount()).isBetween(0.05, 0.1);
        assertThat(BackgroundBudget.of(100, DAYS.toNanos(1), LEVEL0_SLOWDOWN_FILE_COUNT)
                        .coreCount())
                .isGreaterThan(16);
    }

    @Test
    void excessOfTheBaseLevelCountsAsBacklog() {
        assertThat(computeBacklogFileCount(2048, 0)).isEqualTo(LEVEL0_COMPACTION_FILE_COUNT);
        assertThat(computeBacklogFileCount(2048, 2048)).isEqualTo(LEVEL0_COMPACTION_FILE_COUNT);
        // A compaction of level 0 moves its bytes to the base level, which does not reduce the backlog.
        assertThat(computeBacklogFileCount(0, 4096)).isEqualTo(LEVEL0_COMPACTION_FILE_COUNT);
        assertThat(computeBacklogFileCount(2048, 5120)).isEqualTo(LEVEL0_SLOWDOWN_FILE_COUNT);
    }

    @Test
    void writesSlowDownGraduallyAndNeverStop() {
        assertThat(IntStream.of(-1, 0, 2, 4, 50)
                        .mapToLong(excess -> WriteRateLimit.computeBytesPerSecond(LEVEL0_SLOWDOWN_FILE_COUNT + excess)))
                .containsExactly(Long.MAX_VALUE, 64_000_000L, 32_000_000L, 16_000_000L, 1L << 20);
    }

    @Test
    void meterCountsOnlyCompactionThreadsAndToleratesTheirEnd(@TempDir Path tasks) throws IOException {
        var meter = new CompactionCpuMeter(tasks);
        for (int round = 0; round < 2; round++) {
            writeTask(tasks.resolve("1"), "rocksdb:low", 500 + 70 * round);
            writeTask(tasks.resolve("2"), "rocksdb:high", 500 + 900 * round);
            assertThat(meter.pollCpuNanos()).isEqualTo(70L * round);
        }
        Files.delete(tasks.resolve("1/schedstat"));

        assertThat(meter.pollCpuNanos()).isZero();
        assertThat(new CompactionCpuMeter(tasks.resolve("absent")).pollCpuNanos())
                .isZero();
    }

    /** The base level's target is 2 GiB. */
    private static int computeBacklogFileCount(long level0Mib, long baseLevelMib) {
        return LevelSizes.computeBacklogFileCount(level0Mib << 20, baseLevelMib << 20, 2L << 30);
    }

    private static long simulateAdjustments(long initialLimit, double bytesPerCoreSecond) {
        long limit = initialLimit;
        for (int step = 0; step < 20; step++) {
            limit = PEAK_BUDGET.adjustLimit(limit, Math.min(1, limit / bytesPerCoreSecond));
        }
        return limit;
    }

    private static void writeTask(Path task, String name, int cpuNanos) throws IOException {
        Files.createDirectories(task);
        Files.writeString(task.resolve("comm"), name + "\n");
        Files.writeString(task.resolve("schedstat"), cpuNanos + " 3 4\n");
    }
}
