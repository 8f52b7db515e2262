package io.blipdb.group.transport.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TransferPath;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Connections for full copies, on a thread of their own. On the protocol's connections, chunks would delay entries and
 * be lost at each of the redials that a saturated link provokes. They are dialed on demand and close when idle.
 */
public final class TransferLinks implements TransferPath, AutoCloseable {
    /** Networks often limit a single flow to a fraction of the link. */
    private static final int CONNECTION_COUNT = 4;

    private static final long DIAL_INTERVAL_MILLIS = 1000;

    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("peer-transfer", true), SocketBackend.createIoHandlerFactory())
            .next();
    private final ThrottledWarnings warnings = new ThrottledWarnings();
    private final Map<Integer, List<TransferConnection>> connectionsByMemberId = new ConcurrentHashMap<>();
    private final Set<Integer> recentlyDialedIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, HostResolver> resolversByMemberId = new HashMap<>();

    /** From the protocol's handshakes. A joiner's outdated list of members may lack its donor. */
    private final Map<String, Integer> unlistedIdsBySubject = new ConcurrentHashMap<>();

    private final PeerTls tls;
    private final Bootstrap bootstrap;
    private volatile List<PeerAddress> peers = List.of();
    private volatile List<PeerAddress> furtherPeers = List.of();
    private volatile BiConsumer<Integer, byte[]> receiver = (_, _) -> {};

    public TransferLinks(PeerTls tls, InetAddress sourceAddress) {
        this.tls = tls;
        bootstrap = Channels.createBootstrap(eventLoop, sourceAddress);
    }

    @Override
    public void setReceiver(BiConsumer<Integer, byte[]> receiver) {
        this.receiver = receiver;
    }

    @Override
    public boolean trySend(int memberId, byte[] payload) {
        List<TransferConnection> connections = getConnections(memberId);
        Optional<TransferConnection> connection =
                connections.stream().min(Comparator.comparingInt(TransferConnection::getSendSurplus));
        connection.ifPresent(chosen -> chosen.sendPayload(payload));
        if (connections.size() < CONNECTION_COUNT && !eventLoop.isShuttingDown() && recentlyDialedIds.add(memberId)) {
            eventLoop.execute(() -> streamPeers()
                    .filter(peer -> peer.memberId() == memberId)
                    .limit(1)
                    .forEach(this::dialPeer));
            eventLoop.schedule(() -> recentlyDialedIds.remove(memberId), DIAL_INTERVAL_MILLIS, MILLISECONDS);
        }
        return connection.isPresent();
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
    }

    void setPeers(List<PeerAddress> peers) {
        this.peers = List.copyOf(peers);
        unlistedIdsBySubject.clear();
    }

    /** See {@link io.blipdb.group.transport.LearnerLinks#setTransferPeers}. */
    void setFurtherPeers(List<PeerAddress> peers) {
        furtherPeers = List.copyOf(peers);
    }

    void addUnlistedPeer(String subject, int memberId) {
        unlistedIdsBySubject.put(subject, memberId);
    }

    /** Moves an accepted {@code channel}, from which {@code input} was already read, to the transfer thread. */
    void adoptChannel(Channel channel, ByteBuf input) {
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(_ -> eventLoop.register(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        startTls(channel, tls.serverContext());
                        channel.pipeline().fireChannelRead(input).fireChannelReadComplete();
                        channel.config().setAutoRead(true);
                    } else {
                        input.release();
                    }
                }));
    }

    /** Starts sending on {@code connection}, and returns the id of the member that {@code subject} names, if any. */
    OptionalInt registerConnection(TransferConnection connection, String subject) {
        OptionalInt memberId = Stream.concat(
                        streamPeers()
                                .filter(peer -> peer.matchesSubject(subject))
                                .map(PeerAddress::memberId),
                        Stream.ofNullable(unlistedIdsBySubject.get(subject)))
                .mapToInt(Integer::intValue)
                .findFirst();
        memberId.ifPresent(id -> getConnections(id).add(connection));
        return memberId;
    }

    void removeConnection(int memberId, TransferConnection connection) {
        getConnections(memberId).remove(connection);
    }

    void deliverPayload(int senderId, byte[] payload) {
        receiver.accept(senderId, payload);
    }

    private Stream<PeerAddress> streamPeers() {
        return Stream.concat(peers.stream(), furtherPeers.stream());
    }

    private List<TransferConnection> getConnections(int memberId) {
        return connectionsByMemberId.computeIfAbsent(memberId, _ -> new CopyOnWriteArrayList<>());
    }

    private void dialPeer(PeerAddress peer) {
        InetAddress address = resolversByMemberId
                .computeIfAbsent(peer.memberId(), _ -> new HostResolver(Thread::startVirtualThread, warnings))
                .refreshAddress(peer.host());
        for (int count = getConnections(peer.memberId()).size(); address != null && count < CONNECTION_COUNT; count++) {
            openConnection(address, peer.port());
        }
    }

    private void openConnection(InetAddress address, int port) {
        ChannelFuture connecting =
                bootstrap.clone().handler(new ChannelInboundHandlerAdapter()).connect(address, port);
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                connecting.channel().write(Unpooled.wrappedBuffer(new byte[] {ConnectionSelector.TRANSFER_MARKER}));
                startTls(connecting.channel(), tls.clientContext());
            }
        });
    }

    private void startTls(Channel channel, SslContext sslContext) {
        channel.pipeline().addLast(Channels.createInitializer(sslContext, () -> new TransferConnection(this, channel)));
    }
}
