package io.blipdb.group.order;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.ProtocolClock;

/**
 * Confirms with a fresh round trip that a quorum wants a new epoch, so that a member acting on old statuses, as after a
 * pause or a partition, cannot depose a working sequencer.
 */
final class PreVoteRound {
    private final NodeContext context;
    private final IntervalTimer resendTimer;
    private boolean active;
    private long nonce;
    private long startNanos;
    private long startEpoch;
    private long highestEpoch;

    PreVoteRound(NodeContext context) {
        this.context = context;
        this.resendTimer = new IntervalTimer(context.clock(), context.timeouts().heartbeatNanos());
    }

    /** Starts or continues a round, and returns whether enough members have granted it. */
    boolean collectGrants() {
        ProtocolClock clock = context.clock();
        long promisedEpoch = context.replica().getPromisedEpoch();
        if (!active
                || startEpoch != promisedEpoch
                || clock.hasPausedSince(startNanos)
                || clock.hasElapsed(startNanos, context.timeouts().contactNanos())) {
            active = true;
            nonce = context.generateId();
            startNanos = clock.getNowNanos();
            startEpoch = promisedEpoch;
            highestEpoch = promisedEpoch;
            context.peers().getLocal().recordPreVoteGrant(nonce);
            resendTimer.expire();
        }
        if (context.peers().canElect(peer -> peer.hasGrantedPreVote(nonce))) {
            return true;
        }
        if (resendTimer.tryAcquire()) {
            context.messenger().sendToRemotes(new Message.PreVote(nonce), Peer::isHeard);
        }
        return false;
    }

    void onGrant(Peer sender, Message.PreVoteGrant grant) {
        if (active && grant.nonce() == nonce) {
            sender.recordPreVoteGrant(nonce);
            highestEpoch = Math.max(highestEpoch, grant.promisedEpoch());
        }
    }

    void cancel() {
        active = false;
    }

    /**
     * Returns an epoch above all known promises. The grants intersect every earlier election, so it is also above any
     * epoch that a lost incarnation of this member won.
     */
    long createEpoch() {
        long epoch = highestEpoch;
        for (Peer peer : context.peers().getRemotes()) {
            epoch = Math.max(epoch, peer.getStatus().promisedEpoch());
        }
        return Epochs.createNext(epoch, context.config().localId());
    }
}
