package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.order.Sequencer;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs at the sequencer and appends one membership entry at a time, until the log matches what the members' statuses
 * ask for. It keeps nothing that a successor would need, so a change may be interrupted at any step.
 */
public final class MembershipPlanner {
    private final NodeContext context;
    private final Replica replica;
    private final Peers peers;
    private final Sequencer sequencer;
    private final VoterPlanner voterPlanner;
    private final EvidencePlanner evidencePlanner;
    private final ConditionTimer settleTimer;

    public MembershipPlanner(NodeContext context, Sequencer sequencer) {
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.sequencer = sequencer;
        this.voterPlanner = new VoterPlanner(context);
        this.evidencePlanner = new EvidencePlanner(context);
        this.settleTimer = new ConditionTimer(context.clock());
    }

    public void onReconfiguration(Message.Reconfiguration request) {
        Membership membership = replica.getMembership();
        if (mayAppend() && request.baseVersion() == membership.configurationVersion()) {
            sequencer.appendMembership(membership.withMembers(request.members()));
        }
    }

    public void onTick() {
        if (!mayAppend()) {
            settleTimer.reset();
            return;
        }
        Membership next = planNextMembership(replica.getMembership());
        if (next != null) {
            settleTimer.reset();
            sequencer.appendMembership(next);
        }
    }

    /** Quorums of successive memberships intersect only if each is committed, in this epoch, before the next. */
    private boolean mayAppend() {
        return replica.getRole() == Role.SEQUENCER
                && replica.isMembershipCommitted()
                && replica.getCommitted().epoch() == replica.getPromisedEpoch();
    }

    private @Nullable Membership planNextMembership(Membership membership) {
        VoterSet current = membership.voterSets().getLast();
        if (membership.isJoint()) {
            return membership.withVoterSets(List.of(current));
        }
        int commonVersion = peers.findCommonVersion();
        if (membership.clusterVersion() < commonVersion) {
            return membership
                    .withInferredFormerMembers(context.config().members())
                    .withClusterVersion(commonVersion);
        }
        VoterSet planned = voterPlanner.planVoters(membership);
        if (!planned.equals(current)) {
            return membership.withVoterSets(List.of(current, planned));
        }
        List<Session> sessions = planSessions(membership);
        return settleTimer.hasHeld(
                        !sessions.equals(membership.sessions()),
                        context.timeouts().settleNanos())
                ? membership.withNextView(sessions).withEvidence(evidencePlanner.planEvidence(membership))
                : null;
    }

    /** A removed member stays while it votes: it may be the only one to serve, and a view is what confirms its disk. */
    private List<Session> planSessions(Membership membership) {
        List<Session> sessions = new ArrayList<>();
        for (Member member : membership.listAllMembers()) {
            Session current = membership.getSession(member.id());
            long sessionId = planSessionId(peers.getPeer(member.id()), current.sessionId());
            if (sessionId != Session.NONE) {
                sessions.add(
                        sessionId == current.sessionId()
                                ? current
                                : new Session(member.id(), sessionId, membership.viewId() + 1));
            }
        }
        sessions.sort(Comparator.comparingInt(Session::memberId));
        return sessions;
    }

    private long planSessionId(Peer peer, long currentSessionId) {
        long memberBit = 1L << peer.getId();
        if (peers.isQuorum(
                accuser -> accuser.isInContact() && (accuser.getStatus().unreachableMask() & memberBit) != 0)) {
            return Session.NONE;
        }
        // The view that confirms a disk must record the generation that the disk keeps.
        if (!peer.isInContact() || peer.getStatus().role() == Role.STARTING || peers.isGenerationOutdated(peer)) {
            return currentSessionId;
        }
        return peers.isVoter(peer) ? peer.getStatus().sessionId() : Session.NONE;
    }
}
