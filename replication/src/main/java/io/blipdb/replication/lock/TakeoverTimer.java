package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Decides when a routed session has had enough time to take its locks to another node. Its clock starts at 0, and stands
 * still while this node is paused or outside the primary component. The monitor of the {@link LockManager} guards it.
 */
final class TakeoverTimer {
    /** The clock counts this much of a longer interval between two ticks. */
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(100);

    private final long timeoutNanos;
    private long timeNanos;
    private long lastTickNanos;

    TakeoverTimer(Duration timeout, long nowNanos) {
        timeoutNanos = timeout.toNanos();
        lastTickNanos = nowNanos;
    }

    long getTimeNanos() {
        return timeNanos;
    }

    void advanceClock(long nowNanos) {
        timeNanos += Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
        lastTickNanos = nowNanos;
    }

    /** {@code startNanos} is an earlier result of {@link #getTimeNanos}. */
    boolean hasExpired(long startNanos) {
        return timeNanos - startNanos >= timeoutNanos;
    }
}
