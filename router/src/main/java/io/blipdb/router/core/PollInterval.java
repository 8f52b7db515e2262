package io.blipdb.router.core;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two polls of a router's thread. Larger batches save wake-ups and packets on both machines, but
 * delay each request, so the interval is 0 unless requests are both slow and frequent. See journal/pacing-of-event-loops.md.
 */
final class PollInterval {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Above the latency of a read between zones without a queue. */
    private static final long START_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    /** Pacing adds up to two intervals to the latency, so it cannot sustain itself. */
    private static final long LATENCY_DIVISOR = 8;

    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A small pool is bound by latency, and would not fill a batch. */
    private static final int MIN_BATCH_REQUEST_COUNT = 8;

    private long sampleStartNanos;
    private long sampleStartRequestCount;
    private long intervalNanos;

    long getIntervalNanos() {
        return intervalNanos;
    }

    /** {@code requestCount} is a running total, and {@code latencyNanos} is that of a read on the fastest node. */
    void updateInterval(long nowNanos, long requestCount, long latencyNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos < SAMPLE_NANOS) {
            return;
        }
        long allowedNanos = Math.clamp((latencyNanos - START_LATENCY_NANOS) / LATENCY_DIVISOR, 0, MAX_INTERVAL_NANOS);
        long batchRequestCount = (requestCount - sampleStartRequestCount) * allowedNanos / elapsedNanos;
        intervalNanos = batchRequestCount >= MIN_BATCH_REQUEST_COUNT ? allowedNanos : 0;
        sampleStartNanos = nowNanos;
        sampleStartRequestCount = requestCount;
    }
}
