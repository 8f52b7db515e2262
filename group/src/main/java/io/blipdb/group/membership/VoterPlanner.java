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

    VoterPlanner(NodeContext context) {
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
        if (canCommit(configured)) {
            return configured;
        }
        return canCommit(refreshed) ? refreshed : current;
    }

    private VoterSet planConfiguredVoters(Membership membership, VoterSet current) {
        List<Voter> voters = new ArrayList<>();
        for (Member member : membership.members()) {
            Voter voter = current.findVoter(member.id());
            Peer peer = peers.getPeer(member.id());
            if (voter != null || isCaughtUp(peer)) {
                voters.add(new Voter(
                        member.id(), voter == null ? peer.getIncarnation() : voter.incarnation(), member.weight()));
            }
        }
        // Removals wait for the newcomers, so that a replacement never lowers the number of copies.
        boolean newcomerPending = voters.size() < membership.members().size();
        for (Voter voter : current.voters()) {
            // A sequencer that is being removed keeps its vote and resigns; its successor completes the change.
            boolean retained =
                    newcomerPending || voter.memberId() == context.config().localId();
            if (retained && !membership.isConfigured(voter.memberId())) {
                voters.add(voter);
            }
        }
        voters.sort(Comparator.comparingInt(Voter::memberId));
        return new VoterSet(voters);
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
