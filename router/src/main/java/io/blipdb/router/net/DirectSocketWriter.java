package io.blipdb.router.net;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes short responses to a native socket without a pooled buffer, the pipeline or the channel's output queue.
 *
 * @param tls the channel's handler, whose handshake is complete, or null if the channel is not encrypted
 */
public record DirectSocketWriter(
        Channel channel, Socket socket, @Nullable SslHandler tls) {
    /** The content of the largest TLS record. */
    private static final int BUFFER_BYTES = 16 * 1024;

    private static final FastThreadLocal<ByteBuffer> BUFFERS = createBuffers(BUFFER_BYTES);
    private static final FastThreadLocal<ByteBuffer> RECORD_BUFFERS = createBuffers(2 * BUFFER_BYTES);

    /** Returns null if {@code channel} does not expose its socket. */
    public static @Nullable DirectSocketWriter forChannel(Channel channel) {
        return channel instanceof UnixChannel nativeChannel && nativeChannel.fd() instanceof Socket socket
                ? new DirectSocketWriter(channel, socket, channel.pipeline().get(SslHandler.class))
                : null;
    }

    /** Passes a writer for the encrypted {@code channel} to {@code receiver}, once {@code handler} has finished its handshake. */
    public static void createAfterHandshake(
            Channel channel, SslHandler handler, Consumer<@Nullable DirectSocketWriter> receiver) {
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                // The handler may still hold records that it has created but not yet written.
                channel.eventLoop().execute(() -> receiver.accept(forChannel(channel)));
            }
        });
    }

    /**
     * Sends what it can at once of the {@code sizeBytes} that {@code source} copies into a buffer, and returns that number of
     * bytes. The channel must have no queued response, and the caller must be its event loop, which is the only thread
     * that closes the descriptor. A failure goes to the channel's pipeline.
     */
    public int writeAvailable(int sizeBytes, Consumer<ByteBuffer> source) {
        if (sizeBytes == 0 || sizeBytes > BUFFER_BYTES || !socket.isOpen()) {
            return 0;
        }
        ByteBuffer buffer = BUFFERS.get().clear().limit(sizeBytes);
        source.accept(buffer);
        try {
            return tls == null ? socket.send(buffer, 0, sizeBytes) : writeRecord(buffer.rewind(), tls);
        } catch (IOException failure) {
            channel.pipeline().fireExceptionCaught(failure);
            return 0;
        }
    }

    /** Returns the number of bytes of {@code plaintext} that are sent or queued. */
    private int writeRecord(ByteBuffer plaintext, SslHandler handler) throws IOException {
        // The handler also writes records of its own, such as session tickets, which must not be overtaken.
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        if (queue == null || queue.totalPendingWriteBytes() > 0) {
            return 0;
        }
        ByteBuffer record = RECORD_BUFFERS.get().clear();
        int consumedBytes = handler.engine().wrap(plaintext, record).bytesConsumed();
        record.flip().position(socket.send(record, 0, record.limit()));
        if (record.hasRemaining()) {
            channel.pipeline().context(handler).writeAndFlush(Unpooled.copiedBuffer(record));
        }
        return consumedBytes;
    }

    private static FastThreadLocal<ByteBuffer> createBuffers(int capacityBytes) {
        return new FastThreadLocal<>() {
            @Override
            protected ByteBuffer initialValue() {
                return ByteBuffer.allocateDirect(capacityBytes);
            }
        };
    }
}
