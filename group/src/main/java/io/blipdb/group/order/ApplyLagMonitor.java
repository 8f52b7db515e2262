package io.blipdb.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;

/** Measures in time how far members are behind in applying, since a count of entries says nothing about large ones. */
final class ApplyLagMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** Half a second. */
    private static final int LAGGING_SAMPLE_COUNT = 5;

    /** Fifteen seconds, which covers a blip. A member that is further behind is too slow to wait for. */
    private static final int SAMPLE_COUNT = 150;

    private final NodeContext context;
    private final IntervalTimer sampleTimer;

    /** Newest first. */
    private final long[] committedSeqnos = new long[SAMPLE_COUNT];

    ApplyLagMonitor(NodeContext context) {
        this.context = context;
        this.sampleTimer = new IntervalTimer(context.clock(), SAMPLE_INTERVAL_NANOS);
    }

    void onTick() {
        if (sampleTimer.tryAcquire()) {
            System.arraycopy(committedSeqnos, 0, committedSeqnos, 1, SAMPLE_COUNT - 1);
            committedSeqnos[0] = context.replica().getCommitted().seqno();
        }
    }

    /** Returns whether {@code peer} lags by an amount that waiting for it can remove. */
    boolean isLagging(Peer peer) {
        long appliedSeqno = peer.getStatus().appliedSeqno();
        return appliedSeqno < committedSeqnos[LAGGING_SAMPLE_COUNT]
                && appliedSeqno >= committedSeqnos[SAMPLE_COUNT - 1];
    }
}
