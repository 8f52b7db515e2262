package io.blipdb.server.monitor;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.blipdb.server.monitor.SymptomDetector.Kind;
import io.blipdb.server.monitor.SymptomDetector.Symptom;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Joins symptoms that are close in time into one blip, and describes its extent and cost once it is over. */
final class BlipTracker {
    /** Longer than the gaps between the stalls of a lossy link, and long enough for delayed commits to finish. */
    private static final long QUIET_PERIOD_MILLIS = 1500;

    /** A symptom in fewer samples is a scheduling delay, or a link report that has not arrived yet. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** A blip that has ended. The times are those of the samples. */
    record Report(long startMillis, long endMillis, String message) {}

    private final Map<Kind, Multiset<String>> subjectsByKind = new EnumMap<>(Kind.class);
    private @Nullable NodeStatus statusBefore;
    private long startMillis;
    private long endMillis;
    private long slowestCommitMicros;

    /**
     * Returns the report of a blip that has just ended. {@code maxCommitMicros} covers the time since the last call.
     */
    Optional<Report> trackSample(NodeStatus status, List<Symptom> symptoms, long maxCommitMicros, long nowMillis) {
        NodeStatus before = statusBefore;
        if (before == null || (symptoms.isEmpty() && subjectsByKind.isEmpty())) {
            // A node that is starting or stopping is not in a blip.
            statusBefore = status.ready() && symptoms.isEmpty() ? status : null;
            startMillis = Long.MAX_VALUE;
            slowestCommitMicros = 0;
            return Optional.empty();
        }
        slowestCommitMicros = Math.max(slowestCommitMicros, maxCommitMicros);
        for (Symptom symptom : symptoms) {
            startMillis = Math.min(startMillis, symptom.startMillis());
            endMillis = nowMillis;
            subjectsByKind
                    .computeIfAbsent(symptom.kind(), _ -> TreeMultiset.create())
                    .add(symptom.subject(), symptom.kind() == Kind.PAUSED ? MIN_SAMPLE_COUNT : 1);
        }
        return nowMillis - endMillis < QUIET_PERIOD_MILLIS ? Optional.empty() : finishBlip(before, status);
    }

    private Optional<Report> finishBlip(NodeStatus before, NodeStatus after) {
        subjectsByKind
                .values()
                .forEach(subjects -> subjects.entrySet().removeIf(entry -> entry.getCount() < MIN_SAMPLE_COUNT));
        String extent = subjectsByKind.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> entry.getKey().label + " " + entry.getValue().elementSet())
                .collect(joining(", "));
        subjectsByKind.clear();
        statusBefore = null;
        if (extent.isEmpty()) {
            return Optional.empty();
        }
        String cost = slowestCommitMicros == 0
                ? "no commit on this node"
                : "slowest commit on this node " + Math.ceilDiv(slowestCommitMicros, 1000) + " ms";
        String message = String.format(
                Locale.ROOT,
                "blip of %.1f s: %s; %s, elections %d, view changes %d",
                (endMillis - startMillis) / 1000.0,
                extent,
                cost,
                after.epoch() - before.epoch(),
                after.viewId() - before.viewId());
        return Optional.of(new Report(startMillis, endMillis, message));
    }
}
