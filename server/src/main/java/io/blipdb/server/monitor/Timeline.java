package io.blipdb.server.monitor;

import com.google.common.collect.EvictingQueue;
import io.blipdb.group.GroupEvent;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The recent events and per-second samples of a node. Events also go to its log. Thread-safe. */
public final class Timeline {
    private static final Logger LOGGER = LoggerFactory.getLogger("io.blipdb.Cluster");
    private static final int MAX_EVENT_COUNT = 200;
    private static final int MAX_SAMPLE_COUNT = 600;

    /** An event with the wall-clock time of its start. Only a blip has a duration. */
    public record Event(long timeMillis, long durationMillis, GroupEvent.Kind kind, String message) {}

    /** The second before {@code timeMillis}: this node's traffic, and the sums over the members that reported. */
    public record Sample(
            long timeMillis,
            long commitsPerSecond,
            long statementsPerSecond,
            long commitP50Micros,
            long commitP99Micros,
            long requestP50Micros,
            long requestP99Micros,
            long slowestRequestMicros,
            long clusterCommitsPerSecond,
            long clusterRequestsPerSecond,
            long clusterRefusalsPerSecond) {}

    /** The body of {@code /history}, oldest first. */
    public record History(List<Event> events, List<Sample> samples) {}

    private final Queue<Event> events = EvictingQueue.create(MAX_EVENT_COUNT);
    private final Queue<Sample> samples = EvictingQueue.create(MAX_SAMPLE_COUNT);

    public void recordGroupEvent(GroupEvent event) {
        if (event.kind() == GroupEvent.Kind.BLIP) {
            // BlipTracker reports the same blip, with its cost.
            LOGGER.debug("{}", event.message());
        } else if (event.kind() == GroupEvent.Kind.EARLIER_VIEW) {
            // The log does not record when a view began, so the timeline cannot date it.
            LOGGER.info("{}", event.message());
        } else {
            recordEvent(new Event(System.currentTimeMillis(), 0, event.kind(), event.message()));
        }
    }

    public synchronized History getHistory() {
        return new History(List.copyOf(events), List.copyOf(samples));
    }

    synchronized void recordBlip(Event blip) {
        Instant start = Instant.ofEpochMilli(blip.timeMillis());
        LOGGER.info("{}; from {} to {}", blip.message(), start, start.plusMillis(blip.durationMillis()));
        events.add(blip);
    }

    private synchronized void recordEvent(Event event) {
        LOGGER.atLevel(event.kind() == GroupEvent.Kind.WARNING ? Level.WARN : Level.INFO)
                .log("{}", event.message());
        events.add(event);
    }

    synchronized void recordSample(Sample sample) {
        samples.add(sample);
    }
}
