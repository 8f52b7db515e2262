package io.blipdb.group.transport.tcp;

import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * The control and the bulk link to one member. Bulk packets share the control link while they are too few to delay it,
 * which halves the system calls and TLS records of a round. See journal/group-batching.md.
 */
final class Neighbor {
    private static final int MAX_SHARED_BACKLOG_BYTES = 64 << 10;

    /** 250 ms, in which the bulk link drains, so that packets on the control link do not overtake its backlog. */
    private static final int SEPARATION_TICK_COUNT = 50;

    /** The intervals of the probes. A longer silence suggests a lost packet. */
    private static final int CONTROL_IDLE_TICK_COUNT = 2;

    private static final int BULK_IDLE_TICK_COUNT = 11;

    private final PeerLink controlLink;
    private final PeerLink bulkLink;
    private int ticksUntilSharing;

    Neighbor(LinkContext context, int neighborId) {
        controlLink = new PeerLink(context, neighborId, TrafficClass.CONTROL);
        bulkLink = new PeerLink(context, neighborId, TrafficClass.BULK);
    }

    PeerLink getLink(TrafficClass trafficClass) {
        return trafficClass == TrafficClass.CONTROL ? controlLink : bulkLink;
    }

    void setAddress(@Nullable PeerAddress address) {
        controlLink.setAddress(address);
        bulkLink.setAddress(address);
    }

    void send(TrafficClass trafficClass, byte[] header, byte[] body) {
        if (trafficClass == TrafficClass.CONTROL || body.length == 0) {
            getLink(trafficClass).send(header, body);
            return;
        }
        if (selectLinkForBulk().getBacklogBytes() + body.length > MAX_SHARED_BACKLOG_BYTES) {
            ticksUntilSharing = SEPARATION_TICK_COUNT;
        }
        selectLinkForBulk().send(header, body);
    }

    void onTick(long nowNanos) {
        controlLink.onTick(nowNanos, CONTROL_IDLE_TICK_COUNT);
        bulkLink.onTick(nowNanos, controlLink.isLossy() ? CONTROL_IDLE_TICK_COUNT : BULK_IDLE_TICK_COUNT);
        boolean canShare =
                SocketBackend.canLimitUnsentBytes() && bulkLink.getBacklogBytes() <= MAX_SHARED_BACKLOG_BYTES;
        ticksUntilSharing = canShare ? Math.max(0, ticksUntilSharing - 1) : SEPARATION_TICK_COUNT;
    }

    /** Writes the queued packets to the sockets, and returns whether that made a full bulk link writable. */
    boolean flush(long nowNanos) {
        boolean wasWritable = bulkLink.isWritable();
        controlLink.flush(nowNanos);
        bulkLink.flush(nowNanos);
        return !wasWritable && bulkLink.isWritable();
    }

    private PeerLink selectLinkForBulk() {
        return ticksUntilSharing == 0 ? controlLink : bulkLink;
    }
}
