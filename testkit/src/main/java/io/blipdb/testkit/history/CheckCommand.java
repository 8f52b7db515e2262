package io.blipdb.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.testkit.fault.ClusterOptions;
import io.blipdb.testkit.fault.LearnerCounts;
import io.blipdb.testkit.fault.host.TestHosts;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.fault.Scenario;
import io.blipdb.testkit.history.workload.WorkloadType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check} command. */
@Command(
        name = "check",
        sortOptions = false,
        description =
                "Runs transactions on a local cluster under random faults, and checks their history against the guarantees. Needs root, iproute2 and nftables.")
public final class CheckCommand implements Callable<Integer> {
    private static final int SCENARIOS_PER_ROUND = 3;

    /** Bounds the disk space of the saved histories. */
    private static final int MAXIMUM_FAILED_ROUND_COUNT = 10;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "No round starts after this time (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 300;

    @Mixin
    private ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--replicas",
            paramLabel = "COUNT",
            description = "Replicas beside the members (default: ${DEFAULT-VALUE}).")
    private int replicaCount;

    @Option(
            names = "--standbys",
            paramLabel = "COUNT",
            description = "Standbys, which are promoted at the end (default: ${DEFAULT-VALUE}).")
    private int standbyCount;

    @Option(names = "--clients", description = "Busy clients per workload and node (default: ${DEFAULT-VALUE}).")
    private int busyClientCount = 2;

    @Option(
            names = "--workloads",
            split = ",",
            paramLabel = "WORKLOAD",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private WorkloadType[] workloads = WorkloadType.values();

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private Scenario[] scenarios = Scenario.values();

    @Option(names = "--seed", description = "Selects the faults, but not the timing of threads (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description =
                    "Receives the nodes' logs and the histories with violations; the nodes' data is here while they run (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("build", "check");

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        int nodeCount = clusterOptions.getNodeCount();
        int routerCount = clusterOptions.getRouterCount();
        checkArgument(durationSeconds > 0, "--duration must be positive, but is %s", durationSeconds);
        checkArgument(busyClientCount > 0, "--clients must be positive, but is %s", busyClientCount);
        LearnerCounts learners = new LearnerCounts(replicaCount, standbyCount);
        scenarios = Arrays.stream(scenarios)
                .filter(scenario -> learners.getTotal() > 0 || !scenario.needsLearner())
                .toArray(Scenario[]::new);
        checkArgument(scenarios.length > 0, "these --faults need --replicas or --standbys");
        System.out.printf("Checking %d nodes for %d s with seed %d%n", nodeCount, durationSeconds, seed);
        SplittableRandom random = new SplittableRandom(seed);
        Multiset<Kind> violations = EnumMultiset.create(Kind.class);
        Multiset<Scenario> injected = EnumMultiset.create(Scenario.class);
        try (TestHosts hosts = new TestHosts(nodeCount + learners.getTotal(), outputDirectory)) {
            hosts.getNetwork().addRoundTrip(clusterOptions.getRoundTrip());
            HistoryCheck check = new HistoryCheck(
                    hosts, learners, routerCount, List.of(workloads), busyClientCount, random.split(), outputDirectory);
            Stopwatch stopwatch = Stopwatch.createStarted();
            int failedRoundCount = 0;
            while (stopwatch.elapsed().toSeconds() < durationSeconds && failedRoundCount < MAXIMUM_FAILED_ROUND_COUNT) {
                List<Scenario> round = chooseScenarios(random);
                injected.addAll(round);
                if (violations.addAll(check.runRound(round))) {
                    failedRoundCount++;
                }
            }
            if (standbyCount > 0) {
                violations.addAll(check.runPromotion(standbyCount));
            }
            check.getOutcomeCounts()
                    .rowMap()
                    .forEach((workload, counts) -> System.out.println(workload + " " + counts));
        }
        System.out.println("Faults: " + injected);
        System.out.println(violations.isEmpty() ? "PASSED: no violations" : "FAILED: " + violations);
        return violations.isEmpty() ? 0 : 1;
    }

    /** A round that starts with a blip has only blips, so that it can be checked for errors and view changes. */
    private List<Scenario> chooseScenarios(RandomGenerator random) {
        Scenario first = scenarios[random.nextInt(scenarios.length)];
        Stream<Scenario> others = Stream.generate(() -> scenarios[random.nextInt(scenarios.length)])
                .filter(scenario -> scenario.isBlip() || !first.isBlip());
        return Stream.concat(Stream.of(first), others)
                .limit(SCENARIOS_PER_ROUND)
                .toList();
    }
}
