package io.blipdb.group.state;

/** Measures how long a node takes to apply what is committed, with one measurement in progress at a time. */
public final class LagMeter {
    private final ProtocolClock clock;
    private long targetSeqno;
    private long targetNanos;
    private long previousLagNanos;
    private boolean hasMeasured;

    public LagMeter(ProtocolClock clock) {
        this.clock = clock;
        this.targetNanos = clock.getNowNanos();
    }

    public void recordProgress(long committedSeqno, long appliedSeqno) {
        if (appliedSeqno >= targetSeqno) {
            hasMeasured = targetSeqno > 0 || appliedSeqno >= committedSeqno;
            previousLagNanos = appliedSeqno >= committedSeqno ? 0 : clock.getNowNanos() - targetNanos;
            targetSeqno = committedSeqno;
            targetNanos = clock.getNowNanos();
        }
    }

    /** Returns false until the first measurement has ended. */
    public boolean isBelow(long limitNanos) {
        return hasMeasured && getLagNanos() < limitNanos;
    }

    public long getLagNanos() {
        return Math.max(previousLagNanos, clock.getNowNanos() - targetNanos);
    }
}
