package io.blipdb.group.testing;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Virtual time. */
final class EventQueue {
    private record Event(long timeNanos, long index, Runnable action) {}

    final SplittableRandom random;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::index));
    private long nowNanos;
    private long eventCount;

    EventQueue(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNowNanos() {
        return nowNanos;
    }

    long drawExponentialNanos(double meanMillis) {
        return (long) (1e6 * meanMillis * random.nextExponential());
    }

    void scheduleAt(long timeNanos, Runnable action) {
        events.add(new Event(Math.max(nowNanos, timeNanos), eventCount++, action));
    }

    void runUntil(long endNanos) {
        while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
            nowNanos = events.element().timeNanos();
            events.remove().action().run();
        }
        nowNanos = endNanos;
    }
}
