package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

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

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    @BeforeEach
    void createSchema() {
        router.executeRequest(router.openClient(), """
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
        SimulatedClient client = router.openClient();
        router.executeRequest(client, request);
        findNode(client).kill();

        assertThat(router.tryRequest(client, "SELECT price FROM shop.seat").errorNumber())
                .as("the error after the crash")
                .isZero();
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

    @Test
    @ExpectedFailure(issue = "read_only_transaction_fails_in_crash", message = "the error of the read.*but was: 1213")
    void readOnlyTransactionOutlivesTheCrashOfItsNode() {
        SimulatedClient reader = router.openClient();
        SimulatedNode node = findNode(reader);
        router.executeRequest(reader, "START TRANSACTION READ ONLY; SELECT price FROM shop.seat");
        router.executeRequest(router.openClient(), "UPDATE shop.seat SET price = 200");
        node.kill();

        assertThat(router.tryRequest(reader, "SELECT price FROM shop.seat").errorNumber())
                .as("the error of the read")
                .isZero();
    }

    /** The blip brings more sessions to one node than the 1,000 that it admits, and idle ones never leave. */
    @Test
    @ExpectedFailure(issue = "blip_causes_too_many_connections", message = "the logins after the blip.*1040")
    void loginsSucceedAfterABlipWhileTheClusterHasCapacity() {
        for (int routerIndex = 0; routerIndex < 11; routerIndex++) {
            var otherRouter = new ScriptedRouter("router" + routerIndex, cluster);
            for (int index = 0; index < 100; index++) {
                var _ = otherRouter.openClient();
            }
        }
        List<Runnable> repairs = Stream.of(1, 2)
                .map(nodeId ->
                        ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses()))
                .toList();
        cluster.runFor(Duration.ofMillis(500));
        repairs.forEach(Runnable::run);
        cluster.runFor(Duration.ofSeconds(5));

        assertThatCode(() -> Stream.generate(router::openClient).limit(50).toList())
                .as("the logins after the blip")
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure(
            issue = "move_during_transaction_end_gives_1213",
            message = "the error of the request.*but was: 1213")
    void requestThatEndsATransactionSurvivesALateResponse() {
        SimulatedClient client = router.openClient();
        int nodeId = findNode(client).getId();
        router.executeRequest(client, "BEGIN; UPDATE shop.seat SET price = 0 WHERE id = 1");

        assertThat(router.sendWithLateResponse(client, nodeId, COM_QUERY, "SET @cart = 1; ROLLBACK"))
                .as("the error of the request")
                .isZero();
    }

    /** A transaction that has asked for its node's name cannot be replayed on another node. */
    private SimulatedNode findNode(SimulatedClient client) {
        String name = router.executeRequest(client, "SELECT @@wsrep_node_name").getFirst();
        return cluster.getNodes().getNode(Integer.parseInt(name.substring("node".length())));
    }
}
