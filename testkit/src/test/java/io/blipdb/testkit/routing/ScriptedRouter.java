package io.blipdb.testkit.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.core.RouterStatus;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A simulated router whose clients a test drives request by request. */
final class ScriptedRouter {
    static final Duration BLIP_DURATION = Duration.ofMillis(500);

    private final RoutedCluster cluster;
    private final SimulatedRouter router;

    ScriptedRouter(String name, RoutedCluster cluster) {
        this(name, cluster, UnaryOperator.identity());
    }

    ScriptedRouter(String name, RoutedCluster cluster, UnaryOperator<FrameSink> sinkDecorator) {
        this.cluster = cluster;
        router = new SimulatedRouter(name, cluster, sinkDecorator);
    }

    /** A transaction that has asked for its node's name cannot be replayed on another node. */
    SimulatedNode findNode(SimulatedClient client) {
        String name = executeRequest(client, "SELECT @@wsrep_node_name").getFirst();
        return cluster.getNodes().getNode(Integer.parseInt(name.substring("node".length())));
    }

    SimulatedClient openClient() {
        cluster.waitUntil(
                () -> router.getCore().getStatus().channels().stream()
                                .filter(RouterStatus.ChannelStatus::isHealthy)
                                .count()
                        >= cluster.getNodes().getNodes().size() - 1,
                () -> "the router has healthy channels");
        CompletableFuture<Response> login = new CompletableFuture<>();
        var opened = new SimulatedClient(router, login::complete);
        assertThat(awaitResponse(login).errorNumber()).as("the login").isZero();
        return opened;
    }

    /** Connects a client without waiting for its login. */
    @CanIgnoreReturnValue
    CompletableFuture<Response> startLogin() {
        CompletableFuture<Response> login = new CompletableFuture<>();
        var _ = new SimulatedClient(router, login::complete);
        return login;
    }

    /** Executes statements that must succeed, and returns the first column of their rows. */
    @CanIgnoreReturnValue
    List<String> executeRequest(SimulatedClient client, String sql) {
        Response response = tryRequest(client, sql);
        assertThat(response.errorNumber()).as("%s: %s", sql, response).isZero();
        return response.values();
    }

    Response tryRequest(SimulatedClient client, String sql) {
        return awaitResponse(sendCommand(client, SimulatedClient.COM_QUERY, sql));
    }

    /** Returns the error number, or 0. The router's repetition of the request follows what node {@code nodeId} has done. */
    int sendWithLateResponse(SimulatedClient client, int nodeId, int command, String argument) {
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

    /** Pauses a node for {@code pauseDuration}, and then runs for {@link #BLIP_DURATION}. */
    void pauseNode(int nodeId, Duration pauseDuration) {
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        cluster.runFor(pauseDuration);
        resume.run();
        cluster.runFor(BLIP_DURATION);
    }

    /** Pauses the router, and returns the action that resumes it. */
    Runnable pause() {
        return router.pause();
    }

    /** Closes the sessions, and then ends the router and closes its sockets, as SIGTERM does. */
    void stop() {
        cluster.waitUntil(router.getCore()::tryCloseSessions, () -> "the nodes know that the sessions are closed");
        router.kill(true);
    }

    /** Stalls the existing channels but no later one, as TCP's backoff does, and returns the action that ends that. */
    Runnable stallChannels() {
        return stallChannels(_ -> true);
    }

    Runnable stallChannels(Predicate<SimulatedChannel> filter) {
        List<Runnable> resumeActions = router.getChannels().stream()
                .filter(filter)
                .map(channel -> ProcessFaults.stallDevice(channel.getConnectionGate()))
                .toList();
        return () -> resumeActions.forEach(Runnable::run);
    }

    void resetChannels() {
        List.copyOf(router.getChannels()).forEach(SimulatedChannel::resetAtRouter);
    }

    RouterStatus getStatus() {
        return router.getCore().getStatus();
    }

    long getFailoverMoveCount() {
        return router.getCore().getStatus().counters().get(RouterCounter.FAILOVER_MOVES);
    }

    static CompletableFuture<Response> sendCommand(SimulatedClient client, int command, String argument) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        client.sendCommand(command, argument.getBytes(UTF_8), response::complete);
        return response;
    }

    Response awaitResponse(CompletableFuture<Response> response) {
        cluster.waitUntil(response::isDone, () -> "the request is answered");
        return response.join();
    }
}
