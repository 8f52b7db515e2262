package io.blipdb.router.net;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.router.core.RouterCore;
import io.blipdb.router.core.RouterStatus;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts MySQL clients, and runs one {@link RouterCore} on each event loop. */
public final class RouterServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RouterServer.class);

    /** A channel uses one event loop of its node, so even a router with one thread needs several. */
    private static final int MIN_CHANNELS_PER_NODE = 2;

    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    /** How long a stop waits for the nodes to acknowledge the end of its sessions. */
    private static final Duration SESSION_CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final RouterOptions options;
    private final EventLoopGroup eventLoops;
    private final Map<EventExecutor, RouterCore> coreByEventLoop = new ConcurrentHashMap<>();
    private final Channel listener;

    /** Runs the cryptography of TLS handshakes, so that a reconnect storm delays no open connection. */
    private final ExecutorService handshakeExecutor;

    /** A name lookup may block for seconds. There is at most one per channel. */
    private final ExecutorService resolverExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("router-resolver", true));

    private RouterServer(RouterOptions options) throws IOException {
        this.options = options;
        handshakeExecutor = Executors.newFixedThreadPool(
                options.threadCount(), new DefaultThreadFactory("router-tls-handshake", true));
        eventLoops = SqlSockets.createPacedEventLoops(
                options.threadCount(), "router-event-loop", this::getPollIntervalNanos);
        ConnectionLog connectionLog = new ConnectionLog();
        eventLoops.forEach(eventLoop -> startCore((EventLoop) eventLoop, connectionLog));
        try {
            listener = SqlSockets.startListener(eventLoops, options.address(), this::acceptClient);
        } catch (IOException failure) {
            stopThreads();
            throw failure;
        }
    }

    /** Starts listening. Channels are opened in the background, and clients wait for them. */
    public static RouterServer start(RouterOptions options) throws IOException {
        return new RouterServer(options);
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Returns the status of each thread. It blocks until they have answered. */
    public List<RouterStatus> collectStatus() {
        return callCores(RouterCore::getStatus);
    }

    /** Closes all connections, which rolls back their open transactions and releases their locks. */
    @Override
    public void close() {
        if (eventLoops.isShuttingDown()) {
            return;
        }
        listener.close().awaitUninterruptibly();
        // A node takes the end of a channel with open streams for a move, and keeps their locks.
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (callCores(RouterCore::tryCloseSessions).contains(false)
                && stopwatch.elapsed().compareTo(SESSION_CLOSE_TIMEOUT) < 0) {
            Uninterruptibles.sleepUninterruptibly(RouterCore.TICK_INTERVAL);
        }
        stopThreads();
    }

    private <T> List<T> callCores(Function<RouterCore, T> function) {
        return coreByEventLoop.entrySet().stream()
                .map(entry -> entry.getKey()
                        .submit(() -> function.apply(entry.getValue()))
                        .syncUninterruptibly()
                        .getNow())
                .toList();
    }

    private void stopThreads() {
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly();
        handshakeExecutor.shutdown();
        resolverExecutor.shutdown();
    }

    private void startCore(EventLoop eventLoop, ConnectionLog connectionLog) {
        RouterCore core = new RouterCore(
                new RouterCore.Options(
                        options.zone(),
                        options.nodes(),
                        Math.ceilDiv(MIN_CHANNELS_PER_NODE, options.threadCount()),
                        Math.ceilDiv(options.maxConnections(), options.threadCount()),
                        options.memoryLimitBytes() / options.threadCount(),
                        options.poolName()),
                new NodeDialer(eventLoop, options.nodeTlsContext(), resolverExecutor, handshakeExecutor, connectionLog),
                Ticker.systemTicker(),
                new SplittableRandom());
        coreByEventLoop.put(eventLoop, core);
        eventLoop.scheduleWithFixedDelay(
                () -> runTick(eventLoop, core), 0, RouterCore.TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** An exception would cancel all further ticks. A tick during the shutdown would redial the closed channels. */
    private static void runTick(EventLoop eventLoop, RouterCore core) {
        try {
            if (!eventLoop.isShuttingDown()) {
                core.onTick();
            }
        } catch (RuntimeException failure) {
            LOG.error("Internal error in a tick of the router", failure);
        }
    }

    private long getPollIntervalNanos(Executor eventLoop) {
        return requireNonNull(coreByEventLoop.get((EventExecutor) eventLoop)).getPollIntervalNanos();
    }

    private void acceptClient(SocketChannel channel) {
        RouterCore core = requireNonNull(coreByEventLoop.get(channel.eventLoop()));
        channel.pipeline().addLast(new ClientSocket(channel, core, options.clientTlsContext(), handshakeExecutor));
    }
}
