package io.blipdb.router.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** How a router and a node alike accept and close the sockets of MySQL clients. */
public final class SqlSockets {
    /** Large enough for all clients to reconnect at once; the kernel caps it at net.core.somaxconn. */
    private static final int ACCEPT_BACKLOG = 16_384;

    /** Otherwise the kernel takes up to 4 MiB of a result for each client that does not read it. */
    private static final Long MAX_UNSENT_BYTES = 128L << 10;

    /** Selects net.ipv4.tcp_notsent_lowat, which is unlimited by default. */
    private static final Long SYSTEM_DEFAULT_UNSENT_BYTES = 0L;

    public static final int LINGER_SECONDS = 2;

    private SqlSockets() {}

    public static EventLoopGroup createEventLoops(int threadCount, String threadName) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName), createIoHandlerFactory());
    }

    /** {@code intervalNanos} gives each event loop, on its own thread, the least time between two of its polls. */
    static EventLoopGroup createPacedEventLoops(
            int threadCount, String threadName, ToLongFunction<Executor> intervalNanos) {
        IoHandlerFactory handlers = createIoHandlerFactory();
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName),
                eventLoop ->
                        new PacedIoHandler(handlers.newHandler(eventLoop), () -> intervalNanos.applyAsLong(eventLoop)));
    }

    private static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Listens on {@code address}, and passes each new socket to {@code acceptor} on the socket's event loop. */
    public static Channel startListener(
            EventLoopGroup eventLoops, InetSocketAddress address, Consumer<SocketChannel> acceptor) throws IOException {
        return startListener(new ServerBootstrap().group(eventLoops), address, acceptor);
    }

    /** {@code bootstrap} supplies the event loops, and optionally a handler for the listening socket. */
    public static Channel startListener(
            ServerBootstrap bootstrap, InetSocketAddress address, Consumer<SocketChannel> acceptor) throws IOException {
        ChannelFuture binding = bootstrap
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator())
                .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, Epoll.isAvailable() ? MAX_UNSENT_BYTES : null)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptor.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen for SQL clients on " + address + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return binding.channel();
    }

    /**
     * Stops or resumes the input of {@code channel}. While it is stopped, the output can fill the kernel's whole send
     * buffer, as in MySQL: a client that is blocked in writing a batch reads no response.
     */
    public static void setReading(SocketChannel channel, boolean isReading) {
        if (channel.config().isAutoRead() == isReading) {
            return;
        }
        if (Epoll.isAvailable() && channel.isOpen()) {
            channel.config()
                    .setOption(
                            EpollChannelOption.TCP_NOTSENT_LOWAT,
                            isReading ? MAX_UNSENT_BYTES : SYSTEM_DEFAULT_UNSENT_BYTES);
        }
        channel.config().setAutoRead(isReading);
    }

    /**
     * Closes {@code channel} after {@code lastWrite}. The caller discards input for a while first: closing a socket with
     * unread input resets it, which loses the output.
     */
    public static void closeAfterWrite(SocketChannel channel, ChannelFuture lastWrite) {
        channel.config().setAutoRead(true);
        lastWrite.addListener(_ -> channel.shutdownOutput());
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }
}
