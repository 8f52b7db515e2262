package io.blipdb.router.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.router.core.Dialer;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.router.protocol.FrameHandler;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.NodeAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Dials a node's SQL port, turns the connection into a channel, and checks that the other end is that member. */
record NodeDialer(
        EventLoop eventLoop,
        SslContext tlsContext,
        Executor resolverExecutor,
        Executor handshakeExecutor,
        ConnectionLog log)
        implements Dialer {
    /** Ends an attempt before the kernel repeats its SYN, so that a link that heals is used at once. */
    private static final int CONNECT_TIMEOUT_MILLIS = 250;

    private static final int HEADER_BYTES = 4;
    private static final int MAX_GREETING_BYTES = 1024;
    private static final int ERROR_HEADER = 0xFF;
    private static final int ERROR_PREFIX_BYTES = 3;
    private static final int TOO_MANY_CONNECTIONS_ERROR = 1040;

    @Override
    public FrameSink dialNode(NodeAddress node, FrameListener listener) {
        Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
        channel.config().setAllocator(PooledByteBufAllocator.DEFAULT).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        FrameHandler frames = new FrameHandler(channel, _ -> listener, failure -> log.recordFailure(node, failure));
        channel.pipeline().addLast(new GreetingReader(() -> startTls(channel, node, listener)), frames);
        eventLoop.register(channel);
        resolverExecutor.execute(() -> channel.connect(new InetSocketAddress(node.host(), node.port()))
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        log.recordFailure(node, attempt.cause());
                        channel.close();
                    }
                }));
        return frames;
    }

    private void startTls(Channel channel, NodeAddress node, FrameListener listener) {
        channel.writeAndFlush(ChannelHandshake.createRequestPacket());
        SslHandler handler = tlsContext.newHandler(channel.alloc(), handshakeExecutor);
        handler.setCloseNotifyFlushTimeoutMillis(1);
        channel.pipeline().addFirst(handler);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                checkSubject(channel, node, handler, listener);
            } else {
                log.recordFailure(node, handshake.cause());
            }
        });
    }

    private void checkSubject(Channel channel, NodeAddress node, SslHandler handler, FrameListener listener)
            throws SSLPeerUnverifiedException {
        String subject = handler.engine().getSession().getPeerPrincipal().getName();
        if (ChannelHandshake.isNodeSubject(subject, node.name())) {
            log.recordSuccess(node);
            listener.onConnected();
        } else {
            channel.pipeline().fireExceptionCaught(new IOException("the certificate there belongs to " + subject));
        }
    }

    /** Consumes the node's MySQL greeting, and then removes itself. */
    private static final class GreetingReader extends ByteToMessageDecoder {
        private final Runnable greetingHandler;

        GreetingReader(Runnable greetingHandler) {
            this.greetingHandler = greetingHandler;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
            if (input.readableBytes() < HEADER_BYTES) {
                return;
            }
            int payloadBytes = input.getUnsignedMediumLE(input.readerIndex());
            if (payloadBytes > MAX_GREETING_BYTES || input.readableBytes() > HEADER_BYTES + payloadBytes) {
                // Bytes after the greeting must not pass for frames, since TLS has not protected them.
                input.skipBytes(input.readableBytes());
                throw new IOException("the port does not speak the MySQL protocol");
            }
            if (input.readableBytes() == HEADER_BYTES + payloadBytes) {
                ByteBuf payload = input.skipBytes(HEADER_BYTES).readSlice(payloadBytes);
                // A node at max_connections still accepts a channel after its error 1040.
                if (payload.getUnsignedByte(0) == ERROR_HEADER
                        && payload.getUnsignedShortLE(1) != TOO_MANY_CONNECTIONS_ERROR) {
                    throw new IOException(payload.skipBytes(ERROR_PREFIX_BYTES).toString(UTF_8));
                }
                greetingHandler.run();
                context.pipeline().remove(this);
            }
        }
    }
}
