package io.blipdb.group.transport;

import java.util.List;

/**
 * Best-effort frames to other members, by any working route. Only the thread that hosts the protocol core calls it, and
 * no call blocks or calls the listener.
 *
 * <p>Frames of one class to one member arrive intact, once and in order while the path is unchanged. A redial, a route
 * change or a full queue may drop, delay or reorder them.
 */
public interface Transport {
    /** Member ids are below this value, so a set of members fits a {@code long}. */
    int MAX_MEMBER_COUNT = 64;

    /** The largest frame. Bulk frames should stay near 256 KiB, since copying one delays the thread's other work. */
    int MAX_FRAME_BYTES = 8 << 20;

    /** Sets the members to dial. An entry for the local member is ignored. */
    void setPeers(List<PeerAddress> peers);

    /** Refuses connections with releases that do not support {@code clusterVersion} or a later version. */
    void requireClusterVersion(int clusterVersion);

    /**
     * Queues {@code frame} for the other members in {@code memberMask}, one bit per id; the caller must not modify it
     * afterwards. All frames queued in one iteration of the event loop share one write per connection.
     */
    void multicast(long memberMask, TrafficClass trafficClass, byte[] frame);

    default void send(int memberId, TrafficClass trafficClass, byte[] frame) {
        multicast(1L << memberId, trafficClass, frame);
    }

    /** Returns whether the path to the member is connected and its bulk queue has room. Poll it before bulk sends. */
    boolean isWritable(int memberId);

    /** Returns whether a route to the member is known to carry packets in both directions. */
    boolean isReachable(int memberId);

    /**
     * Returns by how much the longest recent silence of any link exceeds what the timeout of the member's link allows.
     * If the member is unreachable for less than this, it may only have stalled as the others do.
     */
    long getStallToleranceNanos(int memberId);

    /** Returns whether frames to the member need no relay. */
    boolean isDirect(int memberId);

    /** Returns false if a route of the local member needs several relays, and another member's longest is shorter. */
    boolean isCentral();

    /** Returns how many stable direct links the member, which may be the local one, is known to have. */
    int countDirectLinks(int memberId);
}
