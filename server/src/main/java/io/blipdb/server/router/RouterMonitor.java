package io.blipdb.server.router;

import com.sun.net.httpserver.HttpExchange;
import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.core.RouterStatus;
import io.blipdb.router.core.RouterStatus.ChannelStatus;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.server.admin.AdminServer;
import io.blipdb.server.admin.Response;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The readiness and the Prometheus metrics of a router, summed over its threads. */
final class RouterMonitor implements AdminServer.Endpoint {
    private static final String PREFIX = "blipdb_router_";
    private static final double NANOS_PER_SECOND = 1e9;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Supplier<List<RouterStatus>> statusSource;

    /** The status that the current scrape reports. */
    private List<RouterStatus> threads = List.of();

    RouterMonitor(Supplier<List<RouterStatus>> statusSource) {
        this.statusSource = statusSource;
        for (RouterCounter counter : RouterCounter.values()) {
            CounterWithCallback.builder()
                    .name(PREFIX + counter.name().toLowerCase(Locale.ROOT) + "_total")
                    .help(counter.getDescription() + ".")
                    .callback(callback ->
                            callback.call(sumThreads(status -> status.counters().getOrDefault(counter, 0L))))
                    .register(registry);
        }
        addGauge("sessions", "Open client connections.", RouterStatus::sessionCount);
        addGauge("session_bytes", "Memory of the sessions' state, records and buffers.", RouterStatus::heldBytes);
        addNodeGauge(
                "node_healthy",
                "1 if the node takes new sessions.",
                channels -> channels.stream().anyMatch(ChannelStatus::isHealthy) ? 1 : 0);
        addNodeGauge(
                "node_sessions",
                "Sessions that run on the node.",
                channels ->
                        channels.stream().mapToInt(ChannelStatus::sessionCount).sum());
        addNodeGauge(
                "node_latency_seconds",
                "Recent mean time of a round trip to the node and a read barrier there, on its slowest channel.",
                channels -> findMaxSeconds(channels, ChannelStatus::latencyNanos));
        addNodeGauge(
                "node_round_trip_seconds",
                "Recent mean time of a round trip to an event loop of the node, on its slowest channel.",
                channels -> findMaxSeconds(channels, ChannelStatus::roundTripNanos));
        GaugeWithCallback.builder()
                .name(PREFIX + "pool_healthy_nodes")
                .help("Nodes of the pool that take new sessions.")
                .labelNames("pool")
                .callback(callback -> threads.stream()
                        .collect(Collectors.groupingBy(RouterStatus::poolName))
                        .forEach((pool, statuses) -> callback.call((double) countHealthyNodes(statuses), pool)))
                .register(registry);
        JvmMemoryMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    @Override
    public Response handleRequest(HttpExchange exchange) throws IOException {
        if (!AdminServer.isReadRequest(exchange)) {
            return Response.BAD_METHOD;
        }
        return switch (exchange.getRequestURI().getPath()) {
            case "/ready" -> Response.ofCheck(findReadinessFailure());
            case "/metrics" -> scrapeMetrics();
            default -> Response.NOT_FOUND;
        };
    }

    private Optional<String> findReadinessFailure() {
        return statusSource.get().stream()
                        .filter(status -> status.poolName().equals(NodeDirectory.DEFAULT_POOL))
                        .allMatch(status -> status.channels().stream().anyMatch(ChannelStatus::isHealthy))
                ? Optional.empty()
                : Optional.of("no node of the primary component is reachable");
    }

    private synchronized Response scrapeMetrics() throws IOException {
        threads = statusSource.get();
        return Response.ofMetrics(registry);
    }

    private static double findMaxSeconds(List<ChannelStatus> channels, ToLongFunction<ChannelStatus> nanos) {
        return channels.stream().mapToLong(nanos).max().orElse(0) / NANOS_PER_SECOND;
    }

    private static long countHealthyNodes(List<RouterStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> status.channels().stream())
                .filter(ChannelStatus::isHealthy)
                .map(ChannelStatus::nodeName)
                .distinct()
                .count();
    }

    private double sumThreads(ToLongFunction<RouterStatus> value) {
        return (double) threads.stream().mapToLong(value).sum();
    }

    private void addGauge(String name, String help, ToLongFunction<RouterStatus> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(sumThreads(value)))
                .register(registry);
    }

    private void addNodeGauge(String name, String help, ToDoubleFunction<List<ChannelStatus>> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames("node")
                .callback(callback -> threads.stream()
                        .flatMap(status -> status.channels().stream())
                        .collect(Collectors.groupingBy(ChannelStatus::nodeName))
                        .forEach((node, channels) -> callback.call(value.applyAsDouble(channels), node)))
                .register(registry);
    }
}
