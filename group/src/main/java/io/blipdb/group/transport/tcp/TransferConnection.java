package io.blipdb.group.transport.tcp;

import io.blipdb.group.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLPeerUnverifiedException;

/** One connection of {@link TransferLinks}: length-prefixed payloads of the member that the certificate names. */
final class TransferConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** A copy has traffic in both directions, so silence means that it has ended or that the link is cut. */
    private static final int SILENCE_TIMEOUT_SECONDS = 2;

    /** Repeated requests on a stalled link would otherwise queue without a bound. */
    private static final int QUEUE_LIMIT_BYTES = 4 * Transport.MAX_FRAME_BYTES;

    private final TransferLinks links;
    private final Channel channel;
    private final AtomicInteger sendSurplus = new AtomicInteger();
    private OptionalInt senderId = OptionalInt.empty();

    TransferConnection(TransferLinks links, Channel channel) {
        this.links = links;
        this.channel = channel;
    }

    /**
     * Returns the payloads sent minus those received. Choosing the lowest puts a request on the connection with the
     * fewest outstanding ones and a reply on that of its request, so each connection carries as much as it can.
     */
    int getSendSurplus() {
        return sendSurplus.get();
    }

    void sendPayload(byte[] payload) {
        sendSurplus.incrementAndGet();
        if (channel.bytesBeforeWritable() <= QUEUE_LIMIT_BYTES) {
            ByteBuf packet = channel.alloc().directBuffer(Integer.BYTES + payload.length);
            channel.writeAndFlush(packet.writeInt(payload.length).writeBytes(payload));
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var decoder = new LengthFieldBasedFrameDecoder(Transport.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
        context.pipeline()
                .addFirst(new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS))
                .addBefore(context.name(), null, decoder);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            senderId = links.registerConnection(this, Channels.getPeerSubject(channel));
            if (senderId.isEmpty()) {
                Channels.abortChannel(context.channel());
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
        sendSurplus.decrementAndGet();
        senderId.ifPresent(id -> links.deliverPayload(id, ByteBufUtil.getBytes(packet)));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        senderId.ifPresent(id -> links.removeConnection(id, this));
    }

    /** Not logged: chunks fall back to the protocol's connections, which report a wrong certificate themselves. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Channels.abortChannel(context.channel());
    }
}
