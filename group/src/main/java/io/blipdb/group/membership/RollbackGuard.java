package io.blipdb.group.membership;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Voter;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.List;

/**
 * Detects a disk that was rolled back in place, which the log itself cannot see. A starting member stays passive until
 * its peers have said what they last recorded for it.
 */
public final class RollbackGuard {
    private final NodeContext context;
    private final Replica replica;
    private final ConditionTimer absentPeerTimer;
    private long contactCount;

    public RollbackGuard(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.absentPeerTimer = new ConditionTimer(context.clock());
    }

    public void onEcho(Peer sender, Message.Echo echo) {
        if (echo.incarnation() == replica.getIncarnation()
                && replica.isOlderThan(echo.promisedEpoch(), echo.acknowledged())) {
            replica.assignIncarnation(context.generateId());
            context.events()
                    .emit(
                            GroupEvent.Kind.WARNING,
                            ("the disk was rolled back: the log ends at seqno %d, but %s recorded seqno %d in epoch %d;"
                                            + " this member votes again once it has caught up")
                                    .formatted(
                                            replica.getLast().seqno(),
                                            context.peers().getName(sender.getId()),
                                            echo.acknowledged().seqno(),
                                            Epochs.getNumber(echo.promisedEpoch())));
        }
    }

    /** Without this, a full copy would replace the only remaining data of a lost commit. */
    public void onReport(Message.RollbackReport report) {
        LogPosition committed = replica.getCommitted();
        if (report.contradiction().contradicts(committed)) {
            throw DivergenceException.createForLostCommit(committed.seqno());
        }
    }

    public void onTick() {
        checkGeneration();
        advancePassivePhase();
    }

    /** Quorums already assume that an unconfirmed disk was rolled back, and after a reboot of all they need its vote. */
    private void checkGeneration() {
        if (context.peers().isGenerationOutdated(context.peers().getLocal())) {
            if (replica.isConfirmed()) {
                replica.assignIncarnation(context.generateId());
            } else {
                long recordedGeneration = replica.getMembership()
                        .evidence()
                        .getGeneration(context.config().localId(), replica.getIncarnation());
                replica.raiseGeneration(recordedGeneration, context.generateId());
            }
            context.events()
                    .emit(
                            GroupEvent.Kind.WARNING,
                            "the disk was rolled back: the log records a start of this member that the disk lacks;"
                                    + " this member serves again once it has caught up");
        }
    }

    /** Ends the passive phase once all peers have answered, or no further one has for a while. */
    private void advancePassivePhase() {
        if (replica.getRole() != Role.STARTING) {
            return;
        }
        List<Peer> remotes = context.peers().getRemotes();
        long count = remotes.stream().filter(Peer::isInContact).count();
        if (count > contactCount) {
            contactCount = count;
            absentPeerTimer.reset();
        }
        boolean connected = count > 0 || context.peers().canElect(Peer::isLocal);
        long contactNanos = context.timeouts().contactNanos();
        // An unlisted member has to dial, and the one with the higher id first waits for a contact period.
        boolean isComplete = (remotes.stream().noneMatch(context.peers()::mayHaveVote) && mayHaveUnlistedPeers())
                ? absentPeerTimer.hasHeld(true, 2 * contactNanos)
                : (count == remotes.size() || absentPeerTimer.hasHeld(connected, contactNanos));
        if (isComplete) {
            replica.changeRole(Role.FOLLOWER);
            if (!replica.isConfirmed() && context.peers().mayPredateFileMembers(Peer::isHeard)) {
                // A sequencer that missed the growth would otherwise continue its epoch without an election.
                replica.promiseEpoch(Epochs.createNext(
                        replica.getPromisedEpoch(), context.config().localId()));
            }
        }
    }

    /** A sole voter takes part in every commit, so a commit that it lacks proves that it has resumed from an old disk. */
    public void onStatus(Peer sender) {
        LogPosition committed = sender.getStatus().committed();
        if (replica.getRole() == Role.SEQUENCER
                && committed.seqno() >= replica.getLog().getFirstSeqno()
                && !replica.containsPosition(committed)
                && context.peers().isQuorum(Peer::isLocal)) {
            throw new DivergenceException(("%s has committed seqno %d, which this member lacks: its disk was rolled"
                            + " back to before the cluster grew, and it has served alone since")
                    .formatted(context.peers().getName(sender.getId()), committed.seqno()));
        }
    }

    /** Returns whether the log may predate the addition of members. */
    private boolean mayHaveUnlistedPeers() {
        boolean isCopy = (replica.getIncarnation() & Voter.COPIED_LOG_BIT) != 0
                && !context.peers().isVoter(context.peers().getLocal());
        return isCopy || !replica.isConfirmed();
    }
}
