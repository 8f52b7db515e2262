package io.blipdb.testkit.comparison;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.load.LoadOptions;
import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.FaultRun;
import io.blipdb.testkit.fault.FaultRunResult;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.RoundTripOption;
import io.blipdb.testkit.fault.host.TestHosts;
import io.blipdb.testkit.fault.report.MatrixTable;
import io.blipdb.testkit.fault.report.TimelinePlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code compare} command. */
@Command(
        name = "compare",
        sortOptions = false,
        description =
                "Runs the same workloads on five-node clusters of each system in turn, on equal cores. Needs root and the packages mariadb-server, mariadb-backup, galera-4 and sysbench.")
public final class CompareCommand implements Callable<Integer> {
    private static final int CLUSTER_SIZE = 5;
    private static final String BLIP_WORKLOAD = "blip";

    /** With less, the client saturates before BlipDB does. */
    private static final int CLIENT_CORE_PERCENT = 35;

    enum DatabaseSystem {
        BLIPDB,
        GALERA,
        GROUP_REPLICATION
    }

    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "SYSTEM",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private DatabaseSystem[] systems = DatabaseSystem.values();

    @Option(
            names = "--workloads",
            split = ",",
            paramLabel = "NAME[:COUNT]",
            description = "COUNT overrides --connections for one workload. Default: ${DEFAULT-VALUE}.")
    private List<String> workloads = listAllWorkloads();

    @Option(
            names = "--connections",
            split = ",",
            paramLabel = "COUNT",
            description = "Connections per node; each count is a run (default: 32).")
    private int[] connectionCounts = {32};

    @Option(
            names = "--routers",
            paramLabel = "COUNT",
            description = "Routers for the clients of BlipDB, or 0 for direct connections (default: ${DEFAULT-VALUE}).")
    private int routerCount;

    @Mixin
    private RoundTripOption roundTrip = new RoundTripOption();

    @Option(names = "--rounds", description = "Alternating runs of each system (default: ${DEFAULT-VALUE}).")
    private int roundCount = 3;

    @Option(names = "--rate", description = "Write rate of onsale_fixed_rate and blip (default: ${DEFAULT-VALUE}).")
    private int fixedWriteRate = 2000;

