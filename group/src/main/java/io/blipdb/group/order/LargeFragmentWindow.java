package io.blipdb.group.order;

import io.blipdb.group.format.Payloads;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Paces an origin's large fragments, which alone can fill a link or an applier. A fragment stays in the window until
 * every working member has it and none lags in applying. At the pace of a quorum, the other members would fall ever
 * further behind, and their clients would starve. A member extends the stay by half a handover timeout at most.
 */
final class LargeFragmentWindow {
    private static final int MIN_BYTES = 2 * Payloads.MAX_FRAGMENT_DATA_BYTES;

    /** Other origins' entries wait for this much on every link. */
    private static final int MAX_BYTES = 768 << 10;

    private record DeliveredFragment(long seqno, int sizeBytes, long createdNanos, long deliveredNanos) {}

    private final NodeContext context;
    private final DelayWindow limit;
    private final ApplyLagMonitor applyLag;
    private final Deque<DeliveredFragment> deliveredFragments = new ArrayDeque<>();
    private long sizeBytes;

    LargeFragmentWindow(NodeContext context) {
        this.context = context;
        this.applyLag = new ApplyLagMonitor(context);
        this.limit = new DelayWindow(MIN_BYTES, MAX_BYTES);
    }

    void onTick() {
        applyLag.onTick();
    }

    boolean hasCapacity() {
        return sizeBytes < limit.getLimitBytes();
    }

    void onCreated(byte[] fragment) {
        sizeBytes += Payloads.isLarge(fragment) ? fragment.length : 0;
    }

    void onDelivered(SendWindow.Fragment fragment, long seqno) {
        if (Payloads.isLarge(fragment.payload())) {
            deliveredFragments.add(new DeliveredFragment(
                    seqno,
                    fragment.payload().length,
                    fragment.createdNanos(),
                    context.clock().getNowNanos()));
        }
    }

    void releaseFragments() {
        while (!deliveredFragments.isEmpty() && !isAwaited(deliveredFragments.getFirst())) {
            DeliveredFragment fragment = deliveredFragments.removeFirst();
            sizeBytes -= fragment.sizeBytes();
            limit.recordCompletion(
                    fragment.sizeBytes(),
                    fragment.deliveredNanos() - fragment.createdNanos(),
                    context.clock().getNowNanos() - fragment.deliveredNanos());
        }
    }

    private boolean isAwaited(DeliveredFragment fragment) {
        return !context.clock()
                        .hasElapsed(
                                fragment.deliveredNanos(), context.timeouts().handoverNanos() / 2)
                && context.peers().getRemotes().stream().anyMatch(peer -> isBehind(peer, fragment.seqno()));
    }

    private boolean isBehind(Peer peer, long seqno) {
        int fitness = peer.getStatus().fitness();
        boolean lacksFragment =
                Fitness.isCaughtUp(fitness) && peer.getAcknowledged().seqno() < seqno;
        return peer.isHeard() && Fitness.isHealthy(fitness) && (lacksFragment || applyLag.isLagging(peer));
    }
}
