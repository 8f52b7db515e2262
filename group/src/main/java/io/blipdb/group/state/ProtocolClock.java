package io.blipdb.group.state;

/**
 * The time for which this process has been running. It advances by a bounded step per tick, so a pause or a clock jump
 * expires no timer and a member that wakes up suspects nobody.
 */
public final class ProtocolClock {
    /** A time that is longer ago than any timeout. */
    public static final long NEVER = Long.MIN_VALUE / 2;

    /** Pauses are forgiven at this fraction of the running time. */
    private static final int PAUSE_DECAY_DIVISOR = 4;

    /** The time constant of {@link #getStallShare}. */
    private static final double STALL_MEMORY_NANOS = 2e9;

    private final long maxStepNanos;
    private final long minStallNanos;
    private final long starvationNanos;
    private final long timestampBase;
    private long lastTickNanos;
    private boolean ticked;
    private long nowNanos;
    private long lastPauseNanos = NEVER;
    private long recentPauseNanos;
    private double stallShare;

    /**
     * {@code timestampBase} is random, so that an echo meant for an earlier process is not mistaken for a recent one.
     */
    public ProtocolClock(Timeouts timeouts, long timestampBase) {
        this.maxStepNanos = 2 * timeouts.heartbeatNanos();
        this.minStallNanos = timeouts.heartbeatNanos() / 2;
        this.starvationNanos = 2 * timeouts.handoverNanos();
        this.timestampBase = timestampBase;
    }

    /** Advances to the host's time {@code tickNanos} and returns the length of the pause that this reveals, or 0. */
    public long advanceTo(long tickNanos) {
        long elapsedNanos = ticked ? Math.max(0, tickNanos - lastTickNanos) : 0;
        ticked = true;
        lastTickNanos = tickNanos;
        long stepNanos = Math.min(elapsedNanos, maxStepNanos);
        nowNanos += stepNanos;
        stallShare +=
                ((elapsedNanos > minStallNanos ? 1 : 0) - stallShare) * Math.min(1, stepNanos / STALL_MEMORY_NANOS);
        if (elapsedNanos <= maxStepNanos) {
            recentPauseNanos = Math.max(0, recentPauseNanos - elapsedNanos / PAUSE_DECAY_DIVISOR);
            return 0;
        }
        lastPauseNanos = nowNanos;
        recentPauseNanos = Math.min(recentPauseNanos + elapsedNanos, 2 * starvationNanos);
        return elapsedNanos;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public boolean hasElapsed(long sinceNanos, long durationNanos) {
        return nowNanos - sinceNanos >= durationNanos;
    }

    public boolean hasPausedSince(long sinceNanos) {
        return lastPauseNanos > sinceNanos;
    }

    /** Returns whether pauses have recently taken a large share of the time. */
    public boolean isStarved() {
        return recentPauseNanos > starvationNanos;
    }

    /** Returns the share of the recent running time in which a tick was late by half a heartbeat. */
    public double getStallShare() {
        return stallShare;
    }

    public long createTimestamp() {
        return timestampBase + nowNanos;
    }

    /** Returns when this process created {@code timestamp}, or {@link #NEVER} if it did not. */
    public long resolveTimestamp(long timestamp) {
        long createdNanos = timestamp - timestampBase;
        return createdNanos >= 0 && createdNanos <= nowNanos ? createdNanos : NEVER;
    }
}
