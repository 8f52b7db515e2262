package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;

/** The receiving side of a channel. */
public interface FrameListener {
    /**
     * Handles a frame. {@code body} is valid only during the call. A malformed frame throws {@link
     * IllegalArgumentException} or {@link IndexOutOfBoundsException}, which closes the channel.
     */
    void onFrame(FrameType type, int streamId, ByteBuf body);

    /** Tells the dialing side that the TLS handshake has ended. {@link FrameType#READY} also needs a commit. */
    default void onConnected() {}

    void onWritable();

    void onClosed();
}
