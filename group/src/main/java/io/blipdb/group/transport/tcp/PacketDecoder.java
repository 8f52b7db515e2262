package io.blipdb.group.transport.tcp;

import com.google.common.base.Throwables;
import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.Transport;
import io.blipdb.group.transport.repair.RepairHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The receiving side of a connection: one handshake, then length-prefixed packets for the link that it names. */
final class PacketDecoder extends ByteToMessageDecoder {
    private static final int MAX_PACKET_BYTES = Transport.MAX_FRAME_BYTES + Transport.MAX_MEMBER_COUNT + 1;

    private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;

    private record Session(PeerLink link, Connection connection) {}

    private final Function<Handshake, PeerLink> linkFinder;
    private final ThrottledWarnings warnings;
    private @Nullable Session session;
    private boolean hasFailed;

    PacketDecoder(Function<Handshake, PeerLink> linkFinder, ThrottledWarnings warnings) {
        this.linkFinder = linkFinder;
        this.warnings = warnings;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new RepairHandler());
        Future<?> timeout = context.executor()
                .schedule(
                        () -> {
                            if (session == null) {
                                Channels.abortChannel(context.channel());
                            }
                        },
                        HANDSHAKE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
        } else if (session != null) {
            session.link().recordReceipt(session.connection());
        }
        while (input.readableBytes() >= Integer.BYTES) {
            int prefix = input.getInt(input.readerIndex());
            int length = session == null ? prefix : prefix & ~PacketCompression.LENGTH_FLAG;
            if (length < 0 || length > (session == null ? Handshake.MAX_BYTES : MAX_PACKET_BYTES)) {
                throw new MalformedPacketException("invalid packet length " + length);
            }
            if (input.readableBytes() < Integer.BYTES + length) {
                return;
            }
            ByteBuffer packet = input.nioBuffer(input.readerIndex() + Integer.BYTES, length);
            input.skipBytes(Integer.BYTES + length);
            handlePacket(context.channel(), packet, length != prefix);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and timeouts are routine. TLS and protocol errors arrive as DecoderException.
        if (!hasFailed && !(cause instanceof IOException)) {
            logFailure(warnings, context.channel(), cause);
        }
        hasFailed = true;
        context.close();
    }

    static void logFailure(ThrottledWarnings warnings, Channel channel, Throwable cause) {
        String host = channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString()
                : "an unknown host";
        warnings.logWarning("Closed a peer connection with " + host + ": " + describeFailure(cause));
    }

    private static String describeFailure(Throwable failure) {
        String detail = String.valueOf(Throwables.getRootCause(failure).getMessage());
        return failure.getCause() instanceof SSLException
                ? "TLS failed; check that ca.pem, node.pem and node.key on both nodes belong to one cluster (" + detail
                        + ")"
                : detail;
    }

    private void handlePacket(Channel channel, ByteBuffer packet, boolean isCompressed) throws IOException {
        if (session != null) {
            session.link().deliverPacket(packet, isCompressed);
        } else {
            Handshake handshake = Handshake.decode(packet);
            PeerLink link = linkFinder.apply(handshake);
            session = new Session(link, link.acceptHandshake(channel, handshake));
        }
    }
}
