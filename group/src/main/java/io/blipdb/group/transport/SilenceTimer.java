package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects that a connection delivers nothing. Its timeout is a minimum plus the longest recent gap that ended by
 * itself, so it is short on a steady connection and tolerates a peer or a network with jitter.
 */
final class SilenceTimer {
    /** The time constant with which a gap is forgotten. */
    private static final long GAP_DECAY_NANOS = SECONDS.toNanos(4);

    private final long minTimeoutNanos;
    private final long maxTimeoutNanos;
    private long silenceNanos;
    private long longestGapNanos;
    private boolean hasReceivedSinceTick;

    SilenceTimer(long minTimeoutNanos, long maxTimeoutNanos) {
        this.minTimeoutNanos = minTimeoutNanos;
        this.maxTimeoutNanos = maxTimeoutNanos;
        this.silenceNanos = maxTimeoutNanos;
    }

    void recordReceipt() {
        // A gap that no timeout would have tolerated is an outage, not jitter.
        if (silenceNanos < maxTimeoutNanos) {
            longestGapNanos = Math.max(longestGapNanos, silenceNanos);
        }
        silenceNanos = 0;
        hasReceivedSinceTick = true;
    }

    void advanceTime(long elapsedNanos) {
        silenceNanos += hasReceivedSinceTick ? 0 : elapsedNanos;
        hasReceivedSinceTick = false;
        longestGapNanos -= Math.ceilDiv(longestGapNanos * elapsedNanos, GAP_DECAY_NANOS);
    }

    boolean isExpired() {
        return silenceNanos >= Math.min(minTimeoutNanos + longestGapNanos, maxTimeoutNanos);
    }
}
