package io.blipdb.router.model;

import io.blipdb.router.protocol.FrameCodec;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One direction of a channel. The frames of a short interval arrive together. */
final class ModelLink implements FrameSink {
    private static final long BATCH_NANOS = 200_000;
    private static final long DELAY_NANOS = 500_000;

    private final VirtualClock clock;
    private final FrameListener receiver;
    private @Nullable ByteBuf batch;

    ModelLink(VirtualClock clock, FrameListener receiver) {
        this.clock = clock;
        this.receiver = receiver;
    }

    @Override
    public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
        if (batch == null) {
            ByteBuf frames = Unpooled.buffer();
            batch = frames;
            clock.scheduleAction(BATCH_NANOS, () -> batch = null);
            clock.scheduleAction(BATCH_NANOS + DELAY_NANOS, () -> {
                while (frames.isReadable()) {
                    FrameCodec.readFrame(frames, receiver);
                }
            });
        }
        FrameCodec.writeFrame(batch, type, streamId, bodyWriter);
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close() {
        clock.scheduleAction(BATCH_NANOS + DELAY_NANOS, receiver::onClosed);
    }
}
