package io.blipdb.group.state;

/** Measures how long a condition has held without interruption. */
public final class ConditionTimer {
    private final ProtocolClock clock;
    private boolean running;
    private long sinceNanos;

    public ConditionTimer(ProtocolClock clock) {
        this.clock = clock;
    }

    /** Records the current value of {@code condition} and returns whether it has held for {@code durationNanos}. */
    public boolean hasHeld(boolean condition, long durationNanos) {
        if (condition && !running) {
            sinceNanos = clock.getNowNanos();
        }
        running = condition;
        return condition && clock.hasElapsed(sinceNanos, durationNanos);
    }

    public void reset() {
        running = false;
    }
}
