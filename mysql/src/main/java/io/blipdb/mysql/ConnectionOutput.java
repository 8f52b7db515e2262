package io.blipdb.mysql;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.result.ResponseWriter;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.session.plan.ResultDescription;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The output side of one connection. It buffers a whole response, so that a request costs one write system call. */
final class ConnectionOutput implements Client {
    /** A result above this size streams from a worker thread, at the pace at which the client reads it. */
    private static final int MAX_BUFFERED_BYTES = 128 * 1024;

    private final Connection connection;
    private final SocketChannel channel;
    private final InetSocketAddress address;
    private final PacketWriter packets = new PacketWriter();
    private final Session session;
    private final ResponseWriter responses;
    private @Nullable DirectSocketWriter directWriter;

    /** The latest write through the pipeline, which a direct write must not overtake. */
    private @Nullable ChannelFuture queuedWrite;

    /** Whether rows of the current request were sent, or one of its statements has succeeded. */
    private volatile boolean hasPartialResponse;

    ConnectionOutput(Connection connection, SocketChannel channel, SqlEngine engine) {
        this.connection = connection;
        this.channel = channel;
        address = channel.remoteAddress();
        directWriter = DirectSocketWriter.forChannel(channel);
        session = engine.openSession(this);
        responses = new ResponseWriter(packets, session);
    }

    Session getSession() {
        return session;
    }

    PacketWriter getPackets() {
        return packets;
    }

    ResponseWriter getResponses() {
        return responses;
    }

    @Override
    public ScheduledExecutorService getEventLoop() {
        return channel.eventLoop();
    }

    @Override
    public void runOnEventLoop(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            channel.eventLoop().execute(task);
        }
    }

    @Override
    public InetSocketAddress getAddress() {
        return address;
    }

    @Override
    public void startResultSet(ResultDescription description) {
        responses.startResultSet(description);
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        responses.writeRow(values);
    }

    @Override
    public boolean isOutputFull() {
        return packets.getSizeBytes() >= MAX_BUFFERED_BYTES;
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        hasPartialResponse = true;
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        // A failed write closes the channel, which in turn interrupts the statement.
        writeToChannel().addListener(result -> written.complete(result.isSuccess()));
        responses.markDiscardOffset();
        return written;
    }

    @Override
    public void discardResultSet() {
        responses.discardResultSet();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        responses.writeEndOfResult(hasMoreResults);
        finishStatement(hasMoreResults);
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        responses.writeOk(result, hasMoreResults);
        finishStatement(hasMoreResults);
    }

    @Override
    public void finishWithError(SqlException error) {
        responses.discardResultSet();
        responses.writeError(error);
        finishRequest();
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        if (!responses.getCapabilities().contains(Capabilities.LOCAL_FILES)) {
            return CompletableFuture.failedFuture(new SqlException(ErrorCode.CLIENT_LOCAL_FILES_DISABLED));
        }
        responses.writeLocalFileRequest(fileName);
        sendPackets();
        return new LocalFileReceiver(connection).receiveFile(channel);
    }

    @Override
    public void disconnectWithError(SqlException error) {
        if (!hasPartialResponse) {
            PacketWriter errorPacket = new PacketWriter();
            errorPacket.setSequenceId(connection.getResponseSequenceId());
            ResponseWriter errorWriter = new ResponseWriter(errorPacket, session);
            errorWriter.setCapabilities(responses.getCapabilities());
            errorWriter.writeError(error);
            channel.writeAndFlush(Unpooled.wrappedBuffer(errorPacket.toByteArray()));
        }
        channel.close();
    }

    @Override
    public void disconnect() {
        channel.close();
    }

    void finishWithOk() {
        finishUpdate(UpdateResult.EMPTY, false);
    }

    /** Sends the response, if the command has one, and accepts the next command. */
    void finishRequest() {
        if (hasPartialResponse) {
            hasPartialResponse = false;
        }
        sendPackets();
        packets.releaseBuffer();
        connection.expectCommand();
    }

    private void finishStatement(boolean hasMoreResults) {
        if (hasMoreResults) {
            hasPartialResponse = true;
        } else {
            finishRequest();
        }
    }

    /** Sends output through the pipeline until the handshake of {@code handler} has succeeded. */
    void startTls(SslHandler handler) {
        directWriter = null;
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                // The handler may still hold records that it has created but not yet written.
                channel.eventLoop().execute(() -> directWriter = DirectSocketWriter.forChannel(channel));
            }
        });
    }

    void sendPackets() {
        if (directWriter != null && packets.getSizeBytes() > 0 && (queuedWrite == null || queuedWrite.isSuccess())) {
            queuedWrite = null;
            try {
                directWriter.writeAvailable(packets);
            } catch (IOException failure) {
                channel.pipeline().fireExceptionCaught(failure);
            }
        }
        if (packets.getSizeBytes() > 0) {
            writeToChannel();
        }
    }

    ChannelFuture writeToChannel() {
        ByteBuf bytes = channel.alloc().ioBuffer(packets.getSizeBytes());
        packets.drainTo(bytes);
        queuedWrite = channel.writeAndFlush(bytes);
        return queuedWrite;
    }
}
