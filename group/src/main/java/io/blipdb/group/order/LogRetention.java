package io.blipdb.group.order;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Session;
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.HashMap;
import java.util.Map;

/** Keeps the entries that a restart of the local store or a running full copy would replay, or a member lacks. */
public final class LogRetention {
    private final NodeContext context;
    private final Map<Object, Long> pinnedSeqnos = new HashMap<>();
    private long replaySeqno;

    public LogRetention(NodeContext context, DeliveryPosition storePosition) {
        this.context = context;
        reportDurable(storePosition);
    }

    public void reportDurable(DeliveryPosition position) {
        replaySeqno = ResumePoint.decode(position, context.config().members())
                        .position()
                        .seqno()
                + 1;
        updateLog();
    }

    public void addPin(Object pin) {
        pinnedSeqnos.put(pin, replaySeqno);
    }

    public void removePin(Object pin) {
        pinnedSeqnos.remove(pin);
        updateLog();
    }

    /** No member asks again for entries that it has applied and synced, and they would survive young collections. */
    public void releaseAppliedEntries(long localAppliedSeqno) {
        long seqno = localAppliedSeqno;
        long memberSeqno = localAppliedSeqno;
        for (Peer peer : context.peers().getRemotes()) {
            long peerSeqno = Math.min(
                    peer.getStatus().appliedSeqno(), peer.getAcknowledged().seqno());
            seqno = Math.min(seqno, peerSeqno);
            // A member of the view would stop serving its clients for a full copy.
            if (context.replica().getMembership().getSession(peer.getId()).sessionId() != Session.NONE) {
                memberSeqno = Math.min(memberSeqno, peerSeqno);
            }
        }
        for (LearnerPeer learner : context.learners().getAll()) {
            long learnerSeqno = learner.getProgress().durableSeqno();
            // Only members hear every replica.
            if (context.config().learner() == null
                    && context.replica()
                                    .getMembership()
                                    .getSession(learner.getIdentity().id())
                                    .sessionId()
                            != Session.NONE) {
                memberSeqno = Math.min(memberSeqno, learnerSeqno);
            }
            Report report = learner.findCurrentReport();
            if (report != null
                    && report.subscription().sourceId() == context.config().localId()) {
                seqno = Math.min(seqno, report.subscription().lastSeqno());
            }
        }
        context.replica().getLog().releaseCached(seqno);
        context.replica().getLog().retainForMembers(memberSeqno + 1);
    }

    private void updateLog() {
        context.replica().getLog().retainFrom(pinnedSeqnos.values().stream().reduce(replaySeqno, Math::min));
    }
}
