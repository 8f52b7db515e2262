package io.blipdb.group.membership;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Status;
import io.blipdb.group.order.Fitness;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.HashSet;
import java.util.Set;

/**
 * Handles a peer that the log has never had and whose history conflicts with the local one, which means that this
 * member resumed from before the cluster grew.
 */
public final class LaterMemberGuard {
    private final NodeContext context;
    private final Replica replica;
    private final Set<Long> ignoredIncarnations = new HashSet<>();

    public LaterMemberGuard(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
    }

    /**
     * Returns false if {@code message} may be from a history that half or more of its voters have abandoned by a restore.
     *
     * @throws DivergenceException if the restored members may be a minority of the sender's voters
     */
    public boolean admitMessage(Peer sender, Message message) {
        Membership membership = replica.getMembership();
        if (membership.isListed(sender.getId()) || membership.isFormerMember(sender.getId())) {
            return true;
        }
        if (ignoredIncarnations.contains(sender.getIncarnation())) {
            return false;
        }
        if (message instanceof Message.Heartbeat heartbeat && provesConflict(sender.getId(), heartbeat)) {
            handleConflict(sender, heartbeat);
            return false;
        }
        // The echo that establishes contact comes with the sender's check of the local commit position.
        return !(message instanceof Message.Entries) || sender.isInContact();
    }

    private boolean provesConflict(int senderId, Message.Heartbeat heartbeat) {
        return conflictsWithLocalCommits(heartbeat.status().committed())
                || heartbeat.rollbackReport().contradiction().contradicts(replica.getCommitted())
                || hasUnloggedVote(senderId, heartbeat);
    }

    private void handleConflict(Peer sender, Message.Heartbeat heartbeat) {
        String senderName = context.peers().getName(sender.getId());
        long seqno = heartbeat.status().committed().seqno();
        if (mayBeRestoredMinority(heartbeat.rollbackReport().voterMask())) {
            throw new DivergenceException(("%s has committed seqno %d in another history: this member's disk was"
                            + " rolled back to before the cluster grew, and it has committed other entries since")
                    .formatted(senderName, seqno));
        }
        context.events()
                .emit(
                        GroupEvent.Kind.WARNING,
                        ("ignoring %s, which has committed seqno %d in a history that this cluster abandoned when it was"
                                        + " restored; only that member's data directory may still hold those commits")
                                .formatted(senderName, seqno));
        ignoredIncarnations.add(sender.getIncarnation());
        sender.recordStatus(Status.UNKNOWN);
    }

    /** Returns whether no log can contain both {@code position} and the local commit position. */
    private boolean conflictsWithLocalCommits(LogPosition position) {
        LogPosition committed = replica.getCommitted();
        boolean isInCommittedLog =
                position.seqno() >= replica.getLog().getFirstSeqno() && position.seqno() <= committed.seqno();
        return (isInCommittedLog && !replica.containsPosition(position))
                || committed.contradicts(position)
                || position.contradicts(committed)
                || !replica.getMembership()
                        .evidence()
                        .findContradiction(position)
                        .equals(LogPosition.ZERO);
    }

    /** Returns whether the sender's log gives it a vote although it ends at a local position, so an epoch was reused. */
    private boolean hasUnloggedVote(int senderId, Message.Heartbeat heartbeat) {
        return (heartbeat.rollbackReport().voterMask() & (1L << senderId)) != 0
                && Fitness.isVoting(heartbeat.status().fitness())
                && replica.isMembershipKnown()
                && replica.containsPosition(heartbeat.status().last());
    }

    /**
     * The local voters could forget the growth only if more of them were restored than a quorum tolerates. Those outside
     * {@code senderVoterMask} do not count in the sender's history.
     */
    private boolean mayBeRestoredMinority(long senderVoterMask) {
        Membership membership = replica.getMembership();
        int restoredCount = membership.voterSets().stream()
                .mapToInt(set -> Math.min(set.voters().size(), set.getToleratedRollbackCount() + 1))
                .min()
                .orElseThrow();
        int removedCount = Long.bitCount(membership.getVoterMask() & ~senderVoterMask);
        return senderVoterMask == 0 || 2 * (restoredCount - removedCount) < Long.bitCount(senderVoterMask);
    }
}
