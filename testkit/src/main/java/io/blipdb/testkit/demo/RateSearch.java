package io.blipdb.testkit.demo;

import java.time.Duration;
import org.HdrHistogram.Histogram;

/**
 * Finds a write rate that the machine sustains without queues, from the latencies of each second. The nodes' JIT
 * compilers saturate a small machine at first, so the search is also the warm-up. See {@code journal/demo-rate.md}.
 */
final class RateSearch {
    static final Duration TIMEOUT = Duration.ofSeconds(45);

    private static final double MINIMUM_RATE = 30;

    /** Reads take about 1 ms unless they queue. Writes also wait for fsync, whose time differs between machines. */
    private static final long MAXIMUM_READ_MEDIAN_MICROS = 4000;

    private static final double INCREASE_FACTOR = 1.5;
    private static final double DECREASE_FACTOR = 0.85;
    private static final int STEADY_SECONDS = 3;

    /** Leaves capacity for a paused node to catch up. */
    private static final double UTILIZATION = 2.0 / 3;

    private final double maximumRate;
    private double rate;
    private double lastSustainedRate;
    private int elapsedSeconds;
    private int steadySeconds;

    /** {@code rateLimit} bounds the result. */
    RateSearch(int rateLimit) {
        maximumRate = rateLimit / UTILIZATION;
        rate = limitRate(0);
        lastSustainedRate = rate;
    }

    /** Returns the rate for the next second. */
    double getProbeRate() {
        return rate;
    }

    void recordSecond(Histogram readMicros) {
        boolean isSustained =
                readMicros.getTotalCount() > 0 && readMicros.getValueAtPercentile(50) <= MAXIMUM_READ_MEDIAN_MICROS;
        elapsedSeconds++;
        lastSustainedRate = isSustained ? rate : lastSustainedRate;
        steadySeconds = isSustained && rate == maximumRate ? steadySeconds + 1 : 0;
        rate = limitRate(rate * (isSustained ? INCREASE_FACTOR : DECREASE_FACTOR));
    }

    boolean isFinished() {
        return steadySeconds >= STEADY_SECONDS || elapsedSeconds >= TIMEOUT.toSeconds();
    }

    long getSustainableRate() {
        return Math.round(UTILIZATION * lastSustainedRate);
    }

    private double limitRate(double unlimitedRate) {
        return Math.min(maximumRate, Math.max(MINIMUM_RATE, unlimitedRate));
    }
}
