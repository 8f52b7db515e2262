package io.blipdb.group.state;

/** Lets an action run at most once per interval. */
public final class IntervalTimer {
    private final ProtocolClock clock;
    private final long intervalNanos;
    private long lastNanos = ProtocolClock.NEVER;

    public IntervalTimer(ProtocolClock clock, long intervalNanos) {
        this.clock = clock;
        this.intervalNanos = intervalNanos;
    }

    /** Returns whether the interval has elapsed, and if so starts the next one. */
    public boolean tryAcquire() {
        if (!clock.hasElapsed(lastNanos, intervalNanos)) {
            return false;
        }
        restart();
        return true;
    }

    public void restart() {
        lastNanos = clock.getNowNanos();
    }

    public void expire() {
        lastNanos = ProtocolClock.NEVER;
    }
}
