package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a router's client notices the fault of one node. All times are virtual. */
@Timeout(300)
class RouterKnownIssuesTest {
    private static final int NODE_COUNT = 3;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    @BeforeEach
    void createSchema() {
        router.executeRequest(router.openClient(), """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100), (2, 100)""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TEMPORARY TABLE shop.cart (id INT)", "LOCK TABLES shop.seat READ"})
    @ExpectedFailure(issue = "pinned_session_is_closed", message = "after the crash.*but was: -1")
    void sessionOutlivesTheCrashOfItsNode(String request) {
        SimulatedClient client = router.openClient();
        router.executeRequest(client, request);
        findNode(client).kill();

        assertThat(router.tryRequest(client, "SELECT price FROM shop.seat").errorNumber())
                .as("the error after the crash")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TEMPORARY TABLE shop.cart (id INT)", "LOCK TABLES shop.seat READ"})
    @ExpectedFailure(issue = "pinned_session_is_closed", message = "after the shutdown.*but was: -1")
    void sessionOutlivesTheShutdownOfItsNode(String request) {
        SimulatedClient client = router.openClient();
        router.executeRequest(client, request);
        SqlProcess process = cluster.getProcess(findNodeId(client));
        process.startDraining();
        cluster.waitUntil(() -> process.getConnectionCount() == 0, () -> "the node has drained");

        assertThat(router.tryRequest(client, "SELECT price FROM shop.seat").errorNumber())
                .as("the error after the shutdown")
                .isZero();
    }

    @Test
    @ExpectedFailure(issue = "routed_process_list_waits", message = "the duration of SHOW PROCESSLIST")
    void processListDoesNotWaitForANodeThatHasJustBecomeSilent() {
        SimulatedClient client = router.openClient();
        var _ = ProcessFaults.pauseNode(cluster.getNodes().getNode((findNodeId(client) + 1) % NODE_COUNT));
        long startNanos = scheduler.getNowNanos();
        router.executeRequest(client, "SHOW VARIABLES LIKE 'autocommit'");
        long localNanos = scheduler.getNowNanos() - startNanos;

        router.executeRequest(client, "SHOW PROCESSLIST");

        assertThat(scheduler.getNowNanos() - startNanos - localNanos)
                .as("the duration of SHOW PROCESSLIST")
                .isLessThanOrEqualTo(2 * localNanos);
    }

    @Test
    @ExpectedFailure(issue = "pinned_session_is_closed", message = "the error of the waiter.*but was: -1")
    void waiterForANamedLockOutlivesTheCrashOfItsNode() {
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, "DO GET_LOCK('job', 0)");
        SimulatedClient waiter = router.openClient();
        SimulatedNode node = findNode(waiter);
        CompletableFuture<Response> wait = ScriptedRouter.sendCommand(waiter, COM_QUERY, "SELECT GET_LOCK('job', 5)");
        cluster.runFor(Duration.ofMillis(100));
        node.kill();

        assertThat(router.awaitResponse(wait).errorNumber())
                .as("the error of the waiter")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ ONLY", "WITH CONSISTENT SNAPSHOT"})
    @ExpectedFailure(issue = "read_only_transaction_fails_in_crash", message = "the error of the read.*but was: 1213")
    void readOnlyTransactionOutlivesTheCrashOfItsNode(String characteristic) {
        SimulatedClient reader = router.openClient();
        SimulatedNode node = findNode(reader);
        router.executeRequest(reader, "START TRANSACTION " + characteristic + "; SELECT price FROM shop.seat");
        router.executeRequest(router.openClient(), "UPDATE shop.seat SET price = 200");
        node.kill();

        assertThat(router.tryRequest(reader, "SELECT price FROM shop.seat").errorNumber())
                .as("the error of the read")
                .isZero();
    }

    @Test
    void insertWithManyWarningsOutlivesTheCrashOfItsNode() {
        assertInsertOutlivesCrash(200);
    }

    @Test
    void insertWithFewWarningsOutlivesTheCrashOfItsNode() {
        assertInsertOutlivesCrash(2);
    }

    /** The bug needs no router, only a connection that streams its results. */
    @Test
    @ExpectedFailure(issue = "streamed_read_waits_beyond_limit", message = "the error of the read.*but was: 1205")
    void largeResultIgnoresAnInsertBeyondItsLimit() {
        router.executeRequest(router.openClient(), "BEGIN; INSERT INTO shop.seat VALUES (3, 100)");
        SimulatedClient reader = router.openClient();
        router.executeRequest(
                reader, "SET innodb_lock_wait_timeout = 1, transaction_isolation = 'READ-COMMITTED'; BEGIN");
        String read = "SELECT id, REPEAT('x', 3000000) FROM shop.seat ORDER BY id LIMIT 2 FOR UPDATE";

        assertThat(router.tryRequest(reader, read).errorNumber())
                .as("the error of the read")
                .isZero();
    }

    private void assertInsertOutlivesCrash(int duplicateCount) {
        SimulatedClient writer = router.openClient();
        SimulatedNode node = findNode(writer);
        List<Runnable> resumeActions = cluster.getNodes().getNodes().stream()
                .map(member -> ProcessFaults.stallDevice(member.getLogDevice()))
                .toList();
        CompletableFuture<Response> insert = ScriptedRouter.sendCommand(
                writer,
                COM_QUERY,
                "INSERT IGNORE INTO shop.seat VALUES " + "(1, 100), ".repeat(duplicateCount) + "(3, 100)");
        cluster.runFor(Duration.ofMillis(10));
        node.kill();
        resumeActions.forEach(Runnable::run);

        assertThat(router.awaitResponse(insert).errorNumber())
                .as("the error of the insert")
                .isZero();
    }

    private SimulatedNode findNode(SimulatedClient client) {
        return cluster.getNodes().getNode(findNodeId(client));
    }

    /** A transaction that has asked for its node's name cannot be replayed on another node. */
    private int findNodeId(SimulatedClient client) {
        String name = router.executeRequest(client, "SELECT @@wsrep_node_name").getFirst();
        return Integer.parseInt(name.substring("node".length()));
    }
}
