package io.blipdb.group.order;

import io.blipdb.group.state.ProtocolClock;

/** Limits the barrier rounds that await replies. One reply answers all earlier rounds, so a stall delays a request once. */
public final class RoundLimiter {
    /** While this many rounds await replies, a further one starts only once a tick, or once a paced iteration. */
    private static final int MAX_IMMEDIATE_ROUND_COUNT = 2;

    private static final int MAX_UNANSWERED_ROUND_COUNT = 64;

    private final ProtocolClock clock;
    private long lastRoundNanos;
    private long lastRealNanos;

    public RoundLimiter(ProtocolClock clock) {
        this.clock = clock;
    }

    private long meanRoundNanos;

    void recordAnswer(long startNanos) {
        meanRoundNanos += (Math.min(clock.getNowNanos() - startNanos, 10_000_000) - meanRoundNanos) / 256;
    }

    /** Returns whether a round may start beside {@code unansweredCount} others, and if so records its start. */
    public boolean tryStartRound(int unansweredCount, boolean isPaced) {
        long spacingNanos = io.blipdb.group.Variant.has('T') ? 250_000 : io.blipdb.group.Variant.has('H') ? 500_000 : 0;
        boolean isDue = isPaced || io.blipdb.group.Variant.has('R') || (spacingNanos > 0 && System.nanoTime() - lastRealNanos >= spacingNanos) || clock.getNowNanos() > lastRoundNanos;
        if (unansweredCount >= (isDue ? MAX_UNANSWERED_ROUND_COUNT : io.blipdb.group.Variant.has('4') ? 4 : io.blipdb.group.Variant.has('8') ? 8 : io.blipdb.group.Variant.has('A') ? Math.max(2, (int) (meanRoundNanos / 500_000)) : io.blipdb.group.Variant.has('B') ? Math.max(2, (int) (meanRoundNanos / 300_000)) : MAX_IMMEDIATE_ROUND_COUNT)) {
            io.blipdb.group.Variant.deadlineNanos = spacingNanos > 0 && !isDue ? lastRealNanos + spacingNanos : 0;
            return false;
        }
        lastRoundNanos = clock.getNowNanos();
        lastRealNanos = System.nanoTime();
        return true;
    }
}
