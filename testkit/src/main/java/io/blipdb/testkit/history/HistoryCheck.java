package io.blipdb.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.blipdb.testkit.fault.LearnerCounts;
import io.blipdb.testkit.fault.host.TestHosts;
import io.blipdb.testkit.history.checker.DatabaseDigest;
import io.blipdb.testkit.history.checker.ErrorPolicy;
import io.blipdb.testkit.history.checker.FaultInterval;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.HistoryClock;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Outcome;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.fault.CheckedCluster;
import io.blipdb.testkit.history.fault.PromotionScenario;
import io.blipdb.testkit.history.fault.Scenario;
import io.blipdb.testkit.history.fault.ScenarioRunner;
import io.blipdb.testkit.history.workload.WorkloadType;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs rounds on one cluster. Each round has a new database, which is read again after the next round's faults and
 * then dropped, so disk use is bounded.
 */
final class HistoryCheck {
    /** These show whether a round has used the mechanisms for contended rows. */
    private static final List<String> MECHANISM_COUNTERS = List.of(
            "guarded_deltas",
            "cluster_lock_requests",
            "row_lock_waits",
            "update_lock_waits",
            "snapshot_advances",
            "autocommit_retries");

    private static final Duration PROMOTED_ROUND_DURATION = Duration.ofSeconds(5);

    private final CheckedCluster cluster;
    private final List<WorkloadType> workloads;
    private final int busyClientCount;
    private final SplittableRandom random;
    private final Path outputDirectory;
    private final ScenarioRunner faults;
    private final Table<WorkloadType, Outcome, Long> outcomeCounts = TreeBasedTable.create();
    private @Nullable DatabaseDigest previousDigest;
    private int roundNumber;

    HistoryCheck(
            TestHosts hosts,
            LearnerCounts learners,
            int routerCount,
            List<WorkloadType> workloads,
            int busyClientCount,
            SplittableRandom random,
            Path outputDirectory)
            throws IOException, SQLException {
        this.workloads = workloads;
        this.busyClientCount = busyClientCount;
        this.random = random;
        this.outputDirectory = outputDirectory;
        cluster = new CheckedCluster(hosts, learners, routerCount, outputDirectory);
        faults = new ScenarioRunner(cluster, random.split(), HistoryCheck::printLine);
    }

    /** Runs {@code scenarios} under load and returns the violations. If there are any, it saves the history. */
    Multiset<Kind> runRound(List<Scenario> scenarios) throws IOException, SQLException, InterruptedException {
        roundNumber++;
        Violations violations = new Violations(HistoryCheck::printLine);
        boolean onlyBlips = scenarios.stream().allMatch(Scenario::isBlip);
        long viewId = cluster.queryStatus().viewId();
        cluster.executeSql(0, "CREATE DATABASE " + getDatabase(roundNumber));
        try (Round round = new Round(workloads, cluster.getClientConnections(getDatabase(roundNumber)))) {
            round.startClients(cluster.getNodeCount(), busyClientCount, random);
            List<FaultInterval> intervals = runScenarios(scenarios);
            List<Operation> history = round.checkHistory(
                    cluster.isRouted()
                            ? new ErrorPolicy(onlyBlips, true, faults.getOutageNanos(), cluster.getKillNanosByNode())
                            : ErrorPolicy.forDirectConnections(onlyBlips),
                    violations);
            if (cluster.isRouted()) {
                intervals.replaceAll(interval -> interval.forRoutedClients(cluster.getNodeCount()));
                printLine("Router counters: " + cluster.sumRouterCounters());
            }
            intervals.forEach(interval -> interval.checkAvailability(history, violations));
            if (onlyBlips && cluster.queryStatus().viewId() != viewId) {
                violations.add(Kind.VIEW_CHANGE_IN_BLIP, "view " + viewId + " ended during " + scenarios);
            }
            compareReplicas(violations);
            printLine("Counters since the last restarts: " + cluster.sumCounters(MECHANISM_COUNTERS));
            round.countOutcomes(outcomeCounts);
            printLine("Round %d: %d operations, violations %s"
                    .formatted(roundNumber, history.size(), violations.getKinds()));
            if (!violations.getKinds().isEmpty()) {
                saveHistory(history);
            }
        }
        return violations.getKinds();
    }

    /** Promotes the {@code standbyCount} standbys, checks that they have the last round's data, and runs a round on them. */
    Multiset<Kind> runPromotion(int standbyCount) throws IOException, SQLException, InterruptedException {
        printLine("PROMOTION");
        Violations violations = new Violations(HistoryCheck::printLine);
        Function<String, SqlConnection.Factory> connections =
                new PromotionScenario(cluster, HistoryCheck::printLine).promoteStandbys(violations);
        String lastDatabase = getDatabase(roundNumber++);
        requireNonNull(previousDigest).checkUnchanged(connections.apply(lastDatabase), standbyCount, violations);
        try (SqlConnection connection = connections.apply(lastDatabase).openConnection(0)) {
            connection.executeSql("CREATE DATABASE " + getDatabase(roundNumber));
        }
        try (Round round = new Round(workloads, connections.apply(getDatabase(roundNumber)))) {
            round.startClients(standbyCount, busyClientCount, random);
            Thread.sleep(PROMOTED_ROUND_DURATION);
            List<Operation> history = round.checkHistory(ErrorPolicy.forDirectConnections(true), violations);
            printLine("After the promotion: %d operations, violations %s"
                    .formatted(history.size(), violations.getKinds()));
        }
        var _ = DatabaseDigest.compareReplicas(connections.apply(getDatabase(roundNumber)), standbyCount, violations);
        return violations.getKinds();
    }

    Table<WorkloadType, Outcome, Long> getOutcomeCounts() {
        return outcomeCounts;
    }

    private List<FaultInterval> runScenarios(List<Scenario> scenarios)
            throws IOException, SQLException, InterruptedException {
        List<FaultInterval> intervals = new ArrayList<>();
        Thread.sleep(1000);
        for (Scenario scenario : scenarios) {
            intervals.addAll(faults.runScenario(scenario));
            Thread.sleep(random.nextInt(2000));
        }
        return intervals;
    }

    private void compareReplicas(Violations violations) throws IOException, SQLException {
        int nodeCount = cluster.getNodeCount();
        if (previousDigest != null) {
            previousDigest.checkUnchanged(cluster.getConnections(getDatabase(roundNumber - 1)), nodeCount, violations);
            cluster.executeSql(0, "DROP DATABASE " + getDatabase(roundNumber - 1));
            cluster.trimVolumes();
        }
        previousDigest =
                DatabaseDigest.compareReplicas(cluster.getConnections(getDatabase(roundNumber)), nodeCount, violations);
        cluster.compareStores(violations);
    }

    private void saveHistory(List<Operation> history) throws IOException {
        Path file = outputDirectory.resolve(getDatabase(roundNumber) + ".txt.gz");
        try (Writer writer = new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8)) {
            for (Operation operation : history) {
                writer.write(operation + "\n");
            }
        }
        printLine("Saved the history to " + file);
    }

    private static String getDatabase(int roundNumber) {
        return "round" + roundNumber;
    }

    private static void printLine(String line) {
        System.out.println(HistoryClock.formatTime(System.nanoTime()) + " " + line);
    }
}
