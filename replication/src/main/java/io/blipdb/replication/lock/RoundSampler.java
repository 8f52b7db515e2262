package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import java.util.concurrent.Executor;

/**
 * Times some awaited requests, until their statements continue. On a saturated node that takes much longer than the
 * entry's flight. Thread-safe; concurrent requests may both be sampled.
 */
final class RoundSampler {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    /** A longer round is a blip, and an older sample says nothing about the current load. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(100);

    private record Sample(long endNanos, long durationNanos) {}

    private final Ticker ticker;
    private volatile Sample latest;
    private volatile long nextStartNanos;

    RoundSampler(Ticker ticker) {
        this.ticker = ticker;
        nextStartNanos = ticker.read();
        latest = new Sample(nextStartNanos, 0);
    }

    /** Returns the executor for the answer to a new request of {@code owner}. A transaction that queues yields no sample. */
    Executor observeRequest(LockOwner owner) {
        long startNanos = ticker.read();
        if (startNanos - nextStartNanos < 0) {
            return owner.executor;
        }
        nextStartNanos = startNanos + SAMPLE_INTERVAL_NANOS;
        return task -> owner.executor.execute(() -> {
            long endNanos = ticker.read();
            if (!owner.hasQueued && endNanos - startNanos < MAX_SAMPLE_NANOS) {
                latest = new Sample(endNanos, endNanos - startNanos);
            }
            task.run();
        });
    }

    /** Returns 0 without a recent sample. */
    long getRoundNanos(long nowNanos) {
        Sample sample = latest;
        return nowNanos - sample.endNanos() < MAX_SAMPLE_NANOS ? sample.durationNanos() : 0;
    }
}
