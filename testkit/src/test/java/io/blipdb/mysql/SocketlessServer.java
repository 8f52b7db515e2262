package io.blipdb.mysql;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.sql.session.SqlEngine;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;

/** The node's side of router channels on one event loop, without sockets. Use it only on that event loop. */
public final class SocketlessServer {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final int MAX_CONNECTIONS = 1000;

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final ChannelService channels;
    private final EventLoop eventLoop;
    private final LoopConnections connections;

    public SocketlessServer(SqlEngine engine, ChannelService channels, EventLoop eventLoop) {
        this.channels = channels;
        this.eventLoop = eventLoop;
        connections = new LoopConnections(
                eventLoop,
                new ServerResources(
                        engine,
                        new MySqlServerOptions(ADDRESS, 1, MAX_CONNECTIONS, null, false, null),
                        connectionCount,
                        ConcurrentHashMultiset.create(),
                        MoreExecutors.newDirectExecutorService()));
    }

    /** Makes the node count as being at {@code max_connections}. */
    public void exhaustConnectionLimit() {
        connectionCount.addAndGet(MAX_CONNECTIONS);
    }

    /** Accepts the channel of a router whose certificate has {@code subject}. */
    public FrameListener acceptChannel(String subject, FrameSink sink) {
        return new ChannelEndpoint(
                sink, new ChannelEndpoint.Router(subject, ADDRESS), eventLoop, connections, channels);
    }

    public void startDraining() {
        connections.startDraining();
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }
}
