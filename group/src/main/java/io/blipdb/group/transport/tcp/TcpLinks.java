package io.blipdb.group.transport.tcp;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkListener;
import io.blipdb.group.transport.Links;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import io.blipdb.group.transport.repair.RepairSocket;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** {@link Links} over TCP. It is confined to {@code eventLoop}, whose shutdown closes all of its sockets. */
public final class TcpLinks implements Links {
    private static final Executor RESOLVER = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("peer-resolver").daemon().factory());

    private final int localId;
    private final PeerTls tls;
    private final EventLoop eventLoop;
    private final TransferLinks transferLinks;
    private final @Nullable Neighbor[] neighborsById = new Neighbor[Transport.MAX_MEMBER_COUNT];
    private final List<Neighbor> neighbors = new ArrayList<>();
    private final RepairSocket repairSocket = new RepairSocket(SocketBackend.createDatagramChannel());
    private @Nullable LinkContext context;
    private VersionRange versions = VersionRange.SUPPORTED;

    public TcpLinks(int localId, PeerTls tls, EventLoop eventLoop, TransferLinks transferLinks) {
        this.localId = localId;
        this.tls = tls;
        this.eventLoop = eventLoop;
        this.transferLinks = transferLinks;
    }

    /** Listens on {@code address}, which is also the source address of dials. Call it before anything else. */
    public ChannelFuture bind(InetSocketAddress address, LinkListener listener, TcpLearnerLinks learnerLinks) {
        Bootstrap bootstrap = Channels.createBootstrap(eventLoop, address.getAddress());
        ThrottledWarnings warnings = new ThrottledWarnings();
        context = new LinkContext(
                localId,
                new SecureRandom().nextLong(),
                () -> versions,
                tls,
                bootstrap,
                repairSocket,
                new PacketCompression(),
                RESOLVER,
                listener,
                transferLinks::addUnlistedPeer,
                warnings);
        return new ServerBootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<ServerChannel>) SocketBackend::createServerChannel)
                .childHandler(ConnectionSelector.createInitializer(
                        Channels.createInitializer(
                                tls.serverContext(),
                                () -> new PacketDecoder(
                                        handshake -> getNeighbor(handshake.senderId())
                                                .getLink(handshake.trafficClass()),
                                        warnings)),
                        transferLinks,
                        learnerLinks))
                .bind(address)
                .addListener((ChannelFuture binding) -> {
                    if (binding.isSuccess()) {
                        repairSocket.bind(eventLoop, binding.channel().localAddress());
                    }
                });
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {
        transferLinks.setPeers(peers);
        Map<Neighbor, PeerAddress> addresses = new HashMap<>();
        for (PeerAddress peer : peers) {
            if (peer.memberId() != localId) {
                addresses.put(getNeighbor(peer.memberId()), peer);
            }
        }
        neighbors.forEach(neighbor -> neighbor.setAddress(addresses.get(neighbor)));
    }

    @Override
    public void requireClusterVersion(int clusterVersion) {
        versions = new VersionRange(clusterVersion, VersionRange.SUPPORTED.newest());
    }

    @Override
    public void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
        getNeighbor(neighborId).send(trafficClass, header, body);
    }

    @Override
    public boolean isWritable(int neighborId) {
        return getNeighbor(neighborId).getLink(TrafficClass.BULK).isWritable();
    }

    /** Closes unused connections and redials stalled ones. Call it every 5 ms. */
    public void onTick(long nowNanos) {
        for (Neighbor neighbor : neighbors) {
            neighbor.onTick(nowNanos);
        }
    }

    /** Writes the queued packets to the sockets, and returns whether that made a full link writable. */
    public boolean flush(long nowNanos) {
        boolean becameWritable = false;
        for (Neighbor neighbor : neighbors) {
            becameWritable |= neighbor.flush(nowNanos);
        }
        repairSocket.flush();
        return becameWritable;
    }

    private Neighbor getNeighbor(int neighborId) {
        Neighbor neighbor = neighborsById[neighborId];
        if (neighbor == null) {
            neighbor = new Neighbor(requireNonNull(context), neighborId);
            neighborsById[neighborId] = neighbor;
            neighbors.add(neighbor);
        }
        return neighbor;
    }
}
