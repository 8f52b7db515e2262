package io.blipdb.group.transport.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import io.blipdb.group.transport.PeerAddress;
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
    private final PeerTls tls;
    private final Bootstrap bootstrap;
    private final TransferLinks transferLinks;
    private final Listener listener;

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
        connections.removeIf(connection -> !connection.isOpen());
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
            Downlink link = new AcceptedLink(identity, connection);
            return frame -> listener.onLearnerFrame(link, frame);
        });
    }

    private void startTls(Channel channel, SslContext context, LearnerConnection.Authenticator authenticator) {
        channel.pipeline()
                .addLast(Channels.createInitializer(
                        context, () -> new LearnerConnection(channel, authenticator, warnings)));
    }

    private record AcceptedLink(LearnerIdentity getIdentity, LearnerConnection connection) implements Downlink {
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
        private @Nullable LearnerConnection connection;
        private @Nullable Channel attempt;
        private long lastDialNanos = System.nanoTime() - DIAL_INTERVAL_NANOS;
        private int silentTickCount;

        Source(PeerAddress address) {
            this.address = address;
        }

        void dialIfSilent(long nowNanos) {
            silentTickCount = connection != null && connection.pollReceipt() ? 0 : silentTickCount + 1;
            if ((connection != null && connection.isOpen() && silentTickCount < REDIAL_TICK_COUNT)
                    || (attempt != null && attempt.isOpen())
                    || nowNanos - lastDialNanos < DIAL_INTERVAL_NANOS) {
                return;
            }
            lastDialNanos = nowNanos;
            InetAddress host = resolver.refreshAddress(address.host());
            if (host != null) {
                ChannelFuture connecting = bootstrap.connect(host, address.port());
                Channel channel = connecting.channel();
                attempt = channel;
                connecting.addListener(result -> {
                    if (result.isSuccess()) {
                        channel.write(Unpooled.wrappedBuffer(new byte[] {ConnectionSelector.LEARNER_MARKER}));
                        startTls(channel, tls.clientContext(), this::adoptConnection);
                    }
                });
            }
        }

        void close() {
            if (connection != null) {
                connection.close();
            }
            if (attempt != null) {
                Channels.abortChannel(attempt);
            }
        }

        private Consumer<ByteBuffer> adoptConnection(LearnerConnection dialed, String subject)
                throws ProtocolException {
            if (!address.matchesSubject(subject)) {
                throw new ProtocolException("expected " + address.name() + ", but the certificate is for " + subject);
            }
            attempt = null;
            close();
            connection = dialed;
            silentTickCount = 0;
            connections.add(dialed);
            return frame -> listener.onSourceFrame(address.memberId(), frame);
        }
    }
}
