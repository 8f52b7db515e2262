package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.state.ProtocolClock;

/**
 * A limit on bytes in flight that keeps a bottleneck busy and its queue short, whatever its speed: a minimum, plus what
 * completes during the lowest latency and a target delay. Senders that share a bottleneck see the same latency, so their
 * limits converge to the same value. See journal/overload.md.
 */
final class DelayWindow {
    /** Well below the silence after which a link is routed around. */
    private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(10);

    private final ProtocolClock clock;
    private final int minBytes;
    private final int maxBytes;
    private long lowestLatencyNanos = MILLISECONDS.toNanos(500);
    private double recentBytes;
    private long decayNanos;

    DelayWindow(ProtocolClock clock, int minBytes, int maxBytes) {
        this.clock = clock;
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
    }

    void recordCompletion(int sizeBytes, long sentNanos) {
        lowestLatencyNanos = Math.min(lowestLatencyNanos, clock.getNowNanos() - sentNanos);
        decayRecentBytes();
        recentBytes += sizeBytes;
    }

    int computeLimitBytes() {
        decayRecentBytes();
        return (int) Math.min(maxBytes, minBytes + recentBytes);
    }

    private void decayRecentBytes() {
        double elapsedNanos = (double) (clock.getNowNanos() - decayNanos);
        recentBytes *= StrictMath.exp(-elapsedNanos / (lowestLatencyNanos + TARGET_DELAY_NANOS));
        decayNanos = clock.getNowNanos();
    }
}
