package io.blipdb.group.order;

import io.blipdb.group.state.NodeContext;

/**
 * Limits how many bytes an origin has between submission and delivery. The window shrinks smoothly when a quorum
 * applies more slowly than the group commits; a slow minority has no effect on it.
 */
final class AdmissionControl {
    static final int MAX_WINDOW_BYTES = 2 << 20;

    private static final long THROTTLE_START_ENTRY_COUNT = 10_000;
    /** The window halves with each further such number of unapplied entries. */
    private static final double HALVING_ENTRY_COUNT = 2_500;

    private AdmissionControl() {}

    /** Returns at least 1, which admits one fragment at a time. */
    static int computeWindowBytes(NodeContext context) {
        long quorumAppliedSeqno =
                context.peers().findQuorumValue(peer -> peer.getStatus().appliedSeqno());
        long excess = context.replica().getCommitted().seqno() - quorumAppliedSeqno - THROTTLE_START_ENTRY_COUNT;
        return excess <= 0
                ? MAX_WINDOW_BYTES
                : (int) Math.max(1, MAX_WINDOW_BYTES * Math.pow(0.5, (double) excess / HALVING_ENTRY_COUNT));
    }
}
