package io.blipdb.server.monitor;

import static java.util.stream.Collectors.joining;

import io.blipdb.mysql.RequestStatistics;
import io.blipdb.server.monitor.Symptom.Kind;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;

/** The symptoms of one member, or of the links, that are close in time, and what this node's clients saw meanwhile. */
final class Blip {
    /** A symptom in fewer samples is a scheduling delay, or a link report that has not arrived yet. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** The times are those of the samples. */
    record Report(long startMillis, long endMillis, String message) {}

    private static final class Phase {
        final Set<String> subjects = new TreeSet<>();
        long durationMillis;
        long endMillis = Long.MIN_VALUE;
        int sampleCount;
    }

    private final Map<Kind, Phase> phases = new EnumMap<>(Kind.class);
    private final NodeStatus statusBefore;
    private final long startMillis;
    private RequestStatistics requests = RequestStatistics.createEmpty();
    private long endMillis;

    Blip(long startMillis, NodeStatus statusBefore) {
        this.startMillis = startMillis;
        this.statusBefore = statusBefore;
        endMillis = startMillis;
    }

    long getEndMillis() {
        return endMillis;
    }

    boolean isSignificant() {
        return phases.values().stream().anyMatch(phase -> phase.sampleCount >= MIN_SAMPLE_COUNT);
    }

    void addSymptoms(List<Symptom> symptoms, long previousSampleMillis, long nowMillis) {
        for (Symptom symptom : symptoms) {
            Phase phase = phases.computeIfAbsent(symptom.kind(), _ -> new Phase());
            phase.subjects.add(symptom.subject());
            if (phase.endMillis != nowMillis) {
                boolean isContinued = phase.endMillis == previousSampleMillis;
                phase.durationMillis +=
                        nowMillis - (isContinued ? previousSampleMillis : Math.max(endMillis, symptom.startMillis()));
                phase.endMillis = nowMillis;
                phase.sampleCount += symptom.kind() == Kind.PAUSED ? MIN_SAMPLE_COUNT : 1;
            }
        }
        endMillis = nowMillis;
    }

    void addRequests(RequestStatistics statistics) {
        requests = requests.addStatistics(statistics);
    }

    Report createReport(NodeStatus status) {
        String extent = phases.entrySet().stream()
                .filter(entry -> entry.getValue().sampleCount >= MIN_SAMPLE_COUNT)
                .map(entry -> "%s %s for %s"
                        .formatted(
                                entry.getKey().label,
                                entry.getValue().subjects,
                                formatSeconds(entry.getValue().durationMillis)))
                .collect(joining(", "));
        String message = String.format(
                Locale.ROOT,
                "blip of %s: %s; %s; elections %d, view changes %d",
                formatSeconds(endMillis - startMillis),
                extent,
                describeCost(),
                status.epoch() - statusBefore.epoch(),
                status.viewId() - statusBefore.viewId());
        return new Report(startMillis, endMillis, message);
    }

    private String describeCost() {
        Histogram micros = requests.latencyMicros();
        if (micros.getTotalCount() == 0) {
            return "no request ended on this node";
        }
        return String.format(
                Locale.ROOT,
                "requests on this node %d, refused %d, unanswered %d, p99 %d ms, slowest %d ms%s",
                micros.getTotalCount(),
                requests.refusedCount(),
                requests.unansweredCount(),
                Math.ceilDiv(micros.getValueAtPercentile(99), 1000),
                Math.ceilDiv(micros.getMaxValue(), 1000),
                phases.containsKey(Kind.PAUSED) ? ", plus the pause for those that arrived in it" : "");
    }

    private static String formatSeconds(long millis) {
        return String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
    }
}
