package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A limit on bytes in flight that keeps a bottleneck busy and its queue short, whatever its speed. As in FAST TCP, each
 * round trip scales the limit by the ratio of the target latency to the actual one, and adds a constant. Senders that
 * share a bottleneck see the same latency, so their limits converge to the same value. See journal/overload.md.
 */
final class DelayWindow {
    /** The target above the lowest latency. It is well below the silence after which a link is routed around. */
    private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(10);

    private static final double MAX_GROWTH_FACTOR = 2;

    private final int minBytes;
    private final int maxBytes;
    private long lowestLatencyNanos = Long.MAX_VALUE;
    private double limitBytes;

    DelayWindow(int minBytes, int maxBytes) {
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
        this.limitBytes = minBytes;
    }

    int getLimitBytes() {
        return (int) limitBytes;
    }

    /** {@code extraDelayNanos} is a wait after {@code latencyNanos} that is known to be queueing. */
    void recordCompletion(int sizeBytes, long latencyNanos, long extraDelayNanos) {
        lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
        double ratio = (double) (lowestLatencyNanos + TARGET_DELAY_NANOS) / Math.max(1, latencyNanos + extraDelayNanos);
        double nextLimitBytes = minBytes + limitBytes * Math.min(ratio, MAX_GROWTH_FACTOR);
        double roundTripFraction = Math.min(1, sizeBytes / limitBytes);
        limitBytes = Math.min(maxBytes, limitBytes + roundTripFraction * (nextLimitBytes - limitBytes));
    }
}
