package io.blipdb.server.monitor;

import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Adds one sample of throughput and latency to the timeline each second. */
final class TrafficMeter {
    private static final long MILLIS_PER_SECOND = 1000;

    private final Supplier<Map<String, String>> statusVariables;
    private final Timeline timeline;
    private final Histogram commitMicros = new Histogram(2);
    private long intervalStartMillis;
    private long previousStatementCount;

    TrafficMeter(Supplier<Map<String, String>> statusVariables, Timeline timeline, long nowMillis) {
        this.statusVariables = statusVariables;
        this.timeline = timeline;
        intervalStartMillis = nowMillis;
    }

    void recordCommits(Histogram latencyMicros, long nowMillis) {
        commitMicros.add(latencyMicros);
        long elapsedMillis = nowMillis - intervalStartMillis;
        if (elapsedMillis < MILLIS_PER_SECOND) {
            return;
        }
        long statementCount = Long.parseLong(statusVariables.get().getOrDefault("Questions", "0"));
        timeline.recordSample(new Timeline.Sample(
                System.currentTimeMillis(),
                commitMicros.getTotalCount() * MILLIS_PER_SECOND / elapsedMillis,
                (statementCount - previousStatementCount) * MILLIS_PER_SECOND / elapsedMillis,
                commitMicros.getValueAtPercentile(50),
                commitMicros.getValueAtPercentile(99)));
        commitMicros.reset();
        intervalStartMillis = nowMillis;
        previousStatementCount = statementCount;
    }
}
