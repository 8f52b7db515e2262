package io.blipdb.testkit.interleaving;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.group.VersionRange;
import io.blipdb.testkit.simulation.cluster.ForwardingGroup;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.util.ArrayList;
import java.util.List;

/** Keeps the layers above the group at cluster version 1, as while one member still runs release 0.1.0. */
record FirstClusterVersion(Variant delegate) implements Variant {
    @Override
    public Group decorateGroup(Group group) {
        return new ForwardingGroup(delegate.decorateGroup(group)) {
            @Override
            public void start(DeliveryPosition position, GroupListener listener) {
                super.start(position, new Listener(listener));
            }
        };
    }

    private record Listener(GroupListener delegate) implements GroupListener {
        @Override
        public void onDeliver(DeliveryBatch batch) {
            List<Delivery> deliveries = new ArrayList<>();
            for (Delivery delivery : batch.deliveries()) {
                if (delivery instanceof Delivery.ViewChange) {
                    deliveries.add(new Delivery.VersionChange(delivery.seqno(), VersionRange.VERSION_1));
                }
                deliveries.add(delivery);
            }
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
