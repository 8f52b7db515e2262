package io.blipdb.testkit.simulation.cluster;

import com.google.common.primitives.Bytes;
import io.blipdb.group.Member;
import io.blipdb.group.transport.Links;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.RoutingTransport;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import io.blipdb.group.transport.TransportListener;
import io.blipdb.testkit.simulation.environment.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Connects one process to the network, either directly or through the production router. */
final class NodeTransport implements Transport, Links {
    private final int nodeId;
    private final SimulatedNetwork network;
    private final @Nullable RoutingTransport router;
    private final BitSet peerIds = new BitSet();

    NodeTransport(int nodeId, SimulationContext context) {
        this.nodeId = nodeId;
        this.network = context.network();
        this.router =
                context.profile().routed() && !Member.isLearnerId(nodeId) ? new RoutingTransport(nodeId, this) : null;
    }

    Transport getTransport() {
        return router == null ? this : router;
    }

    void startReceiving(TransportListener listener, Executor coreThread) {
        if (router != null) {
            router.setListener(listener);
        }
        network.setReceiver(
                nodeId,
                (senderId, trafficClass, packet) -> coreThread.execute(() -> {
                    // As with TCP, a connection that the sender dialed also carries the replies.
                    peerIds.set(senderId);
                    if (router == null) {
                        listener.onFrame(senderId, ByteBuffer.wrap(packet));
                    } else {
                        router.onPacket(senderId, trafficClass, ByteBuffer.wrap(packet));
                    }
                }));
    }

    void onTick(long nowNanos) {
        if (router != null) {
            router.onTick(nowNanos);
        }
    }

    void flushOutput() {
        if (router != null) {
            router.flushOutput();
        }
    }

    @Override
    public void requireClusterVersion(int clusterVersion) {}

    @Override
    public void setPeers(List<PeerAddress> peers) {
        peerIds.clear();
        peers.forEach(peer -> peerIds.set(peer.memberId()));
    }

    @Override
    public void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
        send(neighborId, trafficClass, Bytes.concat(header, body));
    }

    @Override
    public void multicast(long memberMask, TrafficClass trafficClass, byte[] frame) {
        for (int memberId = peerIds.nextSetBit(0); memberId >= 0; memberId = peerIds.nextSetBit(memberId + 1)) {
            if ((memberMask & (1L << memberId)) != 0) {
                network.sendPacket(nodeId, memberId, trafficClass, frame);
            }
        }
    }

    @Override
    public boolean isWritable(int memberId) {
        return network.getLink(nodeId, memberId).isWritable();
    }

    @Override
    public boolean isReachable(int memberId) {
        return peerIds.get(memberId);
    }

    @Override
    public long getStallToleranceNanos(int memberId) {
        return 0;
    }

    @Override
    public boolean isDirect(int memberId) {
        return true;
    }

    @Override
    public boolean isCentral() {
        return true;
    }

    @Override
    public int countDirectLinks(int memberId) {
        return peerIds.cardinality() - 1;
    }
}
