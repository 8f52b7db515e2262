package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.audit.AuditSinks;
import io.blipdb.sql.ddl.CatalogService;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.SimulationContext;
import io.blipdb.testkit.simulation.cluster.ThreadSafeBroadcasts;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedEventLoop;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.Progress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Three simulated nodes with the SQL layer on top, on the thread that creates them. Schema changes and id
 * reservations block real threads, so their timing is all that does not follow from the seed.
 */
final class SqlCluster implements AutoCloseable {
    static final int MEMBER_COUNT = 3;

    private static final long LATENCY_NANOS = MICROSECONDS.toNanos(100);
    private static final Duration DEFAULT_EVICTION_TIMEOUT = Duration.ofMillis(600);
    private static final Duration POLL_INTERVAL = Duration.ofNanos(LATENCY_NANOS / 2);
    private static final Duration UNTHROTTLED_WAIT = Duration.ofMillis(50);
    private static final Duration THROTTLED_POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** A round has about ten steps, each with a random delay whose mean is the latency. This is less than half a tick. */
    private static final Duration LOG_ROUND_TIME = Duration.ofNanos(40 * LATENCY_NANOS);

    private final Duration evictionTimeout;
    private final @Nullable AuditSinks audit;
    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final List<SqlEngine> engines = new ArrayList<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();

    SqlCluster(long seed) {
        this(seed, UnaryOperator.identity());
    }

    SqlCluster(long seed, UnaryOperator<Variant> variantDecorator) {
        this(seed, variantDecorator, DEFAULT_EVICTION_TIMEOUT);
    }

    SqlCluster(long seed, UnaryOperator<Variant> variantDecorator, Duration evictionTimeout) {
        this(seed, variantDecorator, evictionTimeout, null);
    }

    /** All nodes write their audit records to {@code audit}. */
    SqlCluster(
            long seed, UnaryOperator<Variant> variantDecorator, Duration evictionTimeout, @Nullable AuditSinks audit) {
        this.evictionTimeout = evictionTimeout;
        this.audit = audit;
        scheduler = new Scheduler(seed);
        Variant variant = variantDecorator.apply(new ThreadSafeBroadcasts(scheduler));
        cluster = new SimulatedCluster(new SimulationContext(
                scheduler, createProfile(), variant, new Trace(scheduler, null), new RowDeltaEvaluator()));
        cluster.getNodes().forEach(cluster::startNode);
        Progress.awaitCondition(scheduler, "the cluster has formed", cluster::areAllPrimary, cluster);
        cluster.getNodes().forEach(node -> engines.add(createEngine(node)));
    }

    private SqlEngine createEngine(SimulatedNode node) {
        var options = new SqlEngineOptions(
                node.toString(),
                "",
                2,
                Duration.ofHours(1),
                Path.of(System.getProperty("java.io.tmpdir")),
                new SecretCipher("test"),
                null,
                audit);
        return new SqlEngine(node.getProcess().getTransactionManager(), options, Map::of);
    }

    SimulatedConnection openConnection(int nodeId) {
        return openConnection(nodeId, "root");
    }

    SimulatedConnection openConnection(int nodeId, String user) {
        SimulatedConnection connection = createConnection(nodeId, engines.get(nodeId)::openSession);
        Login.Result result = awaitResult(connection.logIn(user));
        checkState(result instanceof Login.Accepted, "The login ended with %s", result);
        return connection;
    }

    /** Returns a connection with an existing id, whose session has yet to import its settings. */
    SimulatedConnection reopenConnection(int nodeId, long connectionId) {
        return createConnection(nodeId, client -> engines.get(nodeId).openSession(client, connectionId));
    }

    private SimulatedConnection createConnection(int nodeId, Function<Client, Session> sessionFactory) {
        var connection = new SimulatedConnection(
                sessionFactory,
                new SimulatedEventLoop(
                        scheduler, cluster.getNode(nodeId).getProcess().getClientThread()));
        engines.get(nodeId).registerSession(connection.getSession());
        connections.add(connection);
        return connection;
    }

    TransactionManager getTransactionManager(int nodeId) {
        return cluster.getNode(nodeId).getProcess().getTransactionManager();
    }

    LockManager getLockManager(int nodeId) {
        return cluster.getNode(nodeId).getProcess().getLocks();
    }

