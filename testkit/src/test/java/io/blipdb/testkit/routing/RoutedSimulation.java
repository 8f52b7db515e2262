package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.log.LogOptions;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.core.RouterStatus;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.RandomSimulation;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.NetworkProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Applications on two routers under random faults. A broken promise throws {@link IllegalStateException}. */
final class RoutedSimulation implements AutoCloseable {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(4);
    private static final int ROUTER_COUNT = 2;
    private static final int APPLICATION_COUNT = 8;
    private static final int SEGMENT_BYTES = 8 << 10;

    private final Scheduler scheduler;
    private final Severity severity;
    private final RoutedCluster cluster;
    private final UnaryOperator<FrameSink> sinkDecorator;
    private final List<SimulatedRouter> routers = new ArrayList<>();
    private final List<Application> applications = new ArrayList<>();
    private final EffectLedger ledger = new EffectLedger();

    RoutedSimulation(Scheduler scheduler, Trace trace, Severity severity, UnaryOperator<FrameSink> sinkDecorator) {
        this.scheduler = scheduler;
        this.severity = severity;
        this.sinkDecorator = sinkDecorator;
        cluster = new RoutedCluster(scheduler, drawProfile(), trace);
        for (int index = 0; index < ROUTER_COUNT; index++) {
            routers.add(new SimulatedRouter("router" + index, cluster, sinkDecorator));
        }
    }

    /** With {@code callsProcedure}, more applications run, and most of their requests are calls on one hot row. */
    void runFaults(boolean callsProcedure) {
        executeSql(Program.SCHEMA);
        if (callsProcedure) {
            executeSql(Program.PROCEDURE);
        }
        var context = new Application.Context(
                scheduler, cluster.getTrace(), new Program(scheduler.getRandom(), callsProcedure), ledger, severity);
        for (int index = 0; index < APPLICATION_COUNT * (callsProcedure ? 4 : 1); index++) {
            applications.add(new Application("client" + index, context, () -> scheduler.drawElement(routers)));
        }
        var faults = new RoutedFaults(cluster, routers, this::restartRouter, severity);
        cluster.runFor(FAULT_PHASE);
        faults.stop();
        RandomSimulation.recordCounters(cluster.getNodes());
        cluster.waitUntil(cluster.getNodes()::areAllPrimary, () -> "all nodes are primary");
        applications.forEach(Application::stop);
        cluster.waitUntil(
                () -> applications.stream().allMatch(Application::isFinished),
                () -> "every request is answered "
                        + applications.stream()
                                .filter(application -> !application.isFinished())
                                .toList());
        checkEffects();
        checkNothingLeaks();
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void restartRouter(int index) {
        routers.get(index).kill(scheduler.drawChance(0.5));
        applications.forEach(Application::checkRouter);
        recordCounters(routers.get(index));
        routers.set(index, new SimulatedRouter("router" + index, cluster, sinkDecorator));
    }

    /** The locking reads also show that no ended session has kept a lock. */
    private void checkEffects() {
        List<String> values = executeSql("""
                SELECT SUM(balance) FROM test.account FOR UPDATE;
                SELECT CONCAT(id, ' ', execution_count) FROM test.effect;
                SELECT CONCAT(effect_id, ' ', COUNT(*)) FROM test.entry GROUP BY effect_id FOR UPDATE""");
        Map<Integer, Integer> executionCountByRowId = values.stream()
                .skip(1)
                .map(row -> row.split(" ", -1))
                .collect(Collectors.toMap(row -> Integer.valueOf(row[0]), row -> Integer.valueOf(row[1])));
        ledger.checkFinalState(executionCountByRowId, Integer.parseInt(values.getFirst()));
    }

    /** The channels of a killed router remain until they expire, which takes minutes. */
    private void checkNothingLeaks() {
        for (SimulatedRouter router : routers) {
            cluster.waitUntil(
                    () -> router.getCore().getStatus().sessionCount() == 0
                            && router.getCore().getStatus().heldBytes() == 0,
                    () -> router + " holds no session");
            recordCounters(router);
            List<SimulatedChannel> channels = List.copyOf(router.getChannels());
            channels.forEach(SimulatedChannel::resetAtRouter);
            for (var node : cluster.getNodes().getNodes()) {
                ChannelService registry = node.getProcess().getChannels();
                cluster.waitUntil(
                        () -> channels.stream().allMatch(channel -> registry.findFence(channel.getId()) == null),
                        () -> node + " has discarded the closed channels of " + router);
            }
        }
        if (!cluster.getTrace().getCounts().contains(RoutedFaults.ROUTER_KILL_EVENT)) {
            cluster.waitUntil(() -> cluster.countConnections() == 0, () -> "the nodes hold no session");
        }
    }

    private void recordCounters(SimulatedRouter router) {
        router.getCore()
                .getStatus()
                .counters()
                .forEach((counter, count) -> cluster.getTrace().getCounts().add(counter.name(), count.intValue()));
    }

    private List<String> executeSql(String sql) {
        SimulatedRouter router = routers.getFirst();
        cluster.waitUntil(
                () -> router.getCore().getStatus().channels().stream().allMatch(RouterStatus.ChannelStatus::isHealthy)
                        && !router.getChannels().isEmpty(),
                () -> "all channels are healthy");
        CompletableFuture<Response> login = new CompletableFuture<>();
        var client = new SimulatedClient(router, login::complete);
        waitForSuccess(login, "the login");
        CompletableFuture<Response> response = new CompletableFuture<>();
        client.sendCommand(SimulatedClient.COM_QUERY, sql.getBytes(UTF_8), response::complete);
        waitForSuccess(response, sql);
        client.disconnect();
        return response.join().values();
    }

    private void waitForSuccess(CompletableFuture<Response> response, String description) {
        cluster.waitUntil(response::isDone, () -> description + " is answered");
        checkState(response.join().errorNumber() == 0, "%s got %s", description, response.join());
    }

    /** A short log and a short eviction timeout make full copies common. */
    private ClusterProfile drawProfile() {
        long latencyNanos = scheduler.drawNanos(0.1, 3);
        return new ClusterProfile(
                Collections.nCopies(scheduler.drawElement(List.of(3, 3, 5)), 1),
                new NetworkProfile(latencyNanos, NetworkProfile.RELIABLE.bytesPerSecond(), 0),
                false,
                scheduler.drawNanos(0.2, 5),
                new LogOptions(
                        SEGMENT_BYTES, severity != Severity.BLIPS && scheduler.drawChance(0.5) ? 0 : Long.MAX_VALUE, 0),
                severity == Severity.BLIPS
                        ? GroupConfig.DEFAULT_EVICTION_TIMEOUT
                        : Duration.ofMillis(scheduler.drawElement(List.of(600, 3000))),
                1 << 20,
                false);
    }
}
