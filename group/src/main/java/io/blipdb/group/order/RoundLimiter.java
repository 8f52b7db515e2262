package io.blipdb.group.order;

import io.blipdb.group.state.ProtocolClock;

/** Limits the barrier rounds that await replies. One reply answers all earlier rounds, so a stall delays a request once. */
public final class RoundLimiter {
    /** While this many rounds await replies, a further one starts only once a tick, or once a paced iteration. */
    private static final int MAX_IMMEDIATE_ROUND_COUNT = 2;

    private static final int MAX_UNANSWERED_ROUND_COUNT = 64;

    private final ProtocolClock clock;
    private long lastRoundNanos;

    public RoundLimiter(ProtocolClock clock) {
        this.clock = clock;
    }

    /** Returns whether a round may start beside {@code unansweredCount} others, and if so records its start. */
    public boolean tryStartRound(int unansweredCount, boolean isPaced) {
        boolean isDue = isPaced || clock.getNowNanos() > lastRoundNanos;
        if (unansweredCount >= (isDue ? MAX_UNANSWERED_ROUND_COUNT : MAX_IMMEDIATE_ROUND_COUNT)) {
            return false;
        }
        lastRoundNanos = clock.getNowNanos();
        return true;
    }
}
