package io.blipdb.testkit.fault;

import static io.blipdb.testkit.fault.Blip.TargetRole.MEMBER;
import static io.blipdb.testkit.fault.Blip.TargetRole.SEQUENCER;
import static io.blipdb.testkit.fault.PinnedClients.Outcome.DISCONNECTED;
import static io.blipdb.testkit.fault.PinnedClients.Outcome.REFUSED;
import static io.blipdb.testkit.fault.PinnedClients.Outcome.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.bench.load.LoadOptions;
import io.blipdb.testkit.fault.PinnedClients.RequestKind;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.report.MatrixTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A representative part of the fault matrix on real processes. It asserts the promises, not latency.
 * {@code SimulatedCustomerFailureTest} bounds the rate and the handovers of the same stalls and cuts.
 */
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
        PinnedClients clients = new PinnedClients();
        FaultRunResult result = runBlips(
                clients.attachTo(createLauncher("eviction")),
                "eviction",
                5,
                new Blip(FaultType.NODE_ISOLATION, SEQUENCER, 15_000));

        InjectedBlip injected = result.measurements().getFirst().injected();
        assertThat(injected.viewChangeCount()).isEqualTo(2);
        assertThat(result.findingExamples()).anyMatch(example -> example.contains("error 1047"));
        assertThat(clients.getOutcomes(injected.targetIndex(), RequestKind.READ))
                .containsOnly(SUCCEEDED, REFUSED)
                .endsWith(SUCCEEDED);
        assertThat(clients.getOutcomes(injected.targetIndex(), RequestKind.WRITE))
                .isSubsetOf(SUCCEEDED, REFUSED, DISCONNECTED)
                .contains(REFUSED)
                .endsWith(SUCCEEDED);
        for (RequestKind kind : RequestKind.values()) {
            assertThat(IntStream.range(0, injected.nodeCount()).filter(index -> index != injected.targetIndex()))
                    .allSatisfy(index ->
                            assertThat(clients.getOutcomes(index, kind)).containsOnly(SUCCEEDED));
        }
    }

    private static ClusterUnderTest.Launcher createLauncher(String title) {
        return new BlipDbLauncher(Path.of("target", "node-logs", title));
    }

    private void runInvisibleBlips(String title, int nodeCount, Blip... blips) throws Exception {
        FaultRunResult result = runBlips(createLauncher(title), title, nodeCount, blips);

        assertThat(result.failedRequestCount())
                .as("%s", result.findingExamples())
                .isZero();
        assertThat(result.measurements())
                .allMatch(measurement -> measurement.injected().viewChangeCount() == 0);
    }

    private FaultRunResult runBlips(ClusterUnderTest.Launcher launcher, String title, int nodeCount, Blip... blips)
            throws Exception {
        FaultRun run = new FaultRun(
                launcher,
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