    CatalogService getCatalogService(int nodeId) {
        return engines.get(nodeId).getCatalogService();
    }

    /** Executes a statement that must succeed. */
    @CanIgnoreReturnValue
    Response executeStatement(SimulatedConnection connection, String sql) {
        Response response = awaitResult(connection.submitStatement(sql));
        checkState(response.errorNumber() == 0, "%s: %s", sql, response);
        return response;
    }

    /** Executes statements that a semicolon and whitespace separate. All must succeed. Returns the last response. */
    @CanIgnoreReturnValue
    Response executeScript(SimulatedConnection connection, String script) {
        List<Response> responses = new ArrayList<>();
        for (String sql : script.split(";\\s+", -1)) {
            responses.add(executeStatement(connection, sql));
        }
        return responses.getLast();
    }

    /** Returns once {@code sql} has ended or waits for a lock. */
    CompletableFuture<Response> startStatement(SimulatedConnection connection, String sql) {
        CompletableFuture<Response> response = connection.submitStatement(sql);
        runUntil(response::isDone, Duration.ofMillis(100));
        return response;
    }

    /** Executes {@code sql}, and returns its error number, or 0. */
    int tryStatement(SimulatedConnection connection, String sql) {
        return awaitResult(connection.submitStatement(sql)).errorNumber();
    }

    /** Submits {@code sql}, and runs until it has changed the catalog of node {@code nodeId}. Returns the future response. */
    CompletableFuture<Response> submitUntilCatalogChanges(SimulatedConnection connection, int nodeId, String sql) {
        TransactionManager manager = getTransactionManager(nodeId);
        long catalogVersion = manager.getLocalCatalogVersion();
        CompletableFuture<Response> response = connection.submitStatement(sql);
        checkState(waitUntil(() -> manager.getLocalCatalogVersion() > catalogVersion), "%s did not commit", sql);
        return response;
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        checkState(waitUntil(future::isDone), "No response within %s: %s", TIMEOUT, cluster);
        return future.join();
    }

    /** Returns whether {@code condition} became true. A long wait slows virtual time, so that real threads keep up. */
    boolean waitUntil(BooleanSupplier condition) {
        long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
        runUntil(condition, UNTHROTTLED_WAIT);
        while (!condition.getAsBoolean() && scheduler.getNowNanos() < deadlineNanos) {
            LockSupport.parkNanos(LATENCY_NANOS);
            scheduler.runFor(THROTTLED_POLL_INTERVAL);
        }
        return condition.getAsBoolean();
    }

