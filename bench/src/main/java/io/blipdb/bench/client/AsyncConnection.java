package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection that runs one text statement at a time on its event loop. A thread per JDBC connection
 * would make the load generator, not the cluster, the limit at 400,000 statements a second.
 */
public final class AsyncConnection extends PacketHandler {
    private static final int COM_QUERY = 3;
    private static final int NULL_VALUE = 0xFB;

    private enum Phase {
        FIRST_PACKET,
        COLUMNS,
        ROWS
    }

    private final Channel channel;
    private final QueryResult result = new QueryResult();
    private Phase phase = Phase.FIRST_PACKET;
    private @Nullable Consumer<QueryResult> callback;

    AsyncConnection(Channel channel) {
        this.channel = channel;
    }

    /** Sends {@code sql}. {@code onResult} runs exactly once, also when the connection is lost. */
    public void execute(String sql, Consumer<QueryResult> onResult) {
        callback = onResult;
        result.reset();
        if (!channel.isActive()) {
            failPendingStatement("connection closed");
            return;
        }
        byte[] text = sql.getBytes(UTF_8);
        ByteBuf packet = channel.alloc().ioBuffer(HEADER_BYTES + 1 + text.length);
        channel.writeAndFlush(
                packet.writeIntLE(1 + text.length).writeByte(COM_QUERY).writeBytes(text), channel.voidPromise());
    }

    public boolean isOpen() {
        return channel.isActive();
    }

    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(_ -> listener.run());
    }

    public void close() {
        channel.close();
    }

    /**
     * Closes with a reset, which leaves no socket in TIME_WAIT. Reconnecting to a refusing node would otherwise use up
     * the ephemeral ports, and each connect would block the event loop while the kernel searches for a free one.
     */
    public void abort() {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.close();
        }
    }

    @Override
    void handlePacket(ChannelHandlerContext context, int sequence, ByteBuf payload) {
        int type = payload.getUnsignedByte(payload.readerIndex());
        if (type == ERROR_PACKET) {
            readError(payload, result);
            completeStatement();
            return;
        }
        switch (phase) {
            case FIRST_PACKET -> {
                if (type == OK_PACKET) {
                    result.setAffectedRows(readLength(payload.skipBytes(1)));
                    completeStatement();
                } else {
                    phase = Phase.COLUMNS;
                }
            }
            case COLUMNS -> phase = type == EOF_PACKET ? Phase.ROWS : Phase.COLUMNS;
            case ROWS -> {
                if (type == EOF_PACKET) {
                    completeStatement();
                } else {
                    result.addRow(readDecimalInteger(payload));
                }
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        failPendingStatement("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
        failPendingStatement(cause.toString());
    }

    private void failPendingStatement(String message) {
        result.setError(QueryResult.CONNECTION_LOST, message);
        completeStatement();
    }

    private void completeStatement() {
        Consumer<QueryResult> pending = callback;
        callback = null;
        phase = Phase.FIRST_PACKET;
        if (pending != null) {
            pending.accept(result);
        }
    }

    private static long readDecimalInteger(ByteBuf payload) {
        long value = 0;
        for (int remaining = readLength(payload); remaining > 0; remaining--) {
            value = 10 * value + payload.readByte() - '0';
        }
        return value;
    }

    private static int readLength(ByteBuf payload) {
        int first = payload.readUnsignedByte();
        return switch (first) {
            case NULL_VALUE -> 0;
            case 0xFC -> payload.readUnsignedShortLE();
            case 0xFD -> payload.readUnsignedMediumLE();
            default -> first;
        };
    }
}
