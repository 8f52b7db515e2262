package io.blipdb.sql.session;

import com.google.common.base.Ticker;

/**
 * Notices rows that cost far more CPU time than their weight says, such as those of a regular expression or a long condition.
 * The CPU clock takes a system call, so only a slow interval reads it, and the first of a series is not charged.
 */
final class WorkTimer {
    /** A point read stays below this weight, and is never timed. */
    static final long FIRST_INTERVAL_WEIGHT = 32;

    /** Several times the cost of ordinary rows. It makes the budget of an event loop 5 ms. */
    private static final long NANOS_PER_WEIGHT = 312;

    private static final long INTERVAL_NANOS = 250_000;
    private static final int MAX_INTERVAL_GROWTH = 4;

    private final Ticker clock;
    private final Ticker cpuClock;
    private long startNanos;
    private long startCpuNanos;
    private boolean isSlow;
    private long intervalWeight = FIRST_INTERVAL_WEIGHT;

    WorkTimer(Ticker clock, Ticker cpuClock) {
        this.clock = clock;
        this.cpuClock = cpuClock;
        startNanos = clock.read();
    }

    /** Returns the weight after which to call {@link #endInterval}. */
    long getIntervalWeight() {
        return intervalWeight;
    }

    /** Returns the weight that the interval has cost beyond {@code countedWeight}, which must be positive. */
    long endInterval(long countedWeight) {
        long elapsedNanos = Math.max(1, clock.read() - startNanos);
        startNanos += elapsedNanos;
        intervalWeight =
                Math.clamp(countedWeight * INTERVAL_NANOS / elapsedNanos, 1, MAX_INTERVAL_GROWTH * countedWeight);
        boolean wasSlow = isSlow;
        isSlow = elapsedNanos > Math.max(INTERVAL_NANOS / 2, countedWeight * NANOS_PER_WEIGHT);
        if (!isSlow) {
            return 0;
        }
        long cpuNanos = cpuClock.read() - startCpuNanos;
        startCpuNanos += cpuNanos;
        // Reads from the disk must stay concurrent. A virtual thread that has changed its carrier reads another clock.
        boolean isCpuBound = wasSlow && cpuNanos > elapsedNanos / 2 && cpuNanos < 2 * elapsedNanos;
        return isCpuBound ? Math.max(0, cpuNanos / NANOS_PER_WEIGHT - countedWeight) : 0;
    }
}
