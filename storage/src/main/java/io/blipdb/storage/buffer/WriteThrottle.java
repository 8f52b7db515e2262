package io.blipdb.storage.buffer;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;

/** Holds the writer to a changing rate limit. A writer that stays below the limit is never delayed. */
final class WriteThrottle {
    /** Writes arrive in bursts, so this much of an idle period counts for later ones. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** About the duration of a drain. */
    private static final long BACKPRESSURE_FILL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_BACKPRESSURE_FACTOR = 32;
    private static final long MAX_BACKPRESSURE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Ticker ticker;

    /** The time at which the writes so far would have ended at their limits. */
    private long scheduledNanos;

    WriteThrottle(Ticker ticker) {
        this.ticker = ticker;
        this.scheduledNanos = ticker.read();
    }

    /**
     * Returns the delay of a write of {@code sizeBytes} while a flush would have to wait for a drain. The buffer, which
     * has {@code freeBytes} of {@code capacityBytes} left, then fills ever more slowly, so the writer seldom has to stop.
     */
    static long computeBackpressureNanos(long sizeBytes, long freeBytes, long capacityBytes) {
        double share = (double) sizeBytes / Math.max(freeBytes, capacityBytes / MAX_BACKPRESSURE_FACTOR);
        return Math.min((long) (share * BACKPRESSURE_FILL_NANOS), MAX_BACKPRESSURE_NANOS);
    }

    /** Charges a write of {@code sizeBytes}, and returns how long the writer must wait. */
    long computeDelayNanos(long sizeBytes, long bytesPerSecond) {
        long nowNanos = ticker.read();
        long costNanos = TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
        long delayNanos = Math.min(Math.max(scheduledNanos - nowNanos, -MAX_CREDIT_NANOS) + costNanos, MAX_DELAY_NANOS);
        scheduledNanos = nowNanos + delayNanos;
        return Math.max(0, delayNanos);
    }
}
