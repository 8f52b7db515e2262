package io.blipdb.mysql;

import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The output of one stream, in order. All but the last chunk of a response needs credit from the router, so a large
 * result or a slow reader delays no other stream.
 */
final class StreamOutput {
    /** {@code finisher} receives the last {@code maxRemainderBytes} or fewer, once the rest is sent. */
    private record Item(ByteBuf bytes, int maxRemainderBytes, Consumer<ByteBuf> finisher) {}

    private final FrameSink sink;
    private final int streamId;
    private final Queue<Item> items = new ArrayDeque<>(1);
    private long creditBytes = FrameSink.WINDOW_BYTES;
    private boolean isClosed;

    StreamOutput(FrameSink sink, int streamId) {
        this.sink = sink;
        this.streamId = streamId;
    }

    /** Returns the queue only for {@link Transport#listFrequentObjects}. */
    Object getItems() {
        return items;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    /** Sends a frame without regard to queued output. */
    void sendFrame(FrameType type, Consumer<ByteBuf> bodyWriter) {
        if (!isClosed) {
            sink.sendFrame(type, streamId, bodyWriter);
        }
    }

    /** Sends all of {@code bytes} as OUTPUT frames. {@code onSent} also runs if the stream closes. */
    void addBytes(ByteBuf bytes, Runnable onSent) {
        items.add(new Item(bytes, 0, _ -> onSent.run()));
        sendItems();
    }

    /** Sends {@code bytes} as OUTPUT frames until the rest fits into the frame that {@code finisher} sends. */
    void addLastBytes(ByteBuf bytes, Consumer<ByteBuf> finisher) {
        items.add(new Item(bytes, FrameSink.MAX_CHUNK_BYTES, finisher));
        sendItems();
    }

    void addCredit(int sizeBytes) {
        creditBytes += sizeBytes;
    }

    /** Discards the queued and all further output. */
    void close() {
        isClosed = true;
        sendItems();
    }

    void sendItems() {
        Item item;
        while ((item = items.peek()) != null) {
            ByteBuf bytes = item.bytes();
            if (isClosed || bytes.readableBytes() <= item.maxRemainderBytes()) {
                items.remove().finisher().accept(bytes);
            } else if (creditBytes > 0 && sink.isWritable()) {
                int chunkBytes = Math.min(bytes.readableBytes(), FrameSink.MAX_CHUNK_BYTES);
                creditBytes -= chunkBytes;
                sendFrame(FrameType.OUTPUT, body -> body.writeBytes(bytes, chunkBytes));
            } else {
                return;
            }
        }
    }
}
