package io.blipdb.group.membership;

import io.blipdb.group.format.Session;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.order.ReadBarrier;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.ProtocolClock;

/** Decides whether this member asks to be in the view, and whether it is in the primary component. */
public final class PrimaryTracker {
    private final NodeContext context;
    private final ProtocolClock clock;
    private final FailureDetector failureDetector;
    private final Deliverer deliverer;
    private final Outbox outbox;
    private final ReadBarrier barrier;
    private final ConditionTimer stallTimer;
    private long sessionId;
    private long joinViewId = Session.NONE;
    private long lastAppliedSeqno;
    private long catchUpTargetSeqno;
    private long catchUpTargetNanos = ProtocolClock.NEVER;
    private boolean stalled;
    private boolean leaving;

    public PrimaryTracker(
            NodeContext context,
            FailureDetector failureDetector,
            Deliverer deliverer,
            Outbox outbox,
            ReadBarrier barrier) {
        this.context = context;
        this.clock = context.clock();
        this.failureDetector = failureDetector;
        this.deliverer = deliverer;
        this.outbox = outbox;
        this.barrier = barrier;
        this.stallTimer = new ConditionTimer(clock);
        this.sessionId = context.generateId();
    }

    public boolean isPrimary() {
        return joinViewId != Session.NONE;
    }

    public long getSessionId() {
        return sessionId;
    }

    /** Returns whether work has been outstanding for the eviction timeout with nothing applied. */
    public boolean isStalled() {
        return stalled;
    }

    void withdraw() {
        leaving = true;
    }

    public void onTick() {
        detectStall();
        if (leaving || stalled || deliverer.isSuspended() || failureDetector.hasLostQuorum()) {
            sessionId = Session.NONE;
        } else if (sessionId == Session.NONE) {
            // The new id forces a view change, which fences the fragments that were abandoned.
            sessionId = context.generateId();
        }
        Session session = deliverer.getMembership().getSession(context.config().localId());
        long admittedViewId = session.sessionId() == sessionId ? session.joinViewId() : Session.NONE;
        if (isPrimary() && admittedViewId != joinViewId) {
            joinViewId = Session.NONE;
            catchUpTargetNanos = ProtocolClock.NEVER;
            outbox.closeSession();
            barrier.failAll();
        } else if (!isPrimary()
                && admittedViewId != Session.NONE
                && hasCaughtUp()
                && context.replica().isConfirmed()) {
            joinViewId = admittedViewId;
            outbox.openSession(joinViewId);
            context.peers().markLogCurrent();
        }
    }

    private void detectStall() {
        long appliedSeqno = deliverer.getAppliedSeqno();
        boolean workOutstanding = outbox.getPendingBytes() > 0
                || appliedSeqno < context.replica().getLast().seqno()
                || appliedSeqno < context.peers().findHighestCommittedSeqno();
        stalled = stallTimer.hasHeld(
                workOutstanding && appliedSeqno == lastAppliedSeqno,
                context.timeouts().evictionNanos());
        lastAppliedSeqno = appliedSeqno;
    }

    /** Under load the member never has everything, so it suffices to have applied what was committed a moment ago. */
    private boolean hasCaughtUp() {
        if (deliverer.getAppliedSeqno()
                < Math.min(catchUpTargetSeqno, context.peers().findHighestCommittedSeqno())) {
            return false;
        }
        if (!clock.hasElapsed(catchUpTargetNanos, context.timeouts().settleNanos())) {
            return true;
        }
        catchUpTargetSeqno = context.peers().findHighestCommittedSeqno();
        catchUpTargetNanos = clock.getNowNanos();
        return false;
    }
}
