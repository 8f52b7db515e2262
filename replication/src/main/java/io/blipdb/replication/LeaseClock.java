package io.blipdb.replication;

import com.google.common.base.Ticker;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * Measures the age of a lease by two clocks. The monotonic clock may stop while the machine is suspended, and the wall clock may be
 * set back, so the greater age counts.
 */
public record LeaseClock(Ticker monotonicClock, InstantSource wallClock) {
    public static final LeaseClock SYSTEM = new LeaseClock(Ticker.systemTicker(), InstantSource.system());

    /** The readings of both clocks at one instant. */
    public record Timestamp(long monotonicNanos, long wallMillis) {}

    public Timestamp readTimestamp() {
        return new Timestamp(monotonicClock.read(), wallClock.millis());
    }

    public long measureAgeNanos(Timestamp start) {
        return Math.max(
                monotonicClock.read() - start.monotonicNanos(),
                TimeUnit.MILLISECONDS.toNanos(wallClock.millis() - start.wallMillis()));
    }
}
