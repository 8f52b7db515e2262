package io.blipdb.group.transport;

import java.util.List;

/** Direct, best-effort connections to neighbors, one per traffic class. No call blocks or calls the listener. */
public interface Links {
    /** Sets the members to dial. */
    void setPeers(List<PeerAddress> peers);

    /** See {@link Transport#requireClusterVersion}. */
    void requireClusterVersion(int clusterVersion);

    /**
     * Queues {@code header} followed by {@code body} as one packet, or drops it. Neither array changes afterwards. A
     * bulk packet may share the control connection unless {@code body} is empty, as that of a probe is.
     */
    void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body);

    /** Returns whether the bulk connection to the neighbor exists and has room. */
    boolean isWritable(int neighborId);
}
