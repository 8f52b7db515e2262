package io.blipdb.group.transport.tcp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Supplier;

/** Set-up and teardown common to dialed and accepted channels. */
final class Channels {
    private static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(Connection.WRITABLE_LIMIT_BYTES / 2, Connection.WRITABLE_LIMIT_BYTES);

    private Channels() {}

    static ChannelInitializer<Channel> createInitializer(
            SslContext sslContext, Supplier<ChannelHandler> handlerFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setWriteBufferWaterMark(WATER_MARK).setOption(ChannelOption.TCP_NODELAY, true);
                channel.pipeline().addLast(sslContext.newHandler(channel.alloc()), handlerFactory.get());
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
