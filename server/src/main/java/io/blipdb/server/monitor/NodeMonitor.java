package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.blipdb.group.GroupEvent;
import io.blipdb.server.monitor.SymptomDetector.Symptom;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples a node on its own thread, and answers the admin port's queries. */
public final class NodeMonitor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);
    private static final long SAMPLE_INTERVAL_MILLIS = 50;

    /** {@code commitLatencies} returns the microseconds of the commits since its last call. */
    public record Sources(
            Supplier<Observation> observations,
            Supplier<Map<String, String>> statusVariables,
            Supplier<Histogram> commitLatencies) {}

    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("monitor").daemon().factory());
    private final SymptomDetector symptomDetector = new SymptomDetector();
    private final BlipTracker blipTracker = new BlipTracker();
    private final Sources sources;
    private final Timeline timeline;
    private final TrafficMeter trafficMeter;
    private final Metrics metrics;
    private volatile boolean isLagging;

    private NodeMonitor(Sources sources, Timeline timeline) {
        this.sources = sources;
        this.timeline = timeline;
        trafficMeter = new TrafficMeter(sources.statusVariables(), timeline, NANOSECONDS.toMillis(System.nanoTime()));
        metrics = new Metrics(sources);
    }

    public static NodeMonitor start(Sources sources, Timeline timeline) {
        NodeMonitor monitor = new NodeMonitor(sources, timeline);
        monitor.sampler.scheduleWithFixedDelay(monitor::takeSample, 0, SAMPLE_INTERVAL_MILLIS, MILLISECONDS);
        return monitor;
    }

    public NodeStatus getStatus() {
        return sources.observations().get().toStatus();
    }

    public Timeline.History getHistory() {
        return timeline.getHistory();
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
        return isLagging ? Optional.of("lagging behind the cluster") : Optional.empty();
    }

    @Override
    public void close() {
        sampler.close();
    }

    private void takeSample() {
        try {
            long nowMillis = NANOSECONDS.toMillis(System.nanoTime());
            NodeStatus status = getStatus();
            Histogram latencies = sources.commitLatencies().get();
            List<Symptom> symptoms = symptomDetector.findSymptoms(status, nowMillis);
            isLagging = symptoms.stream().anyMatch(symptom -> symptom.subject().equals(status.name()));
            blipTracker
                    .trackSample(status, symptoms, latencies.getMaxValue(), nowMillis)
                    .ifPresent(report -> reportBlip(report, nowMillis));
            trafficMeter.recordCommits(latencies, nowMillis);
            metrics.recordCommits(latencies);
        } catch (RuntimeException e) {
            // The executor would cancel all later samples without a message.
            LOGGER.error("Cannot sample the node's status", e);
        }
    }

    private void reportBlip(BlipTracker.Report report, long nowMillis) {
        metrics.recordBlip();
        long startTimeMillis = System.currentTimeMillis() - (nowMillis - report.startMillis());
        timeline.recordEvent(new Timeline.Event(
                startTimeMillis, report.endMillis() - report.startMillis(), GroupEvent.Kind.BLIP, report.message()));
    }
}
