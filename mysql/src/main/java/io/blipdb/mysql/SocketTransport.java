package io.blipdb.mysql;

import static java.util.Objects.requireNonNull;

import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.router.net.DirectSocketWriter;
import io.blipdb.router.net.SqlSockets;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.router.protocol.FrameHandler;
import io.blipdb.sql.session.DelayedRequestGuard;
import io.blipdb.sql.session.FrequentObjects;
import io.blipdb.sql.session.Session;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The socket of a client that is connected directly. */
final class SocketTransport extends ChannelInboundHandlerAdapter implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(SocketTransport.class);

    private final SocketChannel channel;
    private final InetSocketAddress address;
    private final LoopConnections loop;
    private final ServerResources resources;
    private final Connection connection;
    private @Nullable DirectSocketWriter directWriter;

    /** A copy of the session's reference, so that the prefetch need not wait for the session. */
    private FrequentObjects frequentObjects = FrequentObjects.NONE;

    /** The latest write through the pipeline, which a direct write must not overtake. */
    private @Nullable ChannelFuture queuedWrite;

    /** A copy of {@link DelayedRequestGuard#isAwaitingInput}, which saves each read the way to the session. */
    private boolean isGuardAwaitingInput;

    SocketTransport(SocketChannel channel, LoopConnections loop) {
        this.channel = channel;
        address = channel.remoteAddress();
        this.loop = loop;
        resources = loop.getResources();
        directWriter = DirectSocketWriter.forChannel(channel);
        connection = new Connection(this, loop, 0);
    }

    Connection getConnection() {
        return connection;
    }

    @Override
    public EventLoop getEventLoop() {
        return channel.eventLoop();
    }

    @Override
    public InetSocketAddress getAddress() {
        return address;
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void setReading(boolean isReading) {
        SqlSockets.setReading(channel, isReading);
    }

    @Override
    public void sendPackets(PacketWriter packets) {
        if (directWriter != null && packets.getSizeBytes() > 0 && (queuedWrite == null || queuedWrite.isSuccess())) {
            queuedWrite = null;
            packets.discardPrefix(directWriter.writeAvailable(packets.getSizeBytes(), packets::copyTo));
        }
        if (packets.getSizeBytes() > 0) {
            writeToChannel(packets);
        }
    }

    @Override
    public CompletableFuture<?> flushPackets(PacketWriter packets) {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        // A failed write closes the channel, which in turn interrupts the statement.
        writeToChannel(packets).addListener(result -> written.complete(result.isSuccess()));
        return written;
    }

    @Override
    public void finishRequest(PacketWriter packets, boolean isRefused) {
        Session session = connection.getOutput().getSession();
        frequentObjects = session.listFrequentObjects();
        if (packets.getSizeBytes() > 0) {
            DelayedRequestGuard guard = session.getDelayedRequestGuard();
            guard.recordResponse(connection.getBufferedBytes() > 0);
            isGuardAwaitingInput = guard.isAwaitingInput();
        }
        sendPackets(packets);
    }

    @Override
    public void startTls(ByteBuf pendingInput) {
        SslHandler handler = requireNonNull(resources.options().tlsContext())
                .newHandler(channel.alloc(), resources.handshakeExecutor());
        handler.setHandshakeTimeoutMillis(0); // connect_timeout applies instead.
        directWriter = null;
        DirectSocketWriter.createAfterHandshake(channel, handler, writer -> directWriter = writer);
        channel.pipeline().addFirst(handler).fireChannelRead(pendingInput);
    }

    @Override
    public boolean canStartChannel() {
        return resources.options().routerAccess() != null;
    }

    @Override
    public void startChannel(ByteBuf pendingInput, RouterAccess access) {
        SslHandler handler = access.tlsContext().newHandler(channel.alloc(), resources.handshakeExecutor());
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                acceptRouter(handler.engine().getSession().getPeerPrincipal().getName(), access);
            }
        });
        channel.pipeline().addFirst(handler).fireChannelRead(pendingInput);
    }

    @Override
    public void closeAfter(PacketWriter packets) {
        SqlSockets.closeAfterWrite(channel, writeToChannel(packets));
    }

    @Override
    public void closeForShutdown() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void close() {
        channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        frequentObjects.loadObjects();
        if (isGuardAwaitingInput) {
            isGuardAwaitingInput = false;
            connection.getOutput().getSession().getDelayedRequestGuard().recordInput(SendQueue.isEmpty(channel));
        }
        connection.receiveInput((ByteBuf) message);
    }

    /** Unlike {@link #channelRead}, this also reports the progress of a TLS handshake. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        connection.recordInputActivity();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.onWritabilityChanged();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.onClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("The connection from {} failed: {}", address, cause.toString());
            close();
        } else {
            connection.closeAfterInternalError(cause);
        }
    }

    /** Replaces the connection, whose timeouts have covered the handshake, by the end of a channel. */
    private void acceptRouter(String subject, RouterAccess access) {
        if (!ChannelHandshake.isRouterSubject(subject)) {
            close();
            return;
        }
        connection.onClosed();
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator());
        ChannelEndpoint.Router router = new ChannelEndpoint.Router(subject, address);
        channel.pipeline()
                .replace(
                        this,
                        null,
                        new FrameHandler(
                                channel,
                                sink -> new ChannelEndpoint(sink, router, channel.eventLoop(), loop, access.channels()),
                                failure -> LOG.info(
                                        "Closing the channel of {} at {}: {}", subject, address, failure.toString())));
    }

    private ChannelFuture writeToChannel(PacketWriter packets) {
        ByteBuf bytes = channel.alloc().ioBuffer(packets.getSizeBytes());
        packets.drainTo(bytes);
        queuedWrite = channel.writeAndFlush(bytes);
        return queuedWrite;
    }
}
