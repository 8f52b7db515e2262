package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.state.ProtocolClock;

/**
 * Limits the barrier rounds that await replies. One reply answers all earlier rounds, so a stall delays a request once.
 * The limit grows with the duration of a round, so that the wait for a start does not. See journal/rounds-between-zones.md.
 */
public final class RoundLimiter {
    private static final int MIN_IMMEDIATE_ROUND_COUNT = 2;
    private static final int MAX_UNANSWERED_ROUND_COUNT = 64;

    /** The mean time between the starts of rounds at the limit. Each start costs every peer a wake-up and a packet. */
    private static final long ROUND_INTERVAL_NANOS = MICROSECONDS.toNanos(300);

    /** A longer round was stalled, and says nothing about the next one. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(10);

    /** The clock advances in ticks, so only the mean of many durations is precise. */
    private static final int MEAN_SAMPLE_COUNT = 256;

    private final ProtocolClock clock;
    private long lastRoundNanos;
    private long meanRoundNanos;

    public RoundLimiter(ProtocolClock clock) {
        this.clock = clock;
    }

    /**
     * Returns whether a round may start beside {@code unansweredCount} others, and if so records its start. Beyond the
     * limit, one starts once a tick, or once a paced iteration.
     */
    public boolean tryStartRound(int unansweredCount, boolean isPaced) {
        boolean isDue = isPaced || clock.getNowNanos() > lastRoundNanos;
        long immediateRoundCount = Math.max(MIN_IMMEDIATE_ROUND_COUNT, meanRoundNanos / ROUND_INTERVAL_NANOS);
        if (unansweredCount >= (isDue ? MAX_UNANSWERED_ROUND_COUNT : immediateRoundCount)) {
            return false;
        }
        lastRoundNanos = clock.getNowNanos();
        return true;
    }

    /** Records that a quorum has now answered the round that began at {@code startNanos}. */
    void recordAnswer(long startNanos) {
        long durationNanos = Math.min(clock.getNowNanos() - startNanos, MAX_SAMPLE_NANOS);
        meanRoundNanos += (durationNanos - meanRoundNanos) / MEAN_SAMPLE_COUNT;
    }
}
