package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;

/** The receiving side of a channel. */
public interface FrameListener {
    /**
     * Handles a frame. {@code body} is valid only during the call. A malformed frame throws {@link
     * IllegalArgumentException} or {@link IndexOutOfBoundsException}, which closes the channel.
     */
    void onFrame(FrameType type, int streamId, ByteBuf body);

    /** Names the streams of the next {@code count} frames, so that the CPU cache misses on their objects can overlap. */
    default void onFramesAnnounced(int[] streamIds, int count) {}

    /** Tells the dialing side that the TLS handshake has ended. {@link FrameType#READY} also needs a commit. */
    default void onConnected() {}

    void onWritable();

    void onClosed();

    /** The TCP connection is established, which needs only the kernel of the other end. */
    default void onAccepted() {}
}
