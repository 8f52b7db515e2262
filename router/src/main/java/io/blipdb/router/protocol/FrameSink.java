package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The sending side of a channel. Frames arrive in order, or the channel closes. */
public interface FrameSink {
    /** The most bytes of the client or of a response in one frame, so that no stream delays the others for long. */
    int MAX_CHUNK_BYTES = 64 * 1024;

    /** The credit with which a stream starts, for the output of all but the last chunk of a response. */
    int WINDOW_BYTES = 4 * MAX_CHUNK_BYTES;

    /** Queues a frame, whose body {@code bodyWriter} appends at once. It does nothing on a closed channel. */
    void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter);

    default void sendFrame(FrameType type, int streamId) {
        sendFrame(type, streamId, _ -> {});
    }

    /** Returns false while much is queued. {@link FrameListener#onWritable} reports the end of that. */
    boolean isWritable();

    /** Closes the channel. {@link FrameListener#onClosed} follows later. */
    void close();
}
