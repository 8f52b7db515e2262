package io.blipdb.server.monitor;

import io.blipdb.mysql.RequestStatistics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps a {@link Blip} for each member with symptoms, and one for all links, until the symptoms have ended. */
final class BlipTracker {
    /** Longer than the gaps between the stalls of a lossy link, and long enough for delayed requests to finish. */
    private static final long QUIET_PERIOD_MILLIS = 1500;

    /** A symptom is detected after its start, so a new blip takes over the samples since then. */
    private static final long SAMPLE_RETENTION_MILLIS = 2 * SymptomDetector.MAX_LAG_MILLIS;

    /** No member has this name. */
    private static final String LINKS_KEY = "";

    private record Sample(long timeMillis, NodeStatus status, RequestStatistics requests) {}

    private final Map<String, Blip> blipsByMember = new TreeMap<>();
    private final Deque<Sample> recentSamples = new ArrayDeque<>();

    /** Returns the blips that have just ended. {@code requests} covers the time since the last call. */
    List<Blip.Report> trackSample(
            NodeStatus status, List<Symptom> symptoms, RequestStatistics requests, long nowMillis) {
        // A node that is starting is not in a blip.
        if (!recentSamples.isEmpty()) {
            groupSymptoms(symptoms).forEach((key, group) -> addSymptoms(key, group, nowMillis));
        } else if (!status.ready()) {
            return List.of();
        }
        blipsByMember.values().forEach(blip -> blip.addRequests(requests));
        recentSamples.add(new Sample(nowMillis, status, requests));
        while (nowMillis - recentSamples.getFirst().timeMillis() > SAMPLE_RETENTION_MILLIS) {
            recentSamples.removeFirst();
        }
        List<Blip.Report> reports = new ArrayList<>();
        for (var iterator = blipsByMember.values().iterator(); iterator.hasNext(); ) {
            Blip blip = iterator.next();
            if (nowMillis - blip.getEndMillis() >= QUIET_PERIOD_MILLIS) {
                iterator.remove();
                if (blip.isSignificant()) {
                    reports.add(blip.createReport(status));
                }
            }
        }
        return reports;
    }

    /** Describes the blips that have not been reported yet. */
    List<Blip.Report> listOpenBlips(NodeStatus status) {
        return blipsByMember.values().stream()
                .filter(Blip::isSignificant)
                .map(blip -> blip.createReport(status))
                .toList();
    }

    private Map<String, List<Symptom>> groupSymptoms(List<Symptom> symptoms) {
        Map<String, List<Symptom>> groups = new TreeMap<>();
        for (Symptom symptom : symptoms) {
            boolean isLink = symptom.kind() == Symptom.Kind.SILENT_LINK;
            // The links of a member that returns recover one by one, which is no blip of their own.
            if (!isLink || symptom.listMemberNames().stream().noneMatch(blipsByMember::containsKey)) {
                groups.computeIfAbsent(isLink ? LINKS_KEY : symptom.subject(), _ -> new ArrayList<>())
                        .add(symptom);
            }
        }
        return groups;
    }

    private void addSymptoms(String key, List<Symptom> symptoms, long nowMillis) {
        Blip blip = blipsByMember.get(key);
        if (blip == null) {
            if (symptoms.stream().noneMatch(Symptom::startsBlip)) {
                return;
            }
            blip = startBlip(
                    symptoms.stream().mapToLong(Symptom::startMillis).min().orElseThrow());
            blipsByMember.put(key, blip);
        }
        blip.addSymptoms(symptoms, recentSamples.getLast().timeMillis(), nowMillis);
    }

    private Blip startBlip(long startMillis) {
        NodeStatus statusBefore = recentSamples.getFirst().status();
        for (Sample sample : recentSamples) {
            statusBefore = sample.timeMillis() < startMillis ? sample.status() : statusBefore;
        }
        Blip blip = new Blip(startMillis, statusBefore);
        recentSamples.stream()
                .filter(sample -> sample.timeMillis() > startMillis)
                .forEach(sample -> blip.addRequests(sample.requests()));
        return blip;
    }
}
