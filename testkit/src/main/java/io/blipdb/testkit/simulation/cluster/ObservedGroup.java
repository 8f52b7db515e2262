package io.blipdb.testkit.simulation.cluster;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.testkit.simulation.invariant.GroupInvariants;
import io.blipdb.testkit.simulation.invariant.OrderedEvent;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Sits between the group and the replication layer of one process, tags each broadcast, and feeds the invariants. */
final class ObservedGroup extends ForwardingGroup {
    private record TaggedContext(long broadcastId, Object context) {}

    private final SimulatedNode node;
    private final SimulationContext context;
    private final GroupInvariants invariants;
    private final Executor coreThread;
    private long deliveredSeqno;
    private long primarySeqno;

    ObservedGroup(Group group, SimulatedNode node, SimulationContext context, Executor coreThread) {
        super(group);
        this.node = node;
        this.context = context;
        this.invariants = node.getGroupInvariants();
        this.coreThread = coreThread;
    }

    @Override
    public void start(DeliveryPosition position, GroupListener listener) {
        deliveredSeqno = position.seqno();
        super.start(position, new Observer(listener));
    }

    @Override
    public void broadcast(byte[] payload, Object broadcastContext) {
        broadcastTagged(payload, broadcastContext, false, super::broadcast);
    }

    @Override
    public void broadcastInBackground(byte[] payload, Object broadcastContext) {
        broadcastTagged(payload, broadcastContext, true, super::broadcastInBackground);
    }

    @Override
    public void broadcastWithTrailer(byte[] payload, CompletableFuture<byte[]> trailer, Object broadcastContext) {
        broadcastTagged(
                payload,
                broadcastContext,
                true,
                (tagged, taggedContext) -> super.broadcastWithTrailer(tagged, trailer, taggedContext));
    }

    private void broadcastTagged(
            byte[] payload, Object broadcastContext, boolean isBackground, BiConsumer<byte[], Object> sender) {
        long broadcastId = invariants.exactlyOnce().allocateBroadcastId(isBackground);
        coreThread.execute(() -> invariants.sameViewDelivery().recordBroadcast(broadcastId, primarySeqno));
        sender.accept(
                Bytes.concat(Longs.toByteArray(broadcastId), payload),
                new TaggedContext(broadcastId, broadcastContext));
    }

    @Override
    public void installFullCopy(DeliveryPosition position) {
        context.trace()
                .recordEvent(
                        position.seqno() > deliveredSeqno ? "full copy installed" : "full copy failed",
                        node,
                        position.seqno());
        deliveredSeqno = position.seqno();
        super.installFullCopy(position);
    }

    private void checkBatch(DeliveryBatch batch) {
        NavigableMap<Long, OrderedEvent> events = new TreeMap<>();
        batch.deliveries()
                .forEach(
                        delivery -> describeDelivery(delivery).ifPresent(event -> events.put(delivery.seqno(), event)));
        long lastSeqno = batch.position().seqno();
        if (lastSeqno > invariants.oneOrder().getHighestSeqno()) {
            invariants.checkDurability(ResumePoint.decode(batch.position(), List.of()));
        }
        invariants
                .oneOrder()
                .checkBatch(node.getId(), deliveredSeqno, lastSeqno, events)
                .forEach(invariants::checkNewEvent);
        deliveredSeqno = lastSeqno;
    }

    private static Optional<OrderedEvent> describeDelivery(Delivery delivery) {
        return Optional.ofNullable(
                switch (delivery) {
                    case Delivery.Preview _ -> null;
                    case Delivery.ViewChange change -> new OrderedEvent.NewView(change.view());
                    case Delivery.VersionChange change -> new OrderedEvent.NewVersion(change.clusterVersion());
                    case Delivery.Message message ->
                        new OrderedEvent.Broadcast(
                                message.originId(),
                                Longs.fromByteArray(message.payload()),
                                Arrays.hashCode(message.payload()));
                });
    }

    private Delivery observeDelivery(Delivery delivery) {
        if (delivery instanceof Delivery.Preview preview) {
            context.trace().recordEvent("preview", node, preview.seqno());
            return new Delivery.Preview(removeTag(preview.message()), preview.isAbandoned());
        }
        if (!(delivery instanceof Delivery.Message message)) {
            return delivery;
        }
        if (message.context() instanceof TaggedContext tagged) {
            invariants.exactlyOnce().checkCompletion(tagged.broadcastId(), null);
        }
        Delivery.Message original = removeTag(message);
        context.messageListeners().forEach(listener -> listener.accept(original));
        return original;
    }

    private static Delivery.Message removeTag(Delivery.Message message) {
        byte[] payload = Arrays.copyOfRange(message.payload(), Long.BYTES, message.payload().length);
        Object originalContext = message.context() instanceof TaggedContext tagged ? tagged.context() : null;
        return new Delivery.Message(
                message.seqno(), message.originId(), payload.length, () -> payload, originalContext, message.trailer());
    }

    private final class Observer implements GroupListener {
        private final GroupListener listener;

        Observer(GroupListener listener) {
            this.listener = listener;
        }

        @Override
        public void onDeliver(DeliveryBatch batch) {
            checkBatch(batch);
            listener.onDeliver(new DeliveryBatch(
                    batch.deliveries().stream()
                            .map(ObservedGroup.this::observeDelivery)
                            .toList(),
                    batch.position()));
        }

        @Override
        public void onPrimaryChanged(boolean primary) {
            if (primary) {
                invariants.onePrimaryComponent().checkPrimary(node.getId(), deliveredSeqno);
                primarySeqno = deliveredSeqno;
                node.markDiskIntact();
            }
            listener.onPrimaryChanged(primary);
        }

        @Override
        public void onBroadcastFailed(Object broadcastContext, BroadcastFailure failure) {
            TaggedContext tagged = (TaggedContext) broadcastContext;
            invariants.exactlyOnce().checkCompletion(tagged.broadcastId(), failure);
            listener.onBroadcastFailed(tagged.context(), failure);
        }

        @Override
        public void onFullCopyNeeded(List<Integer> donorIds) {
            context.trace().recordEvent("full copy needed", node, donorIds);
            listener.onFullCopyNeeded(donorIds);
        }

        @Override
        public void onDirectMessage(int senderId, Channel channel, byte[] payload) {
            listener.onDirectMessage(senderId, channel, payload);
        }
    }
}
