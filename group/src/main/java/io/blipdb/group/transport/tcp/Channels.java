package io.blipdb.group.transport.tcp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Set-up and teardown common to dialed and accepted channels. */
final class Channels {
    private static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(Connection.WRITABLE_LIMIT_BYTES / 2, Connection.WRITABLE_LIMIT_BYTES);

    /** Ends an attempt before the kernel repeats its SYN, which newer attempts make pointless. */
    private static final int CONNECT_TIMEOUT_MILLIS = 900;

    /** Verifies certificates, which would stall the event loop when many links heal at once. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("peer-handshake").daemon().factory());

    private Channels() {}

    static Bootstrap createBootstrap(EventLoop eventLoop, InetAddress sourceAddress) {
        return new Bootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<Channel>) SocketBackend::createChannel)
                .localAddress(sourceAddress, 0)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    }

    /** Returns the subject of the certificate that the other end has presented. */
    static String getPeerSubject(Channel channel) throws SSLPeerUnverifiedException {
        return channel.pipeline()
                .get(SslHandler.class)
                .engine()
                .getSession()
                .getPeerPrincipal()
                .getName();
    }

    static ChannelInitializer<Channel> createInitializer(
            SslContext sslContext, Supplier<ChannelHandler> handlerFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setWriteBufferWaterMark(WATER_MARK).setOption(ChannelOption.TCP_NODELAY, true);
                SocketBackend.setLinuxOptions(channel.config());
                channel.pipeline()
                        .addLast(sslContext.newHandler(channel.alloc(), HANDSHAKE_EXECUTOR), handlerFactory.get());
            }
        };
    }

    /** Resets the connection. An orderly close would keep sending its stale backlog once the link heals. */
    static void abortChannel(Channel channel) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
            (tlsContext == null ? channel : tlsContext).close();
        }
    }
}
