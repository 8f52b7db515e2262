package io.blipdb.bench.client;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Owns one event loop and opens {@link AsyncConnection}s on it. */
public final class Connector implements AutoCloseable {
    private static final int LOGIN_TIMEOUT_SECONDS = 60;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final Target target;
    private final @Nullable SslContext tls;

    public Connector(Target target) throws SSLException {
        this.target = target;
        Path authority = target.tlsCertificateAuthority();
        this.tls = authority == null
                ? null
                : SslContextBuilder.forClient().trustManager(authority.toFile()).build();
    }

    public EventLoop getEventLoop() {
        return group.next();
    }

    /** Connects and logs in. The future may complete on any thread. */
    public CompletableFuture<AsyncConnection> openConnection(int nodeIndex) {
        HostAndPort endpoint = target.endpoints().get(nodeIndex);
        CompletableFuture<AsyncConnection> outcome = new CompletableFuture<>();
        Channel channel = new Bootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new LoginHandler(target, endpoint, tls, outcome))
                .connect(endpoint.getHost(), endpoint.getPort())
                .channel();
        channel.closeFuture()
                .addListener(_ -> outcome.completeExceptionally(new IOException("cannot connect to " + endpoint)));
        return outcome.orTimeout(LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).whenComplete((_, failure) -> {
            if (failure != null) {
                channel.close();
            }
        });
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
