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
import java.util.function.BooleanSupplier;

/**
 * Keeps the layers above the group at cluster version 1, as while one member still runs release 0.1.0.
 *
 * @param isUpgraded once it is true, the next view change starts cluster version 4
 */
record FirstClusterVersion(Variant delegate, BooleanSupplier isUpgraded) implements Variant {
    FirstClusterVersion(Variant delegate) {
        this(delegate, () -> false);
    }

    @Override
    public Group decorateGroup(Group group) {
        return new ForwardingGroup(delegate.decorateGroup(group)) {
            @Override
            public void start(DeliveryPosition position, GroupListener listener) {
                super.start(position, new Listener(listener, isUpgraded));
            }
        };
    }

    private record Listener(GroupListener delegate, BooleanSupplier isUpgraded) implements GroupListener {
        @Override
        public void onDeliver(DeliveryBatch batch) {
            List<Delivery> deliveries = new ArrayList<>();
            for (Delivery delivery : batch.deliveries()) {
                if (delivery instanceof Delivery.ViewChange) {
                    int version = isUpgraded.getAsBoolean() ? VersionRange.VERSION_4 : VersionRange.VERSION_1;
                    deliveries.add(new Delivery.VersionChange(delivery.seqno(), version));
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
