package io.blipdb.group.transport.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.tcp.StripedConnection.Header;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@link LearnerLinks} over TCP, and the accepting end of them. It is confined to the protocol's event loop. */
public final class TcpLearnerLinks implements LearnerLinks {
    private static final long DIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    /** After a cut, TCP's backoff would keep the old connection silent for as long again, so a new one replaces it. */
    private static final int REDIAL_TICK_COUNT = 200;

    private final ThrottledWarnings warnings = new ThrottledWarnings();
    private final Map<Integer, Source> sourcesById = new HashMap<>();
    private final List<LearnerConnection> connections = new ArrayList<>();
    private final Map<AcceptedKey, AcceptedLink> acceptedLinks = new HashMap<>();
    private final PeerTls tls;
    private final Bootstrap bootstrap;
    private final TransferLinks transferLinks;
    private final Listener listener;
    private int stripeCount = 1;

    public TcpLearnerLinks(
            PeerTls tls,
            EventLoop eventLoop,
            InetAddress sourceAddress,
            TransferLinks transferLinks,
            Listener listener) {
        this.tls = tls;
        this.bootstrap = Channels.createBootstrap(eventLoop, sourceAddress).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {}
        });
        this.transferLinks = transferLinks;
        this.listener = listener;
    }

    @Override
    public void setStripeCount(int count) {
        stripeCount = count;
    }

    @Override
    public void setSources(List<PeerAddress> sources) {
        sourcesById.values().stream()
                .filter(source -> !sources.contains(source.address))
                .forEach(Source::close);
        sourcesById.values().removeIf(source -> !sources.contains(source.address));
        sources.forEach(address -> sourcesById.computeIfAbsent(address.memberId(), _ -> new Source(address)));
    }

    @Override
    public void setTransferPeers(List<PeerAddress> peers) {
        transferLinks.setFurtherPeers(peers);
    }

    @Override
    public void sendToSource(int nodeId, byte[] frame) {
        Source source = sourcesById.get(nodeId);
        if (source != null && source.connection != null) {
            source.connection.sendFrame(frame);
        }
    }

    @Override
    public boolean isWritable(int nodeId) {
        Source source = sourcesById.get(nodeId);
        return source != null && source.connection != null && source.connection.isWritable();
    }

    /** Redials silent connections. Call it every 5 ms. */
    public void onTick(long nowNanos) {
        if (connections.removeIf(connection -> !connection.isOpen())) {
            acceptedLinks.values().removeIf(link -> link.connection.closeIfBroken());
        }
        sourcesById.values().forEach(source -> source.dialIfSilent(nowNanos));
    }

    /** Writes the queued frames to the sockets, and returns whether that made a full connection writable. */
    public boolean flushFrames() {
        boolean becameWritable = false;
        for (int index = 0; index < connections.size(); index++) {
            becameWritable |= connections.get(index).flushFrames();
        }
        return becameWritable;
    }

    void acceptChannel(Channel channel) {
        startTls(channel, tls.serverContext(), (connection, subject) -> {
            LearnerIdentity identity = LearnerIdentity.parseSubject(subject);
            if (identity == null) {
                throw new ProtocolException("the certificate for " + subject + " is no replica's or standby's");
            }
            connections.add(connection);
            return frame -> acceptStripe(identity, Header.decode(frame), connection);
        });
    }

    private void acceptStripe(LearnerIdentity identity, Header header, LearnerConnection stripe) {
        AcceptedLink link = acceptedLinks.computeIfAbsent(
                new AcceptedKey(identity, header.connectionId()),
                _ -> new AcceptedLink(identity, header.stripeCount()));
        stripe.setReceiver(link.connection.addStripe(header, stripe));
    }

    private void startTls(Channel channel, SslContext context, LearnerConnection.Authenticator authenticator) {
        channel.pipeline()
                .addLast(Channels.createInitializer(
                        context, () -> new LearnerConnection(channel, authenticator, warnings)));
    }

    private record AcceptedKey(LearnerIdentity identity, long connectionId) {}

    private final class AcceptedLink implements Downlink {
        private final LearnerIdentity identity;
        private final StripedConnection connection;

        AcceptedLink(LearnerIdentity identity, int count) {
            this.identity = identity;
            this.connection = new StripedConnection(count, frame -> listener.onLearnerFrame(this, frame));
        }

        @Override
        public LearnerIdentity getIdentity() {
            return identity;
        }

        @Override
        public void sendFrame(byte[] frame) {
            connection.sendFrame(frame);
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }
    }

    /** The connection to one node, and at most one attempt to replace it. */
    private final class Source {
        private final PeerAddress address;
        private final HostResolver resolver = new HostResolver(Thread::startVirtualThread, warnings);
        private final List<Channel> attemptChannels = new ArrayList<>();
        private @Nullable StripedConnection connection;
        private long lastDialNanos = System.nanoTime() - DIAL_INTERVAL_NANOS;
        private int silentTickCount;

        Source(PeerAddress address) {
            this.address = address;
        }

        void dialIfSilent(long nowNanos) {
            silentTickCount = connection != null && connection.pollReceipt() ? 0 : silentTickCount + 1;
            if ((connection != null && !connection.closeIfBroken() && silentTickCount < REDIAL_TICK_COUNT)
                    || (!attemptChannels.isEmpty() && attemptChannels.stream().allMatch(Channel::isOpen))
                    || nowNanos - lastDialNanos < DIAL_INTERVAL_NANOS) {
                return;
            }
            lastDialNanos = nowNanos;
            abortAttempt();
            InetAddress host = resolver.refreshAddress(address.host());
            if (host != null) {
                var dialed =
                        new StripedConnection(stripeCount, frame -> listener.onSourceFrame(address.memberId(), frame));
                long connectionId = ThreadLocalRandom.current().nextLong();
                for (int index = 0; index < stripeCount; index++) {
                    dialStripe(host, dialed, new Header(connectionId, index, stripeCount));
                }
            }
        }

        void close() {
            if (connection != null) {
                connection.close();
            }
            abortAttempt();
        }

        private void abortAttempt() {
            attemptChannels.forEach(Channels::abortChannel);
            attemptChannels.clear();
        }

        private void dialStripe(InetAddress host, StripedConnection dialed, Header header) {
            ChannelFuture connecting = bootstrap.connect(host, address.port());
            Channel channel = connecting.channel();
            attemptChannels.add(channel);
            connecting.addListener(result -> {
                if (result.isSuccess()) {
                    channel.write(Unpooled.wrappedBuffer(new byte[] {ConnectionSelector.LEARNER_MARKER}));
                    startTls(
                            channel,
                            tls.clientContext(),
                            (stripe, subject) -> adoptStripe(dialed, header, stripe, subject));
                }
            });
        }

        private Consumer<ByteBuffer> adoptStripe(
                StripedConnection dialed, Header header, LearnerConnection stripe, String subject)
                throws ProtocolException {
            if (!address.matchesSubject(subject)) {
                throw new ProtocolException("expected " + address.name() + ", but the certificate is for " + subject);
            }
            connections.add(stripe);
            stripe.sendFrame(header.encode());
            Consumer<ByteBuffer> receiver = dialed.addStripe(header, stripe);
            if (dialed.isComplete() && dialed.isOpen()) {
                attemptChannels.clear();
                close();
                connection = dialed;
                silentTickCount = 0;
            }
            return receiver;
        }
    }
}
