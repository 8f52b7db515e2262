package io.blipdb.group.membership;

import io.blipdb.group.Member;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Computes the voters that the sequencer should move to: new incarnations, newcomers, removals and weights. */
final class VoterPlanner {
    /** A member this close to the commit position catches up within a round trip or two of its admission. */
    private static final long MAX_LAG_ENTRY_COUNT = 4096;

    private final NodeContext context;
    private final Peers peers;
    private final GrowthLimiter growthLimiter;

    VoterPlanner(NodeContext context, GrowthLimiter growthLimiter) {
        this.growthLimiter = growthLimiter;
        this.context = context;
        this.peers = context.peers();
    }

    /** Returns the next voter set, which is the current one unless a change is due and could commit. */
    VoterSet planVoters(Membership membership) {
        VoterSet current = membership.voterSets().getFirst();
        VoterSet refreshed = current.mapVoters(voter -> {
            Peer peer = peers.getPeer(voter.memberId());
            return isCaughtUp(peer) ? voter.withIncarnation(peer.getIncarnation()) : voter;
        });
        VoterSet configured = planConfiguredVoters(membership, refreshed);
        if (canCommit(configured) && growthLimiter.permitsChange(configured)) {
            return configured;
        }
        return canCommit(refreshed) ? refreshed : current;
    }

    /**
     * Changes the voters in one step. A set between the old and the new ones could lose its quorum while majorities of
     * both run.
     */
    private VoterSet planConfiguredVoters(Membership membership, VoterSet current) {
        List<Voter> voters = new ArrayList<>();
        for (Member member : membership.members()) {
            Voter voter = current.findVoter(member.id());
            Peer peer = peers.getPeer(member.id());
            if (voter == null && !isCaughtUp(peer)) {
                return current;
            }
            voters.add(new Voter(
                    member.id(), voter == null ? peer.getIncarnation() : voter.incarnation(), member.weight()));
        }
        // A sequencer that is being removed resigns, and its successor makes the change. Only a voter can succeed it.
        int localId = context.config().localId();
        if (!membership.isConfigured(localId)) {
            if (hasSuccessor(membership)) {
                return current;
            }
            voters.addAll(current.voters().stream()
                    .filter(voter -> voter.memberId() == localId)
                    .toList());
        }
        voters.sort(Comparator.comparingInt(Voter::memberId));
        return new VoterSet(voters);
    }

    private boolean hasSuccessor(Membership membership) {
        return peers.getRemotes().stream()
                .anyMatch(peer -> membership.isConfigured(peer.getId()) && peers.isVoter(peer) && isCaughtUp(peer));
    }

    private boolean canCommit(VoterSet voters) {
        return peers.isQuorum(voters, this::isCaughtUp);
    }

    private boolean isCaughtUp(Peer peer) {
        LogPosition committed = context.replica().getCommitted();
        return peer.isInContact()
                && peer.isHeard()
                && peer.getStatus().role() != Role.STARTING
                && peer.getAcknowledged().epoch() == committed.epoch()
                && peer.getAcknowledged().seqno() + MAX_LAG_ENTRY_COUNT >= committed.seqno();
    }
}