    /** Runs until {@code condition} is true, or for {@code timeout} of virtual time. */
    void runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = scheduler.getNowNanos() + timeout.toNanos();
        while (!condition.getAsBoolean() && scheduler.getNowNanos() < deadlineNanos) {
            scheduler.runFor(POLL_INTERVAL);
            waitForWorkers();
        }
    }

    /**
     * Runs until each node has had its next tick, and then for one round through the log. The setup leaves the ticks at
     * an arbitrary phase, so a fixed duration would contain a varying number of such steps.
     */
    void runTick() {
        Map<NodeProcess, Long> initialCounts = cluster.getNodes().stream()
                .map(SimulatedNode::getProcess)
                .collect(Collectors.toMap(Function.identity(), NodeProcess::getTickCount));
        initialCounts.forEach((process, count) -> runUntil(() -> process.getTickCount() > count, TIMEOUT));
        runLogRound();
    }

    /** Runs for one round through the log, after which a weak lock or a release that no statement awaits has taken effect. */
    void runLogRound() {
        runUntil(() -> false, LOG_ROUND_TIME);
    }

    /** Like {@link #waitUntil}, with virtual time no faster than real time, by which schema changes poll and recover. */
    boolean waitInRealTime(BooleanSupplier condition) {
        runInRealTime(condition, TIMEOUT);
        return condition.getAsBoolean();
    }

    void runInRealTime(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = scheduler.getNowNanos() + timeout.toNanos();
        while (!condition.getAsBoolean() && scheduler.getNowNanos() < deadlineNanos) {
            LockSupport.parkNanos(THROTTLED_POLL_INTERVAL.toNanos());
            scheduler.runFor(THROTTLED_POLL_INTERVAL);
        }
    }

    /** Keeps all nodes from continuing an abandoned schema change, which they would do after a real-time delay. */
    void stopSchemaChangeRecovery() {
        awaitResult(CompletableFuture.runAsync(
                () -> engines.forEach(engine -> engine.getCatalogService().close()), Thread::startVirtualThread));
    }

    /** Keeps a node from applying commits until the returned action runs. */
    Runnable stallApply(int nodeId) {
        cluster.getNode(nodeId).getStoreDevice().suspend();
        return cluster.getNode(nodeId).getStoreDevice()::resume;
    }

    /** Keeps a node from validating large or old transactions until the returned action runs. */
    Runnable stallWorker(int nodeId) {
        return cluster.getNode(nodeId).getProcess().stallWorker();
    }

    /** Pauses a node until the returned action runs. */
    Runnable pauseNode(int nodeId) {
        return ProcessFaults.pauseNode(cluster.getNode(nodeId));
    }

    /** Pauses a node until the others have evicted it. The returned action resumes it, and does not wait. */
    Runnable pauseUntilEvicted(int nodeId) {
        Runnable resume = pauseNode(nodeId);
        TransactionManager peer =
                cluster.getNode((nodeId + 1) % MEMBER_COUNT).getProcess().getTransactionManager();
        Progress.awaitCondition(scheduler, "the paused node is evicted", () -> !peer.isMemberInView(nodeId), cluster);
        return resume;
    }

    /** Cuts the power of a node without connections, starts it at once, and returns when all nodes are primary. */
    void rebootNode(int nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        awaitResult(CompletableFuture.runAsync(engines.get(nodeId)::close, Thread::startVirtualThread));
        node.losePower();
        cluster.startNode(node);
        Progress.awaitCondition(scheduler, "all nodes are primary", cluster::areAllPrimary, cluster);
        engines.set(nodeId, createEngine(node));
    }

    /** Removes a node from the configuration, and returns once the next node has applied the view without it. */
    void removeMember(int nodeId) {
        var peer = cluster.getNode((nodeId + 1) % MEMBER_COUNT).getProcess();
        awaitResult(peer.getGroup()
                .reconfigure(cluster.findConfiguredMembers().stream()
                        .filter(member -> member.id() != nodeId)
                        .toList()));
        Progress.awaitCondition(
                scheduler,
                "the node has left the view",
                () -> !peer.getTransactionManager().isMemberInView(nodeId),
                cluster);
    }

    /** Cuts a node off until the returned action runs. */
    Runnable isolateNode(int nodeId) {
        return new NetworkFaults(cluster).isolateNode(cluster.getNode(nodeId));
    }

    /** Cuts a node off until it has left the primary component. The returned action lets it rejoin. */
    Runnable evictNode(int nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        Runnable repair = isolateNode(nodeId);
        Progress.awaitCondition(scheduler, "the isolated node is not primary", () -> !node.isPrimary(), cluster);
        return () -> {
            repair.run();
            // The others may evict the node after it has noticed the repair.
            scheduler.runFor(evictionTimeout);
            Progress.awaitCondition(scheduler, "all nodes are primary", cluster::areAllPrimary, cluster);
        };
    }

    @Override
    public void close() {
        connections.forEach(SimulatedConnection::disconnect);
        // An engine waits for its threads, which may wait for the simulation.
        awaitResult(CompletableFuture.runAsync(() -> engines.forEach(SqlEngine::close), Thread::startVirtualThread));
        cluster.close();
    }

    /** A statement that is planned or executed on a worker takes no virtual time. */
    private void waitForWorkers() {
        for (SqlEngine engine : engines) {
            while (engine.hasRunningWorker()) {
                LockSupport.parkNanos(LATENCY_NANOS);
            }
        }
    }

    private ClusterProfile createProfile() {
        ClusterProfile defaults = ClusterProfile.createDefault(MEMBER_COUNT);
        return new ClusterProfile(
                defaults.weights(),
                new NetworkProfile(LATENCY_NANOS, NetworkProfile.RELIABLE.bytesPerSecond(), 0),
                false,
                LATENCY_NANOS,
                defaults.log(),
                evictionTimeout,
                defaults.certificationWindowBytes(),
                false);
    }
}
