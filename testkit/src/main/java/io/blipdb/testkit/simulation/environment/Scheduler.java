package io.blipdb.testkit.simulation.environment;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The event queue, virtual clock and random source of one simulation. */
public final class Scheduler {
    private record Event(long timeNanos, long index, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(index, other.index);
        }
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Thread ownerThread = Thread.currentThread();
    private final Queue<Runnable> postedActions = new ConcurrentLinkedQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long eventCount;

    public Scheduler(long seed) {
        this.random = new SplittableRandom(seed);
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Draws log-uniformly, so that every order of magnitude between the bounds is equally likely. */
    public long drawNanos(double minMillis, double maxMillis) {
        return (long) (1e6 * minMillis * Math.pow(maxMillis / minMillis, random.nextDouble()));
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public void scheduleAfter(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    /**
     * Runs {@code action} at once, or in the next {@link #runFor} if another thread calls. This is the only thread-safe
     * method. It is for the SQL layer, which runs schema changes and id reservations on threads of its own.
     */
    public void runOnOwnerThread(Runnable action) {
        if (Thread.currentThread().equals(ownerThread)) {
            action.run();
        } else {
            postedActions.add(action);
        }
    }

    public void runFor(Duration duration) {
        while (!postedActions.isEmpty()) {
            postedActions.remove().run();
        }
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNanos >= deadlineNanos) {
                return false;
            }
            runFor(POLL_INTERVAL);
        }
        return true;
    }
}
