package io.blipdb.group.membership;

import io.blipdb.group.Learner;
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
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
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
    private final GrowthLimiter growthLimiter;
    private final EvidencePlanner evidencePlanner;
    private final LearnerPlanner learnerPlanner;
    private final SupersessionPlanner supersessionPlanner;
    private final ConditionTimer settleTimer;

    public MembershipPlanner(NodeContext context, Sequencer sequencer, LearnerPlanner learnerPlanner) {
        this.learnerPlanner = learnerPlanner;
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.sequencer = sequencer;
        this.growthLimiter = new GrowthLimiter(context);
        this.voterPlanner = new VoterPlanner(context, growthLimiter);
        this.evidencePlanner = new EvidencePlanner(context);
        this.supersessionPlanner = new SupersessionPlanner(context);
        this.settleTimer = new ConditionTimer(context.clock());
    }

    public void onReconfiguration(Message.Reconfiguration request) {
        Membership membership = replica.getMembership();
        // Starting or ending a waiver would change the decision about a joint membership. The request is repeated.
        if (mayAppend() && !membership.isJoint() && request.baseVersion() == membership.configurationVersion()) {
            appendMembership(membership.withMembers(request.members()).withWaiver(request.excludesEarlierSnapshots()));
        }
    }

    public void onTick() {
        if (replica.getRole() != Role.SEQUENCER) {
            supersessionPlanner.resetTimers();
        }
        if (!mayAppend()) {
            settleTimer.reset();
            growthLimiter.resetTimer();
            return;
        }
        Membership next = planNextMembership(replica.getMembership());
        if (next != null) {
            settleTimer.reset();
            appendMembership(next);
        }
    }

    /** A waiver ends with the entry that completes its change. */
    private void appendMembership(Membership next) {
        sequencer.appendMembership(next.isInForce() && !next.isJoint() ? next.withWaiver(false) : next);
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
            return growthLimiter.planAfterJoint(membership);
        }
        Membership withSuperseded = membership.withSupersededMask(supersessionPlanner.planMask(membership));
        if (!withSuperseded.equals(membership)) {
            return withSuperseded;
        }
        int newestVersion = context.config().versions().newest();
        if (membership.clusterVersion() < newestVersion && isViewUpgraded(membership, newestVersion)) {
            return membership
                    .withInferredFormerMembers(context.config().members())
                    .withClusterVersion(newestVersion);
        }
        VoterSet planned = voterPlanner.planVoters(membership);
        if (!planned.equals(current)) {
            return membership.withVoterSets(List.of(current, planned));
        }
        Membership withLearners = learnerPlanner.planRoster(membership);
        if (!withLearners.equals(membership)) {
            return withLearners;
        }
        List<Session> sessions = planSessions(membership);
        return settleTimer.hasHeld(
                        !sessions.equals(membership.sessions()),
                        context.timeouts().settleNanos())
                ? membership.withNextView(sessions).withEvidence(evidencePlanner.planEvidence(membership))
                : null;
    }

    /**
     * The view admits only the messages of its sessions, so none of a member of an earlier release follows the version change.
     * Replicas report no version and do not count. One of an earlier release stops at that entry, so it answers nothing later.
     */
    private boolean isViewUpgraded(Membership membership, int newestVersion) {
        Predicate<Peer> isUpgraded = peer -> peer.isInContact()
                && peer.getStatus().supportedVersions().newest() >= newestVersion
                && peer.getStatus().sessionId() != Session.NONE
                && peer.getStatus().sessionId()
                        == membership.getSession(peer.getId()).sessionId();
        return peers.isQuorum(isUpgraded)
                && membership.sessions().stream()
                        .filter(session -> !Member.isLearnerId(session.memberId()))
                        .allMatch(session -> isUpgraded.test(peers.getPeer(session.memberId())));
    }

    /** A removed member stays while it votes: it may be the only one to serve, and a view is what confirms its disk. */
    private List<Session> planSessions(Membership membership) {
        List<Session> sessions = new ArrayList<>();
        for (Member member : membership.listAllMembers()) {
            sessions.add(planSession(
                    membership, member.id(), currentId -> planSessionId(peers.getPeer(member.id()), currentId)));
        }
        for (Learner learner : membership.roster().learners()) {
            sessions.add(planSession(
                    membership, learner.getId(), currentId -> learnerPlanner.planSessionId(learner, currentId)));
        }
        sessions.removeIf(session -> session.sessionId() == Session.NONE);
        sessions.sort(Comparator.comparingInt(Session::memberId));
        return sessions;
    }

    private static Session planSession(Membership membership, int nodeId, LongUnaryOperator sessionIdPlanner) {
        Session current = membership.getSession(nodeId);
        long sessionId = sessionIdPlanner.applyAsLong(current.sessionId());
        return sessionId == current.sessionId() ? current : new Session(nodeId, sessionId, membership.viewId() + 1);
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
