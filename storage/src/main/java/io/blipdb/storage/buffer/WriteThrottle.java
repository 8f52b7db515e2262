package io.blipdb.storage.buffer;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;

/** Holds the writer to a changing rate limit. A writer that stays below the limit is never delayed. */
final class WriteThrottle {
    /** Writes arrive in bursts, so this much of an idle period counts for later ones. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Ticker ticker;

    /** The time at which the writes so far would have ended at their limits. */
    private long scheduledNanos;

    WriteThrottle(Ticker ticker) {
        this.ticker = ticker;
        this.scheduledNanos = ticker.read();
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