    @Option(
            names = "--blips",
            split = ",",
            paramLabel = "FAULT=SECONDS",
            description =
                    "The faults of the workload blip, aimed at BlipDB's sequencer or another system's first node (default: NODE_ISOLATION=3).")
    private Map<FaultType, Integer> blipSeconds = Map.of(FaultType.NODE_ISOLATION, 3);

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time of a run (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 15;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Unmeasured load before each run (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 20;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Receives comparison.md and blip.svg (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("build", "compare");

    private final ComparisonTable table = new ComparisonTable();
    private final List<FaultRunResult> blipRuns = new ArrayList<>();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        checkArgument(
                listAllWorkloads()
                        .containsAll(workloads.stream()
                                .map(CompareCommand::parseWorkloadName)
                                .toList()),
                "--workloads %s must be among %s, each with an optional :COUNT from 1 to 99999",
                workloads,
                listAllWorkloads());
        checkArgument(
                routerCount >= 0 && routerCount <= CLUSTER_SIZE,
                "--routers must be from 0 to %s, but is %s",
                CLUSTER_SIZE,
                routerCount);
        checkArgument(durationSeconds > 0, "--duration must be positive, but is %s", durationSeconds);
        checkArgument(warmupSeconds > 0, "--warmup must be positive, but is %s", warmupSeconds);
        checkArgument(
                workloads.stream().noneMatch(workload -> workload.startsWith(BLIP_WORKLOAD + ":")),
                "--workloads %s: blip takes no :COUNT",
                workloads);
        checkArgument(
                blipSeconds.values().stream().allMatch(seconds -> seconds > 0),
                "--blips %s: each duration must be positive",
                blipSeconds);
        for (int round = 0; round < roundCount; round++) {
            for (DatabaseSystem system : systems) {
                measureSystem(system);
            }
        }
        System.out.print(table.formatTable());
        return 0;
    }

    /** Runs the workloads in their order on one new cluster. */
    private void measureSystem(DatabaseSystem system) throws IOException, SQLException, InterruptedException {
        try (TestHosts hosts = new TestHosts(CLUSTER_SIZE, outputDirectory, CLIENT_CORE_PERCENT)) {
            ClusterUnderTest cluster =
                    createLauncher(system).startCluster(hosts, blipSeconds.containsKey(FaultType.DISK_STALL));
            hosts.pinLoadGenerator();
            WorkloadRunner runner = new WorkloadRunner(
                    cluster,
                    Duration.ofSeconds(warmupSeconds),
                    Duration.ofSeconds(durationSeconds),
                    fixedWriteRate,
                    hosts.getDirectory());
            for (String argument : workloads) {
                if (argument.equals(BLIP_WORKLOAD)) {
                    measureBlips(system, hosts, cluster);
                } else {
                    measureThroughput(system, runner, argument);
                }
            }
        }
    }

    private void measureThroughput(DatabaseSystem system, WorkloadRunner runner, String argument)
            throws IOException, SQLException, InterruptedException {
        String workload = parseWorkloadName(argument);
        for (int connectionsPerNode : parseConnectionCounts(argument)) {
            Throughput throughput = runner.runWorkload(workload, connectionsPerNode);
            System.out.printf(
                    Locale.ROOT,
                    "%s, %s, %d connections per node: %,.0f/s, p99 %.1f ms, %.1f server cores, %.1f client cores%n",
                    system,
                    workload,
                    connectionsPerNode,
                    throughput.perSecond(),
                    throughput.p99Millis(),
                    throughput.cpuUsage().serverCores(),
                    throughput.cpuUsage().clientCores());
            table.addRun(workload, system.name(), connectionsPerNode, throughput);
            Files.writeString(outputDirectory.resolve("comparison.md"), table.formatTable());
        }
    }

    private void measureBlips(DatabaseSystem system, TestHosts hosts, ClusterUnderTest cluster)
            throws IOException, SQLException, InterruptedException {
        FaultRun run = new FaultRun(
                createLauncher(system),
                CLUSTER_SIZE,
                LoadOptions.forRate(fixedWriteRate, 1).withThreadsPerNode(CLUSTER_SIZE),
                0,
                Duration.ofSeconds(warmupSeconds),
                FaultRun.STANDARD_OBSERVATION,
                outputDirectory);
        List<Blip> blips = blipSeconds.entrySet().stream()
                .map(entry -> new Blip(entry.getKey(), Blip.TargetRole.SEQUENCER, 1000L * entry.getValue()))
                .toList();
        blipRuns.add(run.runBlips(hosts, cluster, system.name(), blips, FaultRun.NO_LOAD_LIMIT, System.out));
        System.out.println(system + "\n" + MatrixTable.formatTable(List.of(blipRuns.getLast())));
        Files.writeString(outputDirectory.resolve("blip.svg"), TimelinePlot.renderSvg(blipRuns));
    }

    private ClusterUnderTest.Launcher createLauncher(DatabaseSystem system) {
        return roundTrip.applyTo(
                switch (system) {
                    case BLIPDB -> new BlipDbLauncher(outputDirectory.resolve("logs"), routerCount);
                    case GALERA -> new GaleraLauncher();
                    case GROUP_REPLICATION -> new GroupReplicationLauncher();
                });
    }

    private static String parseWorkloadName(String argument) {
        return argument.replaceFirst(":[1-9][0-9]{0,4}$", "");
    }

    private int[] parseConnectionCounts(String argument) {
        int separatorIndex = argument.indexOf(':');
        return separatorIndex < 0
                ? connectionCounts
                : new int[] {Integer.parseInt(argument.substring(separatorIndex + 1))};
    }

    private static List<String> listAllWorkloads() {
        return Stream.concat(WorkloadRunner.WORKLOADS.stream(), Stream.of(BLIP_WORKLOAD))
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
