package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a channel on a socket. The frames that an event loop queues while it handles its ready sockets and tasks
 * leave in one write, so batches grow with the load and no queued frame waits for a timer.
 */
public final class FrameHandler extends ByteToMessageDecoder implements FrameSink {
    private static final int INITIAL_BATCH_BYTES = 16 * 1024;
    private static final int MAX_ANNOUNCED_COUNT = 16;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final Channel channel;
    private final Consumer<Throwable> failureHandler;
    private final FrameListener listener;
    private final Runnable flushTask = this::flushBatch;
    private final int[] announcedStreamIds = new int[MAX_ANNOUNCED_COUNT];
    private @Nullable ByteBuf batch;

    /** {@code failureHandler} is told why the channel is about to be closed. */
    public FrameHandler(
            Channel channel, Function<FrameSink, FrameListener> listenerFactory, Consumer<Throwable> failureHandler) {
        this.channel = channel;
        this.failureHandler = failureHandler;
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        listener = listenerFactory.apply(this);
    }

    @Override
    public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
        if (!channel.isOpen()) {
            return;
        }
        if (batch == null) {
            batch = channel.alloc().ioBuffer(INITIAL_BATCH_BYTES);
            channel.eventLoop().execute(flushTask);
        }
        FrameCodec.writeFrame(batch, type, streamId, bodyWriter);
        if (batch.readableBytes() >= MAX_CHUNK_BYTES) {
            // Only written bytes count against the water mark. The pending task flushes them.
            channel.write(batch, channel.voidPromise());
            batch = channel.alloc().ioBuffer(INITIAL_BATCH_BYTES);
        }
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void close() {
        flushBatch();
        channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        listener.onAccepted();
        context.fireChannelActive();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            // A flush may report this, in the middle of the listener's own work.
            channel.eventLoop().execute(listener::onWritable);
        }
    }

    /** Unlike channelInactive, this also follows a connection attempt that has failed. */
    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        listener.onClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (channel.isOpen()) {
            failureHandler.accept(cause);
            channel.close();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        boolean hasFrame = true;
        for (int announcedCount = 0; hasFrame && channel.isOpen(); announcedCount--) {
            if (announcedCount == 0) {
                announcedCount = FrameCodec.peekStreamIds(input, announcedStreamIds);
                listener.onFramesAnnounced(announcedStreamIds, announcedCount);
            }
            hasFrame = FrameCodec.readFrame(input, listener);
        }
    }

    private void flushBatch() {
        ByteBuf bytes = batch;
        if (bytes != null) {
            batch = null;
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
    }
}
