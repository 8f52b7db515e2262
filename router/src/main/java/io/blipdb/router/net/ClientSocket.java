package io.blipdb.router.net;

import io.blipdb.router.core.ClientLink;
import io.blipdb.router.core.RoutedSession;
import io.blipdb.router.core.RouterCore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The socket of one client. */
final class ClientSocket extends ChannelInboundHandlerAdapter implements ClientLink {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSocket.class);

    private final SocketChannel channel;
    private final InetSocketAddress address;
    private final SslContext tlsContext;
    private final Executor handshakeExecutor;
    private final RoutedSession session;
    private @Nullable DirectSocketWriter directWriter;
    private long pendingBytes;

    ClientSocket(SocketChannel channel, RouterCore core, SslContext tlsContext, Executor handshakeExecutor) {
        this.channel = channel;
        this.tlsContext = tlsContext;
        this.handshakeExecutor = handshakeExecutor;
        address = channel.remoteAddress();
        directWriter = DirectSocketWriter.forChannel(channel);
        session = core.acceptClient(this);
    }

    @Override
    public InetSocketAddress getAddress() {
        return address;
    }

    @Override
    public void writeOutput(ByteBuf bytes) {
        if (directWriter != null && pendingBytes == 0) {
            bytes.skipBytes(directWriter.writeAvailable(
                    bytes.readableBytes(), buffer -> bytes.getBytes(bytes.readerIndex(), buffer)));
        }
        if (bytes.isReadable()) {
            writeToChannel(bytes);
        }
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public void setReading(boolean isReading) {
        SqlSockets.setReading(channel, isReading);
    }

    @Override
    public void startTls(ByteBuf pendingInput) {
        SslHandler handler = tlsContext.newHandler(channel.alloc(), handshakeExecutor);
        handler.setHandshakeTimeoutMillis(0); // The node's connect_timeout applies instead.
        directWriter = null;
        DirectSocketWriter.createAfterHandshake(channel, handler, writer -> directWriter = writer);
        channel.pipeline().addFirst(handler).fireChannelRead(pendingInput);
    }

    @Override
    public void close() {
        if (channel.isActive() && !channel.eventLoop().isShuttingDown()) {
            SqlSockets.closeAfterWrite(channel, channel.writeAndFlush(Unpooled.EMPTY_BUFFER));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        session.onInput((ByteBuf) message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        session.onClientClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("The connection from {} failed: {}", address, cause.toString());
        } else {
            LOG.error("Closing the connection from {} after an internal error", address, cause);
        }
        channel.close();
    }

    private void writeToChannel(ByteBuf bytes) {
        int sizeBytes = bytes.readableBytes();
        ChannelFuture written =
                channel.writeAndFlush(channel.alloc().ioBuffer(sizeBytes).writeBytes(bytes));
        if (!written.isDone()) {
            pendingBytes += sizeBytes;
            // A later flush may complete the write, in the middle of the session's own work.
            written.addListener(_ -> channel.eventLoop().execute(() -> finishWrite(sizeBytes)));
        }
    }

    private void finishWrite(int sizeBytes) {
        pendingBytes -= sizeBytes;
        if (pendingBytes == 0) {
            session.onOutputDrained();
        }
    }
}
