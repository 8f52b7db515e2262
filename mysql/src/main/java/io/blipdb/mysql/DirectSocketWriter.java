package io.blipdb.mysql;

import io.blipdb.mysql.packet.PacketWriter;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes short responses to a native socket without a pooled buffer, the pipeline or the channel's output queue. */
record DirectSocketWriter(Socket socket) {
    private static final int BUFFER_BYTES = 16 * 1024;
    private static final FastThreadLocal<ByteBuffer> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(BUFFER_BYTES);
        }
    };

    /** Returns null if {@code channel} does not expose its socket. */
    static @Nullable DirectSocketWriter forChannel(Channel channel) {
        return channel instanceof UnixChannel nativeChannel && nativeChannel.fd() instanceof Socket socket
                ? new DirectSocketWriter(socket)
                : null;
    }

    /**
     * Removes from {@code packets} what the socket accepts at once. The channel must have no queued output, and the
     * caller must be its event loop, which is the only thread that closes the descriptor.
     */
    void writeAvailable(PacketWriter packets) throws IOException {
        if (packets.getSizeBytes() <= BUFFER_BYTES && socket.isOpen()) {
            ByteBuffer buffer = BUFFERS.get();
            packets.copyTo(buffer);
            packets.discardPrefix(socket.send(buffer, 0, packets.getSizeBytes()));
        }
    }
}
