package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.router.core.RouterStatus;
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
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

    private final SimulatedRouter router = new SimulatedRouter("router", cluster, UnaryOperator.identity());

    @BeforeEach
    void createSchema() {
        cluster.waitUntil(
                () -> !router.getChannels().isEmpty()
                        && router.getCore().getStatus().channels().stream()
                                .allMatch(RouterStatus.ChannelStatus::isHealthy),
                () -> "all channels are healthy");
        executeRequest(openClient(), """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100), (2, 100)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TEMPORARY TABLE shop.cart (id INT)",
                "LOCK TABLES shop.seat READ",
                "START TRANSACTION WITH CONSISTENT SNAPSHOT"
            })
    @ExpectedFailure(issue = "pinned_session_is_closed", message = "after the crash.*but was: -1")
    void sessionOutlivesTheCrashOfItsNode(String request) {
        SimulatedClient client = openClient();
        executeRequest(client, request);
        findNode(client).kill();

        assertThat(tryRequest(client, "SELECT price FROM shop.seat").errorNumber())
                .as("the error after the crash")
                .isZero();
    }

    @Test
    @ExpectedFailure(issue = "pinned_session_is_closed", message = "the error of the waiter.*but was: -1")
    void waiterForANamedLockOutlivesTheCrashOfItsNode() {
        SimulatedClient holder = openClient();
        executeRequest(holder, "DO GET_LOCK('job', 0)");
        SimulatedClient waiter = openClient();
        SimulatedNode node = findNode(waiter);
        CompletableFuture<Response> wait = submitRequest(waiter, "SELECT GET_LOCK('job', 5)");
        cluster.runFor(Duration.ofMillis(100));
        node.kill();

        assertThat(awaitResponse(wait).errorNumber())
                .as("the error of the waiter")
                .isZero();
    }

    @Test
    @ExpectedFailure(issue = "read_only_transaction_fails_in_crash", message = "the error of the read.*but was: 1213")
    void readOnlyTransactionOutlivesTheCrashOfItsNode() {
        SimulatedClient reader = openClient();
        SimulatedNode node = findNode(reader);
        executeRequest(reader, "START TRANSACTION READ ONLY; SELECT price FROM shop.seat");
        executeRequest(openClient(), "UPDATE shop.seat SET price = 200");
        node.kill();

        assertThat(tryRequest(reader, "SELECT price FROM shop.seat").errorNumber())
                .as("the error of the read")
                .isZero();
    }

    /** Each node pauses for 150 ms in 1.8 s, so a direct connection would have its answer after about 3 s. */
    @Test
    @ExpectedFailure(issue = "repeated_moves_starve_transaction", message = "answered within 18 s")
    void longRequestIsAnsweredWhileTheNodesPauseInTurn() {
        executeRequest(openClient(), "BEGIN; SELECT * FROM shop.seat FOR UPDATE");
        CompletableFuture<Response> update =
                submitRequest(openClient(), "SET innodb_lock_wait_timeout = 3; UPDATE shop.seat SET price = 0");
        for (int index = 0; index < 30 && !update.isDone(); index++) {
            pauseNode(cluster.getNodes().getNode(index % NODE_COUNT), Duration.ofMillis(150));
            cluster.runFor(Duration.ofMillis(450));
        }

        assertThat(update.isDone()).as("answered within 18 s").isTrue();
    }

    /** The blip brings more sessions to one node than the 1,000 that it admits, and idle ones never leave. */
    @Test
    @ExpectedFailure(issue = "blip_causes_too_many_connections", message = "the errors of the logins.*1040")
    void loginsSucceedAfterABlipWhileTheClusterHasCapacity() {
        for (int routerIndex = 0; routerIndex < 11; routerIndex++) {
            var otherRouter = new SimulatedRouter("router" + routerIndex, cluster, UnaryOperator.identity());
            for (int index = 0; index < 100; index++) {
                checkState(logIn(otherRouter).errorNumber() == 0, "A login before the blip failed");
            }
        }
        List<Runnable> repairs = Stream.of(1, 2)
                .map(nodeId ->
                        ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses()))
                .toList();
        cluster.runFor(Duration.ofMillis(500));
        repairs.forEach(Runnable::run);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(Stream.generate(() -> logIn(router).errorNumber()).limit(50))
                .as("the errors of the logins")
                .containsOnly(0);
    }

    private Response logIn(SimulatedRouter target) {
        var login = new CompletableFuture<Response>();
        var _ = new SimulatedClient(target, login::complete);
        return awaitResponse(login);
    }

    private void pauseNode(SimulatedNode node, Duration duration) {
        Runnable resume = ProcessFaults.pauseNode(node);
        cluster.runFor(duration);
        resume.run();
    }

    private SimulatedClient openClient() {
        var login = new CompletableFuture<Response>();
        var client = new SimulatedClient(router, login::complete);
        checkState(awaitResponse(login).errorNumber() == 0, "The login got %s", login.join());
        return client;
    }

    /** A transaction that has asked for its node's name cannot be replayed on another node. */
    private SimulatedNode findNode(SimulatedClient client) {
        String name =
                executeRequest(client, "SELECT @@wsrep_node_name").values().getFirst();
        return cluster.getNodes().getNode(Integer.parseInt(name.substring("node".length())));
    }

    /** Executes statements that must succeed. */
    @CanIgnoreReturnValue
    private Response executeRequest(SimulatedClient client, String sql) {
        Response response = tryRequest(client, sql);
        checkState(response.errorNumber() == 0, "%s got %s", sql, response);
        return response;
    }

    private Response tryRequest(SimulatedClient client, String sql) {
        return awaitResponse(submitRequest(client, sql));
    }

    private static CompletableFuture<Response> submitRequest(SimulatedClient client, String sql) {
        var response = new CompletableFuture<Response>();
        client.sendCommand(SimulatedClient.COM_QUERY, sql.getBytes(UTF_8), response::complete);
        return response;
    }

    private Response awaitResponse(CompletableFuture<Response> response) {
        cluster.waitUntil(response::isDone, () -> "the request is answered");
        return response.join();
    }
}
