package io.blipdb.testkit.simulation;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.testkit.simulation.cluster.ForwardingGroup;
import java.util.List;

/** Hides the cluster version from the layers above the group, so that they run transactions as an earlier release would. */
final class ServingGroup extends ForwardingGroup {
    ServingGroup(Group group) {
        super(group);
    }

    @Override
    public void start(DeliveryPosition position, GroupListener listener) {
        super.start(position, new Listener(listener));
    }

    /** The simulator sends no traffic reports, so every member of an earlier release would seem to have drained. */
    @Override
    public void accuseMembers(long memberMask) {}

    private record Listener(GroupListener delegate) implements GroupListener {
        @Override
        public void onDeliver(DeliveryBatch batch) {
            List<Delivery> deliveries = batch.deliveries().stream()
                    .filter(delivery -> !(delivery instanceof Delivery.VersionChange))
                    .toList();
            delegate.onDeliver(new DeliveryBatch(deliveries, batch.position()));
        }

        @Override
        public void onPrimaryChanged(boolean primary) {
            delegate.onPrimaryChanged(primary);
        }

        @Override
        public void onBroadcastFailed(Object context, BroadcastFailure failure) {
            delegate.onBroadcastFailed(context, failure);
        }

        @Override
        public void onFullCopyNeeded(List<Integer> donorIds) {
            delegate.onFullCopyNeeded(donorIds);
        }

        @Override
        public void onDirectMessage(int senderId, Channel channel, byte[] payload) {
            delegate.onDirectMessage(senderId, channel, payload);
        }
    }
}
