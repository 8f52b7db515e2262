package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.blipdb.mysql.RequestStatistics;
import java.util.Collection;
import org.HdrHistogram.Histogram;

/** Once a second, publishes this node's traffic, and adds a sample to the timeline. */
final class TrafficMeter {
    private static final long MILLIS_PER_SECOND = 1000;

    private final NodeMonitor.Sources sources;
    private final TrafficExchange exchange;
    private final Timeline timeline;
    private final Histogram commitMicros = new Histogram(2);
    private RequestStatistics requests = RequestStatistics.createEmpty();
    private long intervalStartMillis;
    private long previousStatementCount;

    TrafficMeter(NodeMonitor.Sources sources, TrafficExchange exchange, Timeline timeline, long nowMillis) {
        this.sources = sources;
        this.exchange = exchange;
        this.timeline = timeline;
        intervalStartMillis = nowMillis;
    }

    void recordSample(
            Observation observation, Histogram newCommitMicros, RequestStatistics newRequests, long nowMillis) {
        commitMicros.add(newCommitMicros);
        requests = requests.addStatistics(newRequests);
        long elapsedMillis = nowMillis - intervalStartMillis;
        if (elapsedMillis < MILLIS_PER_SECOND) {
            return;
        }
        Traffic traffic = measureTraffic(elapsedMillis);
        exchange.publishTraffic(observation.local().id(), traffic);
        Collection<Traffic> cluster =
                exchange.listTraffic(observation.toStatus()).values();
        long statementCount = Long.parseLong(sources.statusVariables().get().getOrDefault("Questions", "0"));
        timeline.recordSample(new Timeline.Sample(
                System.currentTimeMillis(),
                traffic.commitsPerSecond(),
                computeRate(statementCount - previousStatementCount, elapsedMillis),
                commitMicros.getValueAtPercentile(50),
                commitMicros.getValueAtPercentile(99),
                traffic.requestP50Micros(),
                traffic.requestP99Micros(),
                traffic.slowestRequestMicros(),
                cluster.stream().mapToLong(Traffic::commitsPerSecond).sum(),
                cluster.stream().mapToLong(Traffic::requestsPerSecond).sum(),
                cluster.stream().mapToLong(Traffic::refusalsPerSecond).sum()));
        commitMicros.reset();
        requests = RequestStatistics.createEmpty();
        intervalStartMillis = nowMillis;
        previousStatementCount = statementCount;
    }

    private Traffic measureTraffic(long elapsedMillis) {
        Histogram micros = requests.latencyMicros();
        return new Traffic(
                sources.sqlServer().getConnectionCount(),
                computeRate(commitMicros.getTotalCount(), elapsedMillis),
                computeRate(micros.getTotalCount(), elapsedMillis),
                computeRate(requests.refusedCount(), elapsedMillis),
                micros.getValueAtPercentile(50),
                micros.getValueAtPercentile(99),
                Math.max(
                        micros.getMaxValue(),
                        NANOSECONDS.toMicros(sources.sqlServer().getLongestWaitNanos())),
                sources.sqlServer().pollRouters().stream()
                        .map(router -> new Traffic.Router(
                                router.name(),
                                router.host(),
                                router.sessionCount(),
                                computeRate(router.requestCount(), elapsedMillis),
                                router.silent()))
                        .toList());
    }

    /** Rounds up, so that a single event does not vanish from an interval of more than a second. */
    private static long computeRate(long count, long elapsedMillis) {
        return Math.ceilDiv(count * MILLIS_PER_SECOND, elapsedMillis);
    }
}
