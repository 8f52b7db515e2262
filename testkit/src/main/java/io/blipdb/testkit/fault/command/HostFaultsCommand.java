package io.blipdb.testkit.fault.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.TargetOptions;
import io.blipdb.bench.client.Target;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.ClusterStatus;
import io.blipdb.testkit.fault.FaultRun;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.MachineFaults;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code faults host} command. The machines exchange nothing: they share a schedule, a seed and the wall clock. */
@Command(
        name = "host",
        sortOptions = false,
        description =
                "Injects this machine's part of the fault matrix into a running cluster, and prints the blips for 'bench merge'. Run it on every node's machine. Needs root and nftables.")
final class HostFaultsCommand implements Callable<Integer> {
    /** Each machine asks its own node for the sequencer this long before a blip. */
    private static final Duration LOOKUP_DURATION = Duration.ofSeconds(1);

    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Mixin
    private MatrixOptions matrix = new MatrixOptions();

    @Option(names = "--index", required = true, description = "This machine's index in --endpoints, from 0.")
    private int nodeIndex;

    @Option(names = "--pid", required = true, description = "The process id of its node.")
    private long processId;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The node's data directory. DISK_STALL freezes it, so it must be a mount point.")
    private Path dataDirectory = Path.of("data");

    @Option(names = "--start-time", paramLabel = "INSTANT", required = true, description = "As for 'bench'.")
    private Instant startTime = Instant.EPOCH;

    @Option(
            names = "--first-blip",
            paramLabel = "SECONDS",
            description = "Time from --start-time to the first blip (default: ${DEFAULT-VALUE}).")
    private int firstBlipSeconds = 60;

    private final RandomGenerator random = new SplittableRandom(1);

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Target target = targetOptions.createTarget();
        int nodeCount = target.endpoints().size();
        checkArgument(nodeIndex >= 0 && nodeIndex < nodeCount, "--index must be from 0 to %s", nodeCount - 1);
        List<Blip> blips = matrix.getFaults().stream()
                .flatMap(fault -> matrix.listBlips(fault).stream())
                .toList();
        MachineFaults faults = new MachineFaults(target.endpoints(), nodeIndex, processId, dataDirectory);
        if (matrix.getFaults().contains(FaultType.DISK_STALL)) {
            faults.checkVolume();
        }
        List<String> nodeNames = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            nodeNames.add(ClusterStatus.queryVariables(target, index).getOrDefault("blipdb_node_name", ""));
        }
        Duration offset = Duration.ofSeconds(firstBlipSeconds);
        for (Blip blip : blips) {
            sleepUntil(offset.minus(LOOKUP_DURATION));
            Map<String, String> status = ClusterStatus.queryVariables(target, nodeIndex);
            int sequencerIndex = Math.max(0, nodeNames.indexOf(status.get("blipdb_sequencer")));
            int targetIndex = blip.chooseTargetIndex(sequencerIndex, nodeCount, random);
            System.out.printf(
                    Locale.ROOT,
                    "%.1f\t%.1f\t%s\tnode %d, epoch %s, view %s, full copies %s%n",
                    offset.toMillis() / 1e3,
                    blip.durationMillis() / 1e3,
                    blip.formatLabel(),
                    targetIndex,
                    status.get("blipdb_epoch"),
                    status.get("wsrep_cluster_conf_id"),
                    status.get("blipdb_snapshot_transfers"));
            for (Blip.Interval interval : blip.drawIntervals(random)) {
                sleepUntil(offset.plusMillis(interval.startMillis()));
                try (Closeable _ = faults.startFault(blip.fault(), targetIndex)) {
                    sleepUntil(offset.plusMillis(interval.endMillis()));
                }
            }
            offset = offset.plusMillis(blip.durationMillis())
                    .plus(FaultRun.STANDARD_OBSERVATION)
                    .plus(LOOKUP_DURATION);
        }
        return 0;
    }

    private void sleepUntil(Duration offset) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), startTime.plus(offset)));
    }
}
