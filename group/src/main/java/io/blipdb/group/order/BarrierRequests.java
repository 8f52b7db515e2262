package io.blipdb.group.order;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.BitSet;

/**
 * Sends and repeats the requests of barrier rounds. While entries are committed, every peer gets packets anyway, and is
 * asked. In a read-only load the rounds are the only traffic, so most of them ask only the fastest quorum.
 */
final class BarrierRequests {
    /** All peers are asked this often, which bounds the delay when a member of the fastest quorum fails. */
    private static final int BROADCASTS_PER_HEARTBEAT = 4;

    private final NodeContext context;
    private final IntervalTimer resendTimer;
    private final IntervalTimer broadcastTimer;

    /** The first members to reply since the latest broadcast, up to a quorum. */
    private final BitSet fastestMemberIds = new BitSet();

    private LogPosition committedAtBroadcast = LogPosition.ZERO;
    private long broadcastRoundId;
    private boolean hasFastestQuorum;

    BarrierRequests(NodeContext context) {
        this.context = context;
        long heartbeatNanos = context.timeouts().heartbeatNanos();
        resendTimer = new IntervalTimer(context.clock(), heartbeatNanos);
        broadcastTimer = new IntervalTimer(context.clock(), heartbeatNanos / BROADCASTS_PER_HEARTBEAT);
    }

    void sendRequest(long roundId) {
        if (hasFastestQuorum
                && context.replica().getCommitted().equals(committedAtBroadcast)
                && !broadcastTimer.tryAcquire()) {
            context.messenger().sendToRemotes(new Message.BarrierRequest(roundId), this::isFastest);
        } else {
            broadcastRequest(roundId);
        }
    }

    /** Asks all peers about the latest round, which is still unanswered, if that is due. */
    void repeatRequest(long roundId) {
        if (resendTimer.tryAcquire() || (roundId != broadcastRoundId && broadcastTimer.tryAcquire())) {
            broadcastRequest(roundId);
        }
    }

    void onReply(Peer sender, long roundId) {
        if (!hasFastestQuorum && roundId >= broadcastRoundId) {
            fastestMemberIds.set(sender.getId());
            hasFastestQuorum = context.peers().isQuorum(this::isFastest);
        }
    }

    void onPathChanged() {
        resendTimer.expire();
    }

    private boolean isFastest(Peer peer) {
        return peer.isLocal() || fastestMemberIds.get(peer.getId());
    }

    private void broadcastRequest(long roundId) {
        context.messenger().sendToRemotes(new Message.BarrierRequest(roundId), Peer::isHeard);
        resendTimer.restart();
        broadcastTimer.restart();
        broadcastRoundId = roundId;
        committedAtBroadcast = context.replica().getCommitted();
        fastestMemberIds.clear();
        hasFastestQuorum = false;
    }
}
