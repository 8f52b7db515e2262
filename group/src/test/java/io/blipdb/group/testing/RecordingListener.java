package io.blipdb.group.testing;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.GroupListener;
import java.util.ArrayList;
import java.util.List;

/** Records the failures of broadcasts, and ignores the other events. */
public final class RecordingListener implements GroupListener {
    public final List<BroadcastFailure> failures = new ArrayList<>();

    @Override
    public void onBroadcastFailed(Object context, BroadcastFailure failure) {
        failures.add(failure);
    }

    @Override
    public void onDeliver(DeliveryBatch batch) {}

    @Override
    public void onPrimaryChanged(boolean primary) {}

    @Override
    public void onFullCopyNeeded(List<Integer> donorIds) {}

    @Override
    public void onDirectMessage(int senderId, Channel channel, byte[] payload) {}
}
