package io.blipdb.group.order;

import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.ProtocolClock;

/**
 * Measures how long the local log takes to reach what the peers have committed. Their statuses pass every queue of
 * entries, so this is the delay of the whole path, relays included.
 */
final class LogLag {
    private final NodeContext context;
    private final ProtocolClock clock;

    private long targetSeqno;
    private long targetNanos;
    private boolean isBehind;

    LogLag(NodeContext context) {
        this.context = context;
        this.clock = context.clock();
    }

    /** Becomes true above the handover timeout, and false again below half of it. */
    boolean isBehind() {
        return isBehind;
    }

    void advanceState() {
        long limitNanos = context.timeouts().handoverNanos();
        if (context.replica().getLast().seqno() >= targetSeqno) {
            isBehind &= clock.hasElapsed(targetNanos, limitNanos / 2);
            targetSeqno = context.peers().findHighestCommittedSeqno();
            targetNanos = clock.getNowNanos();
        } else {
            isBehind |= clock.hasElapsed(targetNanos, limitNanos);
        }
    }
}
