package io.blipdb.testkit.fault;

import static io.blipdb.testkit.fault.Blip.TargetRole.MEMBER;
import static io.blipdb.testkit.fault.Blip.TargetRole.SEQUENCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.bench.load.LoadOptions;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.report.MatrixTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A representative part of the fault matrix on real processes. It asserts the promises, not latency. */
class BlipTest {
    private static final int WRITE_RATE =
            Math.min(600, 40 * Runtime.getRuntime().availableProcessors());

    @TempDir
    Path directory;

    @BeforeAll
    static void requireRoot() {
        assumeTrue(SystemCommands.isRoot(), "network namespaces need root");
    }

    @Test
    void twoSecondDiskOrCpuStallOnOneNodeDoesNotStopTheOthersOrEvictIt() throws Exception {
        runInvisibleBlips(
                "stalls",
                5,
                new Blip(FaultType.DISK_STALL, MEMBER, 2000),
                new Blip(FaultType.DISK_STALL, SEQUENCER, 2000),
                new Blip(FaultType.CPU_STARVATION, MEMBER, 2000),
                new Blip(FaultType.PAUSE, SEQUENCER, 2000));
    }

    @Test
    void threeSecondCutBetweenSomePairsOrOneWayCausesNoViewChange() throws Exception {
        runInvisibleBlips(
                "partial-cuts",
                5,
                new Blip(FaultType.STAR, MEMBER, 3000),
                new Blip(FaultType.CHAIN, SEQUENCER, 3000),
                new Blip(FaultType.ONE_WAY_CUT, SEQUENCER, 3000),
                new Blip(FaultType.LOSSY_LINKS, SEQUENCER, 3000));
    }

    @Test
    void partialCutBeyondTheEvictionTimeoutLeavesEveryNodeServing() throws Exception {
        runInvisibleBlips("lasting-cut", 5, new Blip(FaultType.BRIDGE, MEMBER, 15_000));
    }

    @Test
    void eightSecondGapIsFilledFromTheLogUnderLoad() throws Exception {
        runInvisibleBlips(
                "gap",
                5,
                new Blip(FaultType.NODE_ISOLATION, SEQUENCER, 8000),
                new Blip(FaultType.ALL_LINKS_CUT, SEQUENCER, 8000));
    }

    @Test
    void nineNodesKeepCommittingWhileTheZoneOfTheSequencerIsIsolated() throws Exception {
        runInvisibleBlips("nine-nodes", 9, new Blip(FaultType.ZONE_ISOLATION, SEQUENCER, 5000));
    }

    @Test
    void isolationBeyondTheEvictionTimeoutCostsOneViewChangeOutAndOneBack() throws Exception {
        FaultRunResult result = runBlips("eviction", 5, new Blip(FaultType.NODE_ISOLATION, SEQUENCER, 15_000));

        assertThat(result.measurements().getFirst().injected().viewChangeCount())
                .isEqualTo(2);
        assertThat(result.findingExamples()).anyMatch(example -> example.contains("error 1047"));
    }

    private void runInvisibleBlips(String title, int nodeCount, Blip... blips) throws Exception {
        FaultRunResult result = runBlips(title, nodeCount, blips);

        assertThat(result.failedRequestCount())
                .as("%s", result.findingExamples())
                .isZero();
        assertThat(result.measurements())
                .allMatch(measurement -> measurement.injected().viewChangeCount() == 0);
    }

    private FaultRunResult runBlips(String title, int nodeCount, Blip... blips) throws Exception {
        FaultRun run = new FaultRun(
                new BlipDbLauncher(Path.of("target", "node-logs", title)),
                nodeCount,
                LoadOptions.forRate(WRITE_RATE, 1),
                1_000_000,
                Duration.ofSeconds(4),
                Duration.ofSeconds(2),
                directory);
        FaultRunResult result = run.runBlips(title, List.of(blips), System.out);
        System.out.println(MatrixTable.formatTable(List.of(result)));

        assertThat(result.violationCount()).as("%s", result.findingExamples()).isZero();
        assertThat(result.measurements()).hasSameSizeAs(blips).allSatisfy(measurement -> {
            assertThat(measurement.injected().snapshotTransferCount()).isZero();
            assertThat(measurement.commitGapMillis())
                    .as("each unaffected node commits during the blip")
                    .isLessThan(measurement.injected().blip().durationMillis());
        });
        return result;
    }
}
