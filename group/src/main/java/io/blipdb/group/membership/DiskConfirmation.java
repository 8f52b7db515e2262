package io.blipdb.group.membership;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.Replica;

/** Confirms a member that started without a witness, once nothing that it may have forgotten can matter any more. */
public final class DiskConfirmation {
    private static final long NO_SEQNO = Long.MAX_VALUE;

    private final NodeContext context;
    private final Replica replica;
    private final Peers peers;
    private final Deliverer deliverer;
    private final PrimaryTracker primaryTracker;

    /** At or after a committed view that holds a session of this process, and so was created after its start. */
    private long freshSeqno = NO_SEQNO;

    public DiskConfirmation(NodeContext context, Deliverer deliverer, PrimaryTracker primaryTracker) {
        this.context = context;
        this.replica = context.replica();
        this.peers = context.peers();
        this.deliverer = deliverer;
        this.primaryTracker = primaryTracker;
    }

    public void onTick() {
        if (!replica.isConfirmed() && (hasCaughtUpWithQuorum() || isSoleVoterWithBestLog())) {
            replica.confirmDisk();
        }
    }

    /** Takes the operator's word that the disk was not rolled back. */
    public void confirmByOperator() {
        if (!replica.isConfirmed()) {
            replica.confirmDisk();
            context.events().emit(GroupEvent.Kind.WARNING, "an operator confirmed that the disk was not restored");
        }
    }

    /**
     * The fresh entry follows every entry that this member may have acknowledged. A candidate that holds a forgotten
     * promise has to copy that entry from the quorum, and then asks for new promises.
     */
    private boolean hasCaughtUpWithQuorum() {
        long sessionId = primaryTracker.getSessionId();
        Session session = deliverer.getMembership().getSession(context.config().localId());
        if (freshSeqno == NO_SEQNO && sessionId != Session.NONE && session.sessionId() == sessionId) {
            freshSeqno = replica.getCommitted().seqno();
        }
        return holdsFreshEntry(peers.getLocal()) && peers.isQuorum(this::holdsFreshEntry);
    }

    private boolean holdsFreshEntry(Peer peer) {
        return peer.getAcknowledged().epoch() == replica.getPromisedEpoch()
                && peer.getAcknowledged().seqno() >= freshSeqno;
    }

    /** No quorum can check a member that is a quorum by itself. It waits for all that may have a vote. */
    private boolean isSoleVoterWithBestLog() {
        Membership membership = replica.getMembership();
        return replica.getRole() != Role.STARTING
                && replica.isMembershipKnown()
                && membership.voterSets().stream()
                        .anyMatch(set -> set.isQuorum(
                                voter -> voter.memberId() == context.config().localId()))
                && peers.getRemotes().stream().allMatch(this::hasNoLaterCommits);
    }

    private boolean hasNoLaterCommits(Peer peer) {
        boolean hasBetterLog = peer.getStatus().last().isAfter(replica.getLast());
        return peers.mayHaveVote(peer) ? peer.isInContact() && !hasBetterLog : !(peer.isHeard() && hasBetterLog);
    }
}
