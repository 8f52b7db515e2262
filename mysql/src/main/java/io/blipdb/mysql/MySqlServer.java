package io.blipdb.mysql;

import static java.util.Objects.requireNonNull;

import io.blipdb.router.net.SqlSockets;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.variable.SystemVariable;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Accepts MySQL client connections and gives each a session of a {@link SqlEngine}. */
public final class MySqlServer implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Map<EventExecutor, LoopConnections> connectionsByEventLoop = new HashMap<>();
    private final SocketLimit socketLimit = new SocketLimit();
    private final ServerResources resources;
    private final EventLoopGroup eventLoops;
    private final Channel listener;

    private MySqlServer(SqlEngine engine, MySqlServerOptions options) throws IOException {
        resources = new ServerResources(engine, options);
        engine.getGlobalVariables().setValue(SystemVariable.MAX_CONNECTIONS, (long) options.maxConnections());
        engine.getGlobalVariables().setValue(SystemVariable.REQUIRE_SECURE_TRANSPORT, options.requireTls());
        eventLoops = SqlSockets.createEventLoops(options.eventLoopThreadCount(), "sql-event-loop");
        eventLoops.forEach(
                eventLoop -> connectionsByEventLoop.put(eventLoop, new LoopConnections(eventLoop, resources)));
        try {
            listener = SqlSockets.startListener(
                    new ServerBootstrap().group(eventLoops).handler(socketLimit),
                    options.address(),
                    this::acceptConnection);
        } catch (IOException failure) {
            stopThreads();
            throw failure;
        }
        engine.getGlobalVariables().setValue(SystemVariable.PORT, (long) getPort());
    }

    public static MySqlServer start(SqlEngine engine, MySqlServerOptions options) throws IOException {
        return new MySqlServer(engine, options);
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public List<Executor> listEventLoops() {
        return List.copyOf(connectionsByEventLoop.keySet());
    }

    public int getConnectionCount() {
        return resources.connectionCount().get();
    }

    /** Returns the requests that have ended since the last call. Only one thread may poll. */
    public RequestStatistics pollRequests() {
        RequestStatistics total = RequestStatistics.createEmpty();
        for (LoopConnections loop : connectionsByEventLoop.values()) {
            total = total.addStatistics(loop.getRequestMeter().pollStatistics());
        }
        return total;
    }

    /** Returns the age of the oldest request in progress, or 0. */
    public long getLongestWaitNanos() {
        return connectionsByEventLoop.values().stream()
                .mapToLong(LoopConnections::getLongestWaitNanos)
                .max()
                .orElse(0);
    }

    /** Returns the connected routers, with their requests since the last call. Only one thread may poll. */
    public List<RouterActivity> pollRouters() {
        Map<String, RouterActivity> routers = new TreeMap<>();
        for (LoopConnections loop : connectionsByEventLoop.values()) {
            for (ChannelEndpoint channel : loop.getChannels()) {
                RouterActivity activity = channel.pollActivity();
                if (activity != null) {
                    routers.merge(activity.name() + "@" + activity.host(), activity, RouterActivity::addChannel);
                }
            }
        }
        return List.copyOf(routers.values());
    }

    /**
     * Stops accepting connections, and closes each one as soon as it has no request or transaction in progress.
     * Returns when all are closed or {@code timeout} has passed.
     */
    public void drain(Duration timeout) {
        listener.close().awaitUninterruptibly();
        connectionsByEventLoop.forEach((eventLoop, connections) -> eventLoop.execute(connections::startDraining));
        CompletableFuture.allOf(connectionsByEventLoop.values().stream()
                        .map(LoopConnections::getDrained)
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Closes all connections at once, which rolls back their open transactions. */
    @Override
    public void close() {
        if (!eventLoops.isShuttingDown()) {
            listener.close().awaitUninterruptibly();
            channels.close().awaitUninterruptibly();
            // A statement that is still on a worker needs its event loop to release its transaction.
            resources.engine().awaitIdleWorkers(Duration.ofSeconds(SHUTDOWN_TIMEOUT_SECONDS));
            stopThreads();
        }
    }

    private void acceptConnection(SocketChannel channel) {
        LoopConnections connections = requireNonNull(connectionsByEventLoop.get(channel.eventLoop()));
        SocketTransport transport = new SocketTransport(channel, connections);
        channels.add(channel);
        channel.pipeline().addLast(transport);
        connections.admitConnection(transport.getConnection(), channels.size() > socketLimit.getMaxAdmittedCount());
    }

    private void stopThreads() {
        resources.handshakeExecutor().shutdown();
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly();
    }
}
