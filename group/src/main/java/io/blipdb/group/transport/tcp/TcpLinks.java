package io.blipdb.group.transport.tcp;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.transport.LinkListener;
import io.blipdb.group.transport.Links;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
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
    private final @Nullable PeerLink[] linksByIndex =
            new PeerLink[TrafficClass.values().length * Transport.MAX_MEMBER_COUNT];

    /** Control links come first, and so are flushed first. */
    private final List<PeerLink> links = new ArrayList<>();

    private @Nullable LinkContext context;

    public TcpLinks(int localId, PeerTls tls, EventLoop eventLoop, TransferLinks transferLinks) {
        this.localId = localId;
        this.tls = tls;
        this.eventLoop = eventLoop;
        this.transferLinks = transferLinks;
    }

    /** Listens on {@code address}, which is also the source address of dials. Call it before anything else. */
    public ChannelFuture bind(InetSocketAddress address, LinkListener listener) {
        Bootstrap bootstrap = Channels.createBootstrap(eventLoop, address.getAddress());
        ThrottledWarnings warnings = new ThrottledWarnings();
        context = new LinkContext(localId, new SecureRandom().nextLong(), tls, bootstrap, RESOLVER, listener, warnings);
        return new ServerBootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<ServerChannel>) SocketBackend::createServerChannel)
                .childHandler(ConnectionSelector.createInitializer(
                        Channels.createInitializer(
                                tls.serverContext(),
                                () -> new PacketDecoder(
                                        handshake -> getLink(handshake.senderId(), handshake.trafficClass()),
                                        warnings)),
                        transferLinks))
                .bind(address);
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {
        transferLinks.setPeers(peers);
        links.forEach(link -> link.setAddress(null));
        for (PeerAddress peer : peers) {
            if (peer.memberId() != localId) {
                getLink(peer.memberId(), TrafficClass.CONTROL).setAddress(peer);
                getLink(peer.memberId(), TrafficClass.BULK).setAddress(peer);
            }
        }
    }

    @Override
    public void send(int neighborId, TrafficClass trafficClass, byte[] header, byte[] body) {
        getLink(neighborId, trafficClass).send(header, body);
    }

    @Override
    public boolean isWritable(int neighborId) {
        return getLink(neighborId, TrafficClass.BULK).isWritable();
    }

    /** Closes unused connections and redials stalled ones. Call it every 5 ms. */
    public void onTick(long nowNanos) {
        for (PeerLink link : links) {
            link.onTick(nowNanos);
        }
    }

    /** Writes the queued packets to the sockets, and returns whether that made a full link writable. */
    public boolean flush() {
        boolean becameWritable = false;
        for (PeerLink link : links) {
            boolean wasWritable = link.isWritable();
            link.flush();
            becameWritable |= !wasWritable && link.isWritable();
        }
        return becameWritable;
    }

    private PeerLink getLink(int neighborId, TrafficClass trafficClass) {
        int index = trafficClass.ordinal() * Transport.MAX_MEMBER_COUNT + neighborId;
        PeerLink link = linksByIndex[index];
        if (link == null) {
            link = new PeerLink(requireNonNull(context), neighborId, trafficClass);
            linksByIndex[index] = link;
            links.add(trafficClass == TrafficClass.CONTROL ? 0 : links.size(), link);
        }
        return link;
    }
}
