package io.blipdb.group;

import java.util.List;

/** The consumer of a {@link Group}. All methods run on the group's thread and must not block. */
public interface GroupListener {
    /** Receives the next part of the total order, also while the member is catching up or non-primary. */
    void onDeliver(DeliveryBatch batch);

    /**
     * Reports that the member may now serve clients, or no longer may. It starts as non-primary, and becomes primary
     * once it is in the view and has acknowledged nearly everything committed. A blip changes nothing.
     */
    void onPrimaryChanged(boolean primary);

    /** Returns the {@code context} of a broadcast that will not come back in a delivery. */
    void onBroadcastFailed(Object context, BroadcastFailure failure);

    /**
     * Reports that no reachable log holds the next entry. Delivery stops until {@link Group#installFullCopy}.
     *
     * @param donorIds reachable members that are ahead, best first; never empty
     */
    void onFullCopyNeeded(List<Integer> donorIds);

    /** Receives a payload of {@link Group#send}; for {@link Channel#FULL_COPY_CHUNKS}, on any thread. */
    void onDirectMessage(int senderId, Channel channel, byte[] payload);
}
