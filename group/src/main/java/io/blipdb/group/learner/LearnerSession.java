package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.LearnerRole;
import io.blipdb.group.format.Session;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.LagMeter;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.ProtocolClock;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a replica asks to be in the view, and whether it is in the primary component. Unlike a member it asks only
 * while it is nearly current, because account statements wait for every node of the view.
 */
final class LearnerSession {
    private final NodeContext context;
    private final Sources sources;
    private final Deliverer deliverer;
    private final Outbox outbox;
    private final DelegatedBarrier barrier;
    private final LagMeter lagMeter;
    private final ConditionTimer stallTimer;
    private final CompletableFuture<Void> departure = new CompletableFuture<>();
    private long sessionId = Session.NONE;
    private long joinViewId = Session.NONE;
    private long quorumContactNanos = ProtocolClock.NEVER;
    /** At or after the view that admits the session; it must be applied before clients are served. */
    private long admissionSeqno = Long.MAX_VALUE;

    private long lastDeliveredCount;
    private long leaveNanos = ProtocolClock.NEVER;

    LearnerSession(NodeContext context, Sources sources, Deliverer deliverer, Outbox outbox, DelegatedBarrier barrier) {
        this.context = context;
        this.sources = sources;
        this.deliverer = deliverer;
        this.outbox = outbox;
        this.barrier = barrier;
        this.lagMeter = new LagMeter(context.clock());
        this.stallTimer = new ConditionTimer(context.clock());
    }

    long getSessionId() {
        return sessionId;
    }

    boolean isPrimary() {
        return joinViewId != Session.NONE;
    }

    boolean isLeaving() {
        return leaveNanos != ProtocolClock.NEVER;
    }

    /** Returns whether a member with a quorum has answered recently. */
    boolean hasQuorum() {
        return !context.clock()
                .hasElapsed(quorumContactNanos, context.timeouts().contactNanos());
    }

    /** Returns for how long this process has heard of no quorum. */
    long getSilenceNanos() {
        return context.clock().getNowNanos() - Math.max(0, quorumContactNanos);
    }

    boolean isCaughtUp() {
        return hasQuorum()
                && !deliverer.isSuspended()
                && lagMeter.isBelow(context.timeouts().settleNanos())
                && deliverer
                        .getMembership()
                        .roster()
                        .isRegistered(requireNonNull(context.config().learner()).identity());
    }

    CompletableFuture<Void> startLeaving() {
        leaveNanos = isLeaving() ? leaveNanos : context.clock().getNowNanos();
        return departure;
    }

    void onTick() {
        sources.getAll()
                .forEach(source -> quorumContactNanos = Math.max(quorumContactNanos, source.quorumContactNanos));
        if (hasQuorum()) {
            lagMeter.recordProgress(sources.findCommittedSeqno(), deliverer.getAppliedSeqno());
        }
        boolean isLeaveOverdue = isLeaving()
                && context.clock().hasElapsed(leaveNanos, 2 * context.timeouts().contactNanos());
        if (mustWithdraw() || isLeaveOverdue || (isLeaving() && outbox.getPendingBytes() == 0)) {
            sessionId = Session.NONE;
        } else if (sessionId == Session.NONE
                && isCaughtUp()
                && requireNonNull(context.config().learner()).hasRole(LearnerRole.REPLICA)) {
            // The new id forces a view change, which fences the fragments that were abandoned.
            sessionId = context.generateId();
        }
        Session session = deliverer.getMembership().getSession(context.config().localId());
        followView(session.sessionId() == sessionId ? session.joinViewId() : Session.NONE);
        if (isLeaveOverdue || (isLeaving() && session.sessionId() == Session.NONE)) {
            departure.complete(null);
        }
    }

    private boolean mustWithdraw() {
        long evictionNanos = context.timeouts().evictionNanos();
        boolean isStalled = stallTimer.hasHeld(
                outbox.getPendingBytes() > 0 && outbox.getDeliveredCount() == lastDeliveredCount, evictionNanos);
        lastDeliveredCount = outbox.getDeliveredCount();
        return isStalled
                || deliverer.isSuspended()
                || context.clock().hasElapsed(quorumContactNanos, evictionNanos)
                || lagMeter.getLagNanos() > evictionNanos
                || sources.getAll().stream().anyMatch(source -> source.refusal != null && source.refusal.isRevoked());
    }

    private void followView(long admittedViewId) {
        if (admittedViewId == Session.NONE || (isPrimary() && admittedViewId != joinViewId)) {
            admissionSeqno = Long.MAX_VALUE;
            if (isPrimary()) {
                joinViewId = Session.NONE;
                outbox.closeSession();
                barrier.failAll();
            }
        } else if (!isPrimary()) {
            admissionSeqno =
                    Math.min(admissionSeqno, context.replica().getCommitted().seqno());
            if (deliverer.getAppliedSeqno() >= admissionSeqno) {
                joinViewId = admittedViewId;
                outbox.openSession(joinViewId);
            }
        }
    }
}
