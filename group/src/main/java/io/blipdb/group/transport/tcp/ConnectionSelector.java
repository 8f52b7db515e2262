package io.blipdb.group.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.timeout.ReadTimeoutHandler;

/** Tells by its first byte whether an accepted connection belongs to the protocol, to {@link TransferLinks} or to a learner. */
final class ConnectionSelector extends ReadTimeoutHandler {
    /** Precedes the TLS handshake of a transfer connection. No TLS record starts with it. */
    static final byte TRANSFER_MARKER = 'T';

    static final byte LEARNER_MARKER = 'L';

    private static final int FIRST_BYTE_TIMEOUT_SECONDS = 10;

    private final ChannelHandler protocolInitializer;
    private final TransferLinks transferLinks;
    private final TcpLearnerLinks learnerLinks;

    private ConnectionSelector(
            ChannelHandler protocolInitializer, TransferLinks transferLinks, TcpLearnerLinks learnerLinks) {
        super(FIRST_BYTE_TIMEOUT_SECONDS);
        this.protocolInitializer = protocolInitializer;
        this.transferLinks = transferLinks;
        this.learnerLinks = learnerLinks;
    }

    static ChannelInitializer<Channel> createInitializer(
            ChannelHandler protocolInitializer, TransferLinks transferLinks, TcpLearnerLinks learnerLinks) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new ConnectionSelector(protocolInitializer, transferLinks, learnerLinks));
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (input.getByte(input.readerIndex()) == TRANSFER_MARKER) {
            context.pipeline().remove(this);
            transferLinks.adoptChannel(context.channel(), input.skipBytes(1));
        } else if (input.getByte(input.readerIndex()) == LEARNER_MARKER) {
            context.pipeline().remove(this);
            learnerLinks.acceptChannel(context.channel());
            context.pipeline().fireChannelRead(input.skipBytes(1));
        } else {
            context.pipeline().remove(this).addLast(protocolInitializer).fireChannelRead(input);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
