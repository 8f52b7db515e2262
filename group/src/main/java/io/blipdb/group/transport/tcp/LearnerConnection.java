package io.blipdb.group.transport.tcp;

import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Either end of a connection that a learner has dialed: length-prefixed frames, written once for each flush. */
final class LearnerConnection extends ByteToMessageDecoder implements StripedConnection.Stripe {
    /** A learner reports several times a second, and each report is answered. */
    private static final int SILENCE_TIMEOUT_SECONDS = 15;

    private static final int QUEUE_LIMIT_BYTES = 2 * Transport.MAX_FRAME_BYTES;
    private static final int MIN_BUFFER_BYTES = 16 << 10;

    /** Checks the other end's certificate. */
    interface Authenticator {
        /** Returns the receiver of the frames of {@code connection}, or throws with the reason for refusing it. */
        Consumer<ByteBuffer> authenticate(LearnerConnection connection, String subject) throws ProtocolException;
    }

    private final Channel channel;
    private final Authenticator authenticator;
    private final ThrottledWarnings warnings;
    private @Nullable Consumer<ByteBuffer> receiver;
    private @Nullable ByteBuf buffer;
    private boolean hasReceived;

    LearnerConnection(Channel channel, Authenticator authenticator, ThrottledWarnings warnings) {
        this.channel = channel;
        this.authenticator = authenticator;
        this.warnings = warnings;
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public boolean isWritable() {
        return channel.isActive()
                && channel.isWritable()
                && (buffer == null || buffer.readableBytes() < Connection.WRITABLE_LIMIT_BYTES);
    }

    @Override
    public boolean pollReceipt() {
        boolean result = hasReceived;
        hasReceived = false;
        return result;
    }

    void setReceiver(Consumer<ByteBuffer> nextReceiver) {
        receiver = nextReceiver;
    }

    @Override
    public boolean sendFrame(byte[] frame) {
        if (!channel.isActive() || channel.bytesBeforeWritable() > QUEUE_LIMIT_BYTES) {
            return false;
        }
        if (buffer == null) {
            buffer = channel.alloc().directBuffer(Math.max(MIN_BUFFER_BYTES, Integer.BYTES + frame.length));
        }
        buffer.writeInt(frame.length).writeBytes(frame);
        return true;
    }

    /** Writes the queued frames to the socket, and returns whether that made a full connection writable. */
    boolean flushFrames() {
        ByteBuf filled = buffer;
        if (filled == null) {
            return false;
        }
        boolean wasWritable = isWritable();
        buffer = null;
        channel.writeAndFlush(filled, channel.voidPromise());
        return !wasWritable && isWritable();
    }

    @Override
    public void close() {
        Channels.abortChannel(channel);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setAllocator(ResidentBufferPool.getAllocator());
        context.pipeline().addFirst(new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS));
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        ReferenceCountUtil.release(buffer);
        buffer = null;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            receiver = authenticator.authenticate(this, Channels.getPeerSubject(channel));
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        hasReceived = true;
        while (input.readableBytes() >= Integer.BYTES && receiver != null) {
            int length = input.getInt(input.readerIndex());
            if (length < 0 || length > Transport.MAX_FRAME_BYTES) {
                throw new MalformedPacketException("invalid frame length " + length);
            }
            if (input.readableBytes() < Integer.BYTES + length) {
                return;
            }
            ByteBuffer frame = input.nioBuffer(input.readerIndex() + Integer.BYTES, length);
            input.skipBytes(Integer.BYTES + length);
            receiver.accept(frame);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and timeouts are routine. TLS errors arrive as DecoderException.
        if (channel.isOpen() && (cause instanceof DecoderException || cause instanceof ProtocolException)) {
            PacketDecoder.logFailure(warnings, channel, cause);
        }
        receiver = null;
        close();
    }
}
