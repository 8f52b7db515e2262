package io.blipdb.testkit.history.fault;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import io.blipdb.bench.client.Target;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.blipdb.testkit.fault.ClusterStatus;
import io.blipdb.testkit.fault.FaultRun;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.LearnerCounts;
import io.blipdb.testkit.fault.LocalRouters;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.JdbcConnection;
import io.blipdb.testkit.history.client.SqlConnection;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The nodes of a history check, each on a host and a volume of its own. */
public final class CheckedCluster {
    private static final int LOG_RETENTION_MEBIBYTES = 32;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    private final TestHosts hosts;
    private final LocalCluster cluster;
    private final LocalRouters routers;
    private final Target target;
    private final Set<Integer> stoppedNodes = new LinkedHashSet<>();
    private final Multimap<Integer, Range<Long>> killNanosByNode = ArrayListMultimap.create();

    /** Starts the nodes, with a log small enough for {@link #overflowLog}. */
    public CheckedCluster(TestHosts hosts, LearnerCounts learners, int routerCount, Path logDirectory)
            throws IOException, SQLException {
        this.hosts = hosts;
        BlipDbLauncher launcher = new BlipDbLauncher(logDirectory, routerCount);
        cluster = launcher.startNodes(hosts, learners, true, LOG_RETENTION_MEBIBYTES + "MiB");
        if (hosts.getCores().getAllCores().size() < 2 * hosts.getNodeCount()) {
            // With so few cores, the optimizing compilers of restarted nodes would take most of the run's time.
            cluster.getAllNodes()
                    .forEach(node -> node.setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")));
        }
        routers = launcher.startRouters(hosts, cluster);
        Target root = BlipDbLauncher.describeCluster(cluster).target();
        target = new Target(root.endpoints(), root.user(), root.password(), "probe", null);
        target.createDatabase();
        executeSql(0, "CREATE TABLE probe (id INT PRIMARY KEY)");
        executeSql(0, "CREATE TABLE filler (id INT PRIMARY KEY, content LONGBLOB)");
    }

    /** Counts the members and the replicas, which have the first indexes in that order. The standbys follow. */
    public int getNodeCount() {
        return cluster.getServingNodes().size();
    }

    public int getMemberCount() {
        return cluster.getNodes().size();
    }

    public SqlConnection.Factory getConnections(String database) {
        return nodeIndex -> new JdbcConnection(target, nodeIndex, database);
    }

    /** Like {@link #getConnections}, but through the routers if there are any. */
    public SqlConnection.Factory getClientConnections(String database) {
        Target clientTarget = target.withEndpoints(routers.listClientEndpoints());
        return endpointIndex -> new JdbcConnection(clientTarget, endpointIndex, database);
    }

    public boolean isRouted() {
        return !routers.getRouters().isEmpty();
    }

    /** Returns, for each node index, the periods from a SIGKILL to the exit of the process. */
    public Multimap<Integer, Range<Long>> getKillNanosByNode() {
        return ImmutableListMultimap.copyOf(killNanosByNode);
    }

    public Map<String, Long> sumRouterCounters() throws IOException {
        return routers.sumCounters();
    }

    public void executeSql(int nodeIndex, String sql) throws SQLException {
        try (SqlConnection connection = getConnections(target.database()).openConnection(nodeIndex)) {
            connection.executeSql(sql);
        }
    }

    public ClusterStatus queryStatus() throws SQLException {
        return ClusterStatus.query(target);
    }

    /** Sums status variables over all nodes. {@code names} lack the prefix {@code blipdb_}. */
    public Map<String, Long> sumCounters(List<String> names) throws SQLException {
        Map<String, Long> sums = new TreeMap<>();
        for (int nodeIndex = 0; nodeIndex < getNodeCount(); nodeIndex++) {
            Map<String, String> status = ClusterStatus.queryVariables(target, nodeIndex);
            names.forEach(
                    name -> sums.merge(name, Long.parseLong(status.getOrDefault("blipdb_" + name, "0")), Long::sum));
        }
        return sums;
    }

    /** Runs {@code blipdb verify}, which also covers index entries and the catalog. */
    public void compareStores(Violations violations) {
        try {
            SystemCommands.runCommand(
                    System.getProperty("blipdb.home") + "/blipdb",
                    "verify",
                    "--config",
                    getNode(0).getConfig().file());
        } catch (IOException failure) {
            violations.add(Kind.REPLICA_DIVERGENCE, failure.toString());
        }
    }

    /** Returns the space of deleted files to this machine. */
    public void trimVolumes() throws IOException {
        for (LocalNode node : cluster.getAllNodes()) {
            SystemCommands.runCommand(
                    "fstrim", "--quiet-unsupported", node.getConfig().dataDirectory());
        }
    }

    Target getTarget() {
        return target;
    }

    TestHosts getHosts() {
        return hosts;
    }

    LocalNode getNode(int nodeIndex) {
        return cluster.getAllNodes().get(nodeIndex);
    }

    /** A network fault at a member spares its links to learners, which must notice by themselves that it has no quorum. */
    Closeable startFault(FaultType type, int targetIndex) throws IOException {
        List<Long> processIds = new ArrayList<>();
        for (LocalNode node : targetIndex < getMemberCount() ? cluster.getNodes() : cluster.getAllNodes()) {
            processIds.add(node.getPid());
        }
        return FaultRun.startFault(hosts, processIds, type, targetIndex);
    }

    /** Writes more incompressible data than the log retains, into one row. */
    void overflowLog(int nodeIndex, RandomGenerator random) throws SQLException {
        byte[] content = new byte[1 << 20];
        try (SqlConnection connection = getConnections(target.database()).openConnection(nodeIndex)) {
            for (int index = 0; index < 3 * LOG_RETENTION_MEBIBYTES; index++) {
                random.nextBytes(content);
                connection.executeSql("REPLACE INTO filler VALUES (?, ?)", 1, content);
            }
        }
    }

    /** Signals all the nodes before it waits for any. Fails if one has exited by itself. */
    void killNodes(List<Integer> nodeIndexes) throws IOException {
        long signalNanos = System.nanoTime();
        for (int nodeIndex : nodeIndexes) {
            ProcessHandle.of(getNode(nodeIndex).getPid()).ifPresent(ProcessHandle::destroyForcibly);
        }
        for (int nodeIndex : nodeIndexes) {
            getNode(nodeIndex).kill();
            if (stoppedNodes.add(nodeIndex)) {
                killNanosByNode.put(nodeIndex, Range.closed(signalNanos, System.nanoTime()));
            }
        }
    }

    void stopNodes(List<Integer> nodeIndexes) throws IOException {
        for (int nodeIndex : nodeIndexes) {
            getNode(nodeIndex).stop();
        }
        stoppedNodes.addAll(nodeIndexes);
    }

    /** Does not start a node that exited by itself, so that {@link #waitForRecovery} reports it. */
    void startStoppedNodes() throws IOException {
        startNodes(List.copyOf(stoppedNodes));
    }

    void startNodes(List<Integer> nodeIndexes) throws IOException {
        for (int nodeIndex : nodeIndexes) {
            getNode(nodeIndex).start();
            stoppedNodes.remove(nodeIndex);
        }
    }

    /** Waits until each of the nodes commits a write. Readiness alone does not show that, since it outlasts a blip. */
    void waitForRecovery(List<Integer> nodeIndexes) throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int nodeIndex : nodeIndexes) {
            while (true) {
                getNode(nodeIndex).awaitReady(LocalCluster.READY_TIMEOUT);
                try {
                    if (!getNode(nodeIndex).isStandby()) {
                        executeSql(nodeIndex, "INSERT INTO probe SELECT COUNT(*) FROM probe");
                    }
                    break;
                } catch (SQLException failure) {
                    if (stopwatch.elapsed().compareTo(LocalCluster.READY_TIMEOUT) > 0) {
                        throw new IOException(getNode(nodeIndex).getName() + " is ready but does not commit", failure);
                    }
                    Thread.sleep(PROBE_INTERVAL);
                }
            }
        }
    }
}
