package io.blipdb.testkit.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One routed session, and one fault of its node or route at a chosen moment. */
@Timeout(300)
class SessionMoveFaultTest {
    private static final int MEMBER_COUNT = 3;
    private static final int COM_RESET_CONNECTION = 0x1F;
    private static final Duration BLIP_DURATION = Duration.ofMillis(500);

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(MEMBER_COUNT), new Trace(scheduler, null));

    private final SimulatedRouter router = new SimulatedRouter("router", cluster, UnaryOperator.identity());
    private final SimulatedClient client = openClient();

    SessionMoveFaultTest() {
        execute(client, """
                CREATE DATABASE test; USE test;
                CREATE TABLE job (id INT PRIMARY KEY, status INT); INSERT INTO job VALUES (1, 0)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO GET_LOCK('job', 0); BEGIN; SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); UPDATE job SET status = 1"
            })
    void idleHolderKeepsItsNamedLockBeyondTheEvictionOfItsNode(String sql) {
        execute(client, sql);
        int nodeId = findClientNodeId();
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        SimulatedNode peer = cluster.getNodes().getNode((nodeId + 1) % MEMBER_COUNT);
        cluster.waitUntil(
                () -> !peer.getProcess().getTransactionManager().isMemberInView(nodeId), () -> "the node is evicted");

        List<String> otherResult = execute(openClient(), "SELECT GET_LOCK('job', 0)");
        resume.run();

        assertThat(otherResult).containsExactly("0");
        assertThat(execute(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()")).containsExactly("1");
    }

    @Test
    void namedLockSurvivesALateResponseAfterWhichItsHolderCannotMove() {
        execute(client, "DO GET_LOCK('job', 0)");

        assertThat(sendWithLateResponse(SimulatedClient.COM_QUERY, "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
                .isZero();
        assertThat(execute(client, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    @Test
    void resetOfANamedLockHolderSurvivesALateResponse() {
        execute(client, "DO GET_LOCK('job', 0)");

        assertThat(sendWithLateResponse(COM_RESET_CONNECTION, "")).isZero();
        assertThat(execute(openClient(), "SELECT GET_LOCK('job', -1)")).containsExactly("1");
    }

    @Test
    void variableKeepsItsReplayedValueAtTheNextMove() {
        execute(client, "BEGIN; SELECT status INTO @status FROM job WHERE id = 1; INSERT INTO job VALUES (2, 0)");
        int firstNodeId = findClientNodeId();
        SimulatedClient other = openClient();
        execute(other, "UPDATE test.job SET status = 7 WHERE id = 1");
        other.disconnect();
        pauseForBlip(firstNodeId);
        assertThat(execute(client, "COMMIT; SELECT @status")).containsExactly("7");

        pauseForBlip(findClientNodeId());
        assertThat(execute(client, "SELECT @status")).containsExactly("7");
    }

    @Test
    @ExpectedFailure(issue = "transaction_pinned_after_external_effect", message = "the outcome of COMMIT")
    void idleTransactionAfterAnExternalEffectOutlivesItsNode() {
        execute(client, "BEGIN; INSERT INTO job VALUES (2, 0); SET GLOBAL long_query_time = 5");
        SimulatedNode node = cluster.getNodes().getNode(findClientNodeId());
        node.kill();
        cluster.runFor(BLIP_DURATION);

        assertThat(awaitResponse(sendCommand(client, SimulatedClient.COM_QUERY, "COMMIT"))
                        .errorNumber())
                .as("the outcome of COMMIT")
                .isIn(0, 1213);
    }

    /** Returns the error number, or 0. The router's repetition of the request follows what the first node has done. */
    private int sendWithLateResponse(int command, String argument) {
        int nodeId = findClientNodeId();
        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        CompletableFuture<Response> response = sendCommand(client, command, argument);
        for (long millis = 0; millis < BLIP_DURATION.toMillis(); millis++) {
            cluster.runFor(Duration.ofMillis(1));
            // Locks are released on a thread that the simulation does not schedule.
            LockSupport.parkNanos(200_000);
        }
        resume.run();
        return awaitResponse(response).errorNumber();
    }

    private void pauseForBlip(int nodeId) {
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        cluster.runFor(BLIP_DURATION);
        resume.run();
        cluster.runFor(BLIP_DURATION);
    }

    /** {@code client} must be the only one. */
    private int findClientNodeId() {
        cluster.waitUntil(() -> cluster.countConnections() == 1, () -> "the nodes hold one session");
        return IntStream.range(0, MEMBER_COUNT)
                .filter(nodeId -> cluster.getProcess(nodeId).getConnectionCount() > 0)
                .findFirst()
                .orElseThrow();
    }

    private SimulatedClient openClient() {
        cluster.waitUntil(
                () -> router.getCore().getStatus().channels().stream()
                                .filter(RouterStatus.ChannelStatus::isHealthy)
                                .count()
                        >= MEMBER_COUNT - 1,
                () -> "the router has healthy channels");
        CompletableFuture<Response> login = new CompletableFuture<>();
        var opened = new SimulatedClient(router, login::complete);
        assertThat(awaitResponse(login).errorNumber()).isZero();
        return opened;
    }

    private List<String> execute(SimulatedClient target, String sql) {
        Response response = awaitResponse(sendCommand(target, SimulatedClient.COM_QUERY, sql));
        assertThat(response.errorNumber()).as("%s: %s", sql, response).isZero();
        return response.values();
    }

    private static CompletableFuture<Response> sendCommand(SimulatedClient target, int command, String argument) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        target.sendCommand(command, argument.getBytes(UTF_8), response::complete);
        return response;
    }

    private Response awaitResponse(CompletableFuture<Response> response) {
        cluster.waitUntil(response::isDone, () -> "the request is answered");
        return response.join();
    }
}
