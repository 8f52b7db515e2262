package io.blipdb.router.model;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Runs events in virtual time, and owns the random numbers of a run. */
final class VirtualClock extends Ticker {
    private record Event(long nanos, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos == other.nanos ? Long.compare(number, other.number) : Long.compare(nanos, other.nanos);
        }
    }

    private final Queue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long eventCount;

    VirtualClock(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long read() {
        return nowNanos;
    }

    SplittableRandom getRandom() {
        return random;
    }

    static long drawExponentialNanos(SplittableRandom random, double meanNanos) {
        return (long) (random.nextExponential() * meanNanos);
    }

    void scheduleAction(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    void repeatAction(LongSupplier delayNanos, Runnable action) {
        scheduleAction(delayNanos.getAsLong(), () -> {
            action.run();
            repeatAction(delayNanos, action);
        });
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.element().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }
}
