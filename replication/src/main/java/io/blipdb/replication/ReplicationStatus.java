package io.blipdb.replication;

import java.util.Map;

/**
 * The state of one node's replication layer. Counters start at zero with the process.
 *
 * @param appliedSeqno the seqno of the latest local snapshot
 * @param receiveQueueLength deliveries that are not yet applied
 * @param localCommitCount committed write transactions of this node
 * @param localConflictCount transactions of this node that failed validation or certification
 * @param snapshotTransferCount full copies that this node has received
 * @param counters further counters and gauges, by lower_snake_case name, in a stable order
 */
public record ReplicationStatus(
        State state,
        long appliedSeqno,
        long receiveQueueLength,
        long localCommitCount,
        long localConflictCount,
        long snapshotTransferCount,
        Map<String, Long> counters) {

    /** Only a SYNCED node serves transactions. */
    public enum State {
        /** Outside the primary component. */
        NON_PRIMARY,
        /** Receiving a full copy of the store. */
        RECEIVING_FULL_COPY,
        /** Applying what it missed, before it enters the primary component. */
        CATCHING_UP,
        /** Votes and applies under an earlier cluster version, until the view holds only upgraded members. */
        AWAITING_UPGRADE,
        SYNCED,
        /** Closed, or stopped after a storage failure or a divergence. */
        STOPPED
    }

    public boolean isReady() {
        return state == State.SYNCED;
    }
}
