package io.blipdb.group.transport;

import java.nio.ByteBuffer;

/** The layer above {@link Links}. */
public interface LinkListener {
    /**
     * Handles a packet that is valid only during the call.
     *
     * @throws MalformedPacketException if the packet cannot be decoded
     */
    void onPacket(int neighborId, TrafficClass trafficClass, ByteBuffer packet);

    /** Reports progress inside a packet, so that a large one on a slow link does not count as silence. */
    void onBytesReceived(int neighborId, TrafficClass trafficClass);

    /** Reports, at each tick, that packets from the neighbor have recently been lost and had to be repaired. */
    void onPacketLoss(int neighborId);

    /** Reports that packets to the neighbor now use another connection. */
    void onConnectionChanged(int neighborId);

    /** Returns whether the connection carries nothing in one direction or both, so that a new one may help. */
    boolean isStalled(int neighborId, TrafficClass trafficClass);
}
