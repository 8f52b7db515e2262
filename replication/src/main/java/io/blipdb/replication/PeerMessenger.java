package io.blipdb.replication;

import java.util.List;
import java.util.function.BiConsumer;

/** Carries an upper layer's small messages between members. They may be lost, duplicated or reordered. Thread-safe. */
public interface PeerMessenger {
    /** Returns the other members of the view. */
    List<Integer> getPeerIds();

    /** Returns false if the failure detector has found {@code memberId} silent on all routes. */
    boolean isReachable(int memberId);

    void sendMessage(int memberId, byte[] payload);

    /** {@code handler} receives the sender's member id and the payload, and must not block. */
    void setMessageHandler(BiConsumer<Integer, byte[]> handler);
}
