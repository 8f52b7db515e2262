package io.blipdb.group.state;

/** Measures how long a node takes to apply what is committed, with one measurement in progress at a time. */
public final class LagMeter {
    private final ProtocolClock clock;
    private long targetSeqno;
    private long targetNanos;
    private long previousLagNanos;

    public LagMeter(ProtocolClock clock) {
        this.clock = clock;
        this.targetNanos = clock.getNowNanos();
    }

    public void recordProgress(long committedSeqno, long appliedSeqno) {
        if (appliedSeqno >= targetSeqno) {
            previousLagNanos = appliedSeqno >= committedSeqno ? 0 : clock.getNowNanos() - targetNanos;
            targetSeqno = committedSeqno;
            targetNanos = clock.getNowNanos();
        }
    }

    public long getLagNanos() {
        return Math.max(previousLagNanos, clock.getNowNanos() - targetNanos);
    }
}
