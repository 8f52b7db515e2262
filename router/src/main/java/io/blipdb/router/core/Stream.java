package io.blipdb.router.core;

import io.blipdb.router.protocol.FrameType;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** One stay of a session on a channel. Its id is never used again on that channel. */
record Stream(NodeChannel channel, int id, RoutedSession session) {
    void sendFrame(FrameType type, Consumer<ByteBuf> bodyWriter) {
        channel.getSink().sendFrame(type, id, bodyWriter);
    }

    void sendFrame(FrameType type) {
        channel.getSink().sendFrame(type, id);
    }
}
