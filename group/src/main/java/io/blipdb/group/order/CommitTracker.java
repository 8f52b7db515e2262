package io.blipdb.group.order;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;

/**
 * Derives the commit position. Acknowledgements go to everyone, so no member waits for the sequencer to announce it.
 */
public final class CommitTracker {
    private final NodeContext context;
    private final Replica replica;
    private LogPosition announced = LogPosition.ZERO;

    public CommitTracker(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
    }

    public void onStatus(Peer sender) {
        replica.learnCommitted(sender.getStatus().committed());
    }

    public void advanceState() {
        LogPosition acknowledged = replica.getDurability().getAcknowledged();
        if (acknowledged.isAfter(announced)) {
            announced = acknowledged;
            context.peers().getLocal().recordAcknowledgement(acknowledged);
            context.messenger().sendToRemotes(new Message.Acknowledgement(acknowledged), Peer::isHeard);
        }
        LogPosition last = replica.getLast();
        if (last.seqno() > replica.getCommitted().seqno()) {
            // Only acknowledgements in the epoch of the local log's end are known to refer to the same entries.
            long quorumSeqno = context.peers()
                    .findQuorumValue(peer -> peer.getAcknowledged().epoch() == last.epoch()
                            ? peer.getAcknowledged().seqno()
                            : 0);
            replica.commitThrough(Math.min(quorumSeqno, last.seqno()));
        }
    }
}
