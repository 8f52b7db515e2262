package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.blipdb.group.GroupEvent;
import io.blipdb.mysql.MySqlServer;
import io.blipdb.mysql.RequestStatistics;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.error.PeriodicTasks;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Samples a node on its own thread, and answers the admin port's queries. */
public final class NodeMonitor implements Closeable {
    private static final long SAMPLE_INTERVAL_MILLIS = 50;

    /** {@code commitLatencies} returns the microseconds of the commits since its last call. */
    public record Sources(
            Supplier<Observation> observations,
            Supplier<Map<String, String>> statusVariables,
            Supplier<Histogram> commitLatencies,
            MySqlServer sqlServer,
            PeerMessenger trafficMessenger) {}

    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("monitor").daemon().factory());
    private final SymptomDetector symptomDetector = new SymptomDetector();
    private final BlipTracker blipTracker = new BlipTracker();
    private final Sources sources;
    private final Timeline timeline;
    private final TrafficMeter trafficMeter;
    private final Metrics metrics;
    private final TrafficExchange trafficExchange;
    private volatile List<Timeline.Event> openBlips = List.of();
    private volatile Map<String, List<String>> symptomsByMember = Map.of();

    private NodeMonitor(Sources sources, Timeline timeline) {
        this.sources = sources;
        this.timeline = timeline;
        trafficExchange = new TrafficExchange(sources.trafficMessenger());
        trafficMeter = new TrafficMeter(sources, trafficExchange, timeline, NANOSECONDS.toMillis(System.nanoTime()));
        metrics = new Metrics(sources);
    }

    public static NodeMonitor start(Sources sources, Timeline timeline) {
        NodeMonitor monitor = new NodeMonitor(sources, timeline);
        PeriodicTasks.scheduleTask(monitor.sampler, monitor::takeSample, 0, SAMPLE_INTERVAL_MILLIS, MILLISECONDS);
        return monitor;
    }

    public NodeStatus getStatus() {
        return sources.observations().get().toStatus();
    }

    public Timeline.History getHistory() {
        return timeline.getHistory();
    }

    public Activity getActivity() {
        return new Activity(openBlips, symptomsByMember, trafficExchange.listTraffic(getStatus()));
    }

    public PrometheusRegistry getMetrics() {
        return metrics.getRegistry();
    }

    /** Returns why the node refuses requests. A blip is no reason, since requests then wait. */
    public Optional<String> findReadinessFailure() {
        NodeStatus status = getStatus();
        return status.ready() ? Optional.empty() : Optional.of(status.obstacle());
    }

    /** Returns why a new connection would be served sooner by another node. */
    public Optional<String> findAdvisoryFailure() {
        NodeStatus status = getStatus();
        if (!status.ready() || !status.obstacle().isEmpty()) {
            return Optional.of(status.obstacle());
        }
        if (status.learners().stream()
                .anyMatch(state -> state.node().name().equals(status.name())
                        && state.lagMillis() > SymptomDetector.MAX_LAG_MILLIS)) {
            return Optional.of(Symptom.Kind.LAGGING.label);
        }
        return Optional.ofNullable(symptomsByMember.get(status.name())).map(labels -> String.join(", ", labels));
    }

    @Override
    public void close() {
        sampler.close();
    }

    private void takeSample() {
        long nowMillis = NANOSECONDS.toMillis(System.nanoTime());
        Observation observation = sources.observations().get();
        Histogram commitMicros = sources.commitLatencies().get();
        RequestStatistics requests = sources.sqlServer().pollRequests();
        trackBlips(observation, requests, nowMillis);
        trafficMeter.recordSample(observation, commitMicros, requests, nowMillis);
        metrics.recordSample(commitMicros, requests);
    }

    private void trackBlips(Observation observation, RequestStatistics requests, long nowMillis) {
        NodeStatus status = observation.toStatus();
        List<Symptom> symptoms = observation.isInMaintenance()
                ? List.of()
                : symptomDetector.findSymptoms(status, observation.group().pendingBytes() > 0, nowMillis);
        for (Blip.Report report : blipTracker.trackSample(status, symptoms, requests, nowMillis)) {
            metrics.recordBlip();
            timeline.recordBlip(createEvent(report, nowMillis));
        }
        openBlips = blipTracker.listOpenBlips(status).stream()
                .map(report -> createEvent(report, nowMillis))
                .toList();
        symptomsByMember = symptoms.stream()
                .filter(symptom -> symptom.kind() != Symptom.Kind.SILENT_LINK)
                .collect(groupingBy(Symptom::subject, mapping(symptom -> symptom.kind().label, toList())));
    }

    private static Timeline.Event createEvent(Blip.Report report, long nowMillis) {
        return new Timeline.Event(
                System.currentTimeMillis() - (nowMillis - report.startMillis()),
                report.endMillis() - report.startMillis(),
                GroupEvent.Kind.BLIP,
                report.message());
    }
}
