package io.blipdb.testkit.fault.command;

import io.blipdb.bench.load.LoadOptions;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.ClusterOptions;
import io.blipdb.testkit.fault.FaultRun;
import io.blipdb.testkit.fault.FaultRunResult;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.report.MatrixTable;
import io.blipdb.testkit.fault.report.TimelinePlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code faults} command. A cluster takes one blip after another, and is replaced before it fills the disk. */
@Command(
        name = "faults",
        subcommands = HostFaultsCommand.class,
        sortOptions = false,
        description =
                "Runs the fault matrix under the on-sale on local clusters, and writes a table and a latency timeline. Needs root, iproute2 and nftables.")
public final class FaultsCommand implements Callable<Integer> {
    /** The log entry, the stored rows and their copy during a compaction, on one node. */
    private static final int DISK_BYTES_PER_WRITE = 2200;

    /** Bounds the memory for the clients' samples and bookings. */
    private static final int MAXIMUM_WRITES_PER_CLUSTER = 10_000_000;

    @Mixin
    private ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--rate",
            description = "Write transactions per second, with 20 reads per 3 (default: ${DEFAULT-VALUE}).")
    private int writeRate = 3000;

    @Mixin
    private MatrixOptions matrix = new MatrixOptions();

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "SEED",
            description = "One pass over the matrix for each (default: 1).")
    private long[] seeds = {1};

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Load before the first blip (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 30;

    @Option(names = "--history-gb", description = "Past bookings to load (default: ${DEFAULT-VALUE}).")
    private double historyGigabytes = 0.02;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description =
                    "Receives matrix.md, timeline.svg and runs.json; the nodes' data is here while they run (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("build", "faults");

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        List<FaultRunResult> results = new ArrayList<>();
        for (long seed : seeds) {
            // Rotated, so that another fault is the first on a new cluster with each seed.
            List<FaultType> orderedFaults = new ArrayList<>(matrix.getFaults());
            Collections.rotate(orderedFaults, (int) (1 - seed));
            // A disk stall needs loop volumes; the other faults run on the real disk.
            Map<Boolean, List<Blip>> blipsByDisk = orderedFaults.stream()
                    .flatMap(fault -> matrix.listBlips(fault).stream())
                    .collect(Collectors.partitioningBy(blip -> blip.fault() == FaultType.DISK_STALL));
            for (List<Blip> blips : blipsByDisk.values()) {
                runBlips(blips, seed, results);
            }
        }
        System.out.println("Wrote matrix.md, timeline.svg and runs.json to " + outputDirectory);
        System.out.print(MatrixTable.formatSummary(results));
        return results.stream().allMatch(result -> result.failedRequestCount() + result.violationCount() == 0) ? 0 : 1;
    }

    private void runBlips(List<Blip> blips, long seed, List<FaultRunResult> results)
            throws IOException, SQLException, InterruptedException {
        for (int index = 0;
                index < blips.size();
                index += results.getLast().measurements().size()) {
            String title = "cluster" + (results.size() + 1) + "-seed" + seed;
            FaultRun run = new FaultRun(
                    clusterOptions.createLauncher(
                            outputDirectory.resolve("logs").resolve(title)),
                    clusterOptions.getNodeCount(),
                    LoadOptions.forRate(writeRate, seed).withThreadsPerNode(clusterOptions.getNodeCount()),
                    (long) (historyGigabytes * 1e9),
                    Duration.ofSeconds(warmupSeconds),
                    FaultRun.STANDARD_OBSERVATION,
                    outputDirectory);
            results.add(run.runBlips(title, blips.subList(index, blips.size()), computeLoadLimit(), System.out));
            System.out.println(MatrixTable.formatTable(List.of(results.getLast())));
            writeReports(results);
        }
    }

    /** Returns how long a cluster takes to fill three quarters of the free disk space. */
    private Duration computeLoadLimit() throws IOException {
        double bytesPerNode = 0.75
                * Files.getFileStore(Files.createDirectories(outputDirectory)).getUsableSpace()
                / clusterOptions.getNodeCount();
        double writeCount = Math.clamp(
                (bytesPerNode - historyGigabytes * 1e9) / DISK_BYTES_PER_WRITE, 0, MAXIMUM_WRITES_PER_CLUSTER);
        return Duration.ofSeconds((long) (writeCount / writeRate));
    }

    private void writeReports(List<FaultRunResult> results) throws IOException {
        Files.writeString(
                outputDirectory.resolve("matrix.md"),
                MatrixTable.formatSummary(results) + "\n" + MatrixTable.formatTable(results));
        Files.writeString(outputDirectory.resolve("timeline.svg"), TimelinePlot.renderSvg(results));
        JsonMapper.shared().writeValue(outputDirectory.resolve("runs.json"), results);
    }
}
