package io.blipdb.group.testing;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import java.util.List;
import java.util.PriorityQueue;

/** The layers above one member's group. A transaction is a barrier and a broadcast, and applying takes time. */
final class ModelServer implements GroupListener {
    private static final byte[] WRITESET = new byte[1250];

    /** A member applies 33,000 writesets a second. */
    private static final long APPLY_NANOS = 30_000;

    private record Reader(long seqno, Runnable action) {}

    private final EventQueue events;
    private final Group group;
    private final PriorityQueue<Reader> readers =
            new PriorityQueue<>((first, second) -> Long.compare(first.seqno(), second.seqno()));

    private long appliedSeqno;
    private long applierIdleNanos;
    private long probeStartNanos;
    private boolean isProbing;

    ModelServer(EventQueue events, Group group) {
        this.events = events;
        this.group = group;
    }

    /** Returns the age of the barrier that a router's ping would report, and starts one if none is pending. */
    long probeBarrierNanos() {
        if (!isProbing) {
            isProbing = true;
            probeStartNanos = events.getNowNanos();
            awaitBarrier(() -> isProbing = false);
        }
        return events.getNowNanos() - probeStartNanos;
    }

    void runTransaction(Runnable onCommit) {
        awaitBarrier(() -> group.broadcast(WRITESET, onCommit));
    }

    @Override
    public void onDeliver(DeliveryBatch batch) {
        applierIdleNanos = Math.max(applierIdleNanos, events.getNowNanos())
                + APPLY_NANOS * batch.deliveries().size();
        events.scheduleAt(applierIdleNanos, () -> applyBatch(batch));
    }

    @Override
    public void onPrimaryChanged(boolean primary) {}

    @Override
    public void onBroadcastFailed(Object context, BroadcastFailure failure) {
        throw new AssertionError("a broadcast failed with " + failure);
    }

    @Override
    public void onFullCopyNeeded(List<Integer> donorIds) {
        throw new AssertionError("a member needs a full copy");
    }

    @Override
    public void onDirectMessage(int senderId, Channel channel, byte[] payload) {}

    private void applyBatch(DeliveryBatch batch) {
        appliedSeqno = batch.position().seqno();
        group.acknowledge(appliedSeqno);
        for (Delivery delivery : batch.deliveries()) {
            if (delivery instanceof Delivery.Message message && message.context() instanceof Runnable onCommit) {
                onCommit.run();
            }
        }
        releaseReaders();
    }

    private void awaitBarrier(Runnable action) {
        group.requestBarrier(new BarrierCallback() {
            @Override
            public void onBarrier(long seqno) {
                readers.add(new Reader(seqno, action));
                releaseReaders();
            }

            @Override
            public void onNonPrimary() {
                throw new AssertionError("a member left the primary component");
            }
        });
    }

    private void releaseReaders() {
        while (!readers.isEmpty() && readers.element().seqno() <= appliedSeqno) {
            readers.remove().action().run();
        }
    }
}
