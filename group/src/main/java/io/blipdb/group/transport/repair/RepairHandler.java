package io.blipdb.group.transport.repair;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sits between a socket and TLS. It only counts bytes until {@link RepairSocket} starts the connection's repair. */
public final class RepairHandler extends ChannelDuplexHandler {
    private static final SecureRandom TOKEN_SOURCE = new SecureRandom();

    private final long token = TOKEN_SOURCE.nextLong();
    private @Nullable ConnectionRepair repair;
    private long writtenBytes;
    private long readBytes;

    /**
     * Returns what the other end puts into its datagrams. Like a TCP sequence number, it keeps out whoever cannot see
     * the traffic; whoever can is able to break the connection, but TLS accepts no forged byte.
     */
    public long getToken() {
        return token;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (repair == null) {
            readBytes += bytes.readableBytes();
            context.fireChannelRead(bytes);
        } else {
            repair.onTcpBytes(bytes);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        if (repair == null) {
            writtenBytes += bytes.readableBytes();
        } else {
            repair.recordWrite(bytes);
        }
        context.write(bytes, promise);
    }

    ConnectionRepair startRepair(ChannelHandlerContext context, Consumer<Datagram> output) {
        repair = new ConnectionRepair(writtenBytes, readBytes, context::fireChannelRead, output);
        return repair;
    }
}
