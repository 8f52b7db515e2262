package io.blipdb.mysql;

import com.google.common.collect.ImmutableList;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.result.ResponseWriter;
import io.blipdb.mysql.statement.ResultCursor;
import io.blipdb.replication.CommitTag;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Client;
import io.blipdb.sql.session.PendingCommit;
import io.blipdb.sql.session.QueuedRequest;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.program.BufferedResultSet;
import io.blipdb.sql.session.program.CallResult;
import io.blipdb.sql.type.codec.CellSelection;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The output side of one connection. It buffers a whole response, so that a request costs one write system call. */
final class ConnectionOutput implements Client {
    /** A result above this size streams from a worker thread, at the pace at which the client reads it. */
    static final int MAX_BUFFERED_BYTES = 128 * 1024;

    private final Connection connection;
    private final Transport transport;
    private final EventLoop eventLoop;
    private final PacketWriter packets = new PacketWriter();
    private final SqlEngine engine;
    private final Session session;
    private final ResponseWriter responses;

    /** Whether rows of the current request were sent, or one of its statements has succeeded. */
    private volatile boolean hasPartialResponse;

    /** Whether the request has asked for a cursor, and has none yet. */
    private boolean acceptsCursor;

    /** Receives the rows of the current statement. */
    private volatile @Nullable ResultCursor cursor;

    ConnectionOutput(Connection connection, Transport transport, SqlEngine engine, long connectionId) {
        this.connection = connection;
        this.transport = transport;
        this.engine = engine;
        eventLoop = transport.getEventLoop();
        session = connectionId == 0 ? engine.openSession(this) : engine.openSession(this, connectionId);
        responses = new ResponseWriter(packets, session, new Capabilities(0));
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

    /** Applies to the current request. */
    void setCursorAccepted(boolean isAccepted) {
        acceptsCursor = isAccepted;
    }

    CursorFetch createFetch(ResultCursor fetchedCursor) {
        return new CursorFetch(connection, engine, fetchedCursor);
    }

    @Override
    public ScheduledExecutorService getEventLoop() {
        return eventLoop;
    }

    @Override
    public void runOnEventLoop(Runnable task) {
        if (eventLoop.inEventLoop()) {
            connection.runGuarded(task);
        } else {
            eventLoop.execute(guardTask(task));
        }
    }

    @Override
    public Runnable guardTask(Runnable task) {
        return () -> connection.runGuarded(task);
    }

    @Override
    public InetSocketAddress getAddress() {
        return transport.getAddress();
    }

    @Override
    public List<Object> listFrequentObjects() {
        return ImmutableList.builder()
                .addAll(connection.listFrequentObjects())
                .addAll(transport.listFrequentObjects())
                .add(this, packets, responses, responses.getCapabilities())
                .build();
    }

    @Override
    public boolean hasQueuedRequest() {
        return connection.getQueuedInput().isReadable();
    }

    @Override
    public List<QueuedRequest> listQueuedRequests(int maxCount) {
        return connection.getDispatcher().decodeQueued(QueuedInput.listPayloads(connection.getQueuedInput(), maxCount));
    }

    @Override
    public void startResultSet(ResultDescription description) {
        if (acceptsCursor
                && !responses.getCapabilities().contains(Capabilities.ACCEPTS_DECLINED_CURSOR)
                && !session.isInCall()
                && !tryOpenCursor(false)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES, "the statements of this node leave no memory for a cursor");
        }
        responses.startResultSet(description);
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        responses.writeRow(values);
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        responses.writeStoredRow(row, cells);
    }

    @Override
    public boolean isOutputFull() {
        return packets.getSizeBytes() >= MAX_BUFFERED_BYTES;
    }

    @Override
    public CompletableFuture<?> flushOutput() {
        // A session with a cursor cannot move, so a client that can do without gets one only for a result above the
        // buffer.
        if (acceptsCursor && !session.isInCall()) {
            var _ = tryOpenCursor(true);
        }
        ResultCursor filledCursor = cursor;
        if (filledCursor != null) {
            filledCursor.appendChunk(responses.takeRows());
            return CompletableFuture.completedFuture(true);
        }
        hasPartialResponse = true;
        CompletableFuture<?> written = transport.flushPackets(packets);
        responses.markDiscardOffset();
        return written;
    }

    @Override
    public boolean countsFoundRows() {
        return responses.getCapabilities().contains(Capabilities.FOUND_ROWS);
    }

    @Override
    public void discardResultSet() {
        responses.discardResultSet();
    }

    @Override
    public void finishResultSet(boolean hasMoreResults) {
        ResultCursor filledCursor = cursor;
        if (filledCursor == null) {
            responses.writeEndOfResult(hasMoreResults);
        } else {
            cursor = null;
            filledCursor.setLastChunk(responses.takeRows());
            responses.writeCursorOpening();
        }
        finishStatement(hasMoreResults);
    }

    @Override
    public void sendResultSet(BufferedResultSet resultSet) {
        responses.writeResultSet(resultSet);
        finishStatement(true);
    }

    @Override
    public boolean acceptsMultipleResults() {
        return responses.getCapabilities().contains(Capabilities.MULTI_RESULTS | Capabilities.MULTI_STATEMENTS);
    }

    @Override
    public void finishUpdate(UpdateResult result, boolean hasMoreResults) {
        responses.writeOk(result, hasMoreResults);
        finishStatement(hasMoreResults);
    }

    @Override
    public void finishWithError(SqlException error) {
        ResultCursor filledCursor = cursor;
        if (filledCursor != null) {
            cursor = null;
            filledCursor.close();
        }
        connection.recordError(error);
        responses.discardResultSet();
        responses.writeError(error);
        finishRequest(error.getCode() == ErrorCode.UNKNOWN_COM_ERROR);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestLocalFile(String fileName) {
        if (!responses.getCapabilities().contains(Capabilities.LOCAL_FILES)) {
            return CompletableFuture.failedFuture(new SqlException(ErrorCode.CLIENT_LOCAL_FILES_DISABLED));
        }
        responses.writeLocalFileRequest(fileName);
        sendPackets();
        return connection.receiveFile();
    }

    @Override
    public void disconnectWithError(SqlException error) {
        PacketWriter errorPacket = new PacketWriter();
        if (!hasPartialResponse) {
            connection.recordError(error);
            errorPacket.setSequenceId(connection.getResponseSequenceId());
            createWriter(errorPacket).writeError(error);
        }
        transport.abandonWithError(errorPacket);
    }

    @Override
    public void abandon() {
        transport.abandon();
    }

    @Override
    public CompletableFuture<?> pinSession() {
        return transport.pinSession();
    }

    @Override
    public @Nullable CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        return transport.prepareCommit(commit);
    }

    @Override
    public void disconnect() {
        transport.close();
    }

    void finishWithOk() {
        finishUpdate(UpdateResult.EMPTY, false);
    }

    /** Sends the response, if the command has one, and accepts the next command. */
    void finishRequest() {
        finishRequest(false);
    }

    /** Returns a copy of the output so far, with the response that follows if {@code commit} succeeds. */
    PacketWriter previewResponse(PendingCommit commit) {
        PacketWriter preview = new PacketWriter();
        preview.writeBytes(packets.toByteArray());
        preview.setSequenceId(packets.getSequenceId());
        CallResult call = commit.call();
        if (call != null) {
            call.resultSets().forEach(createWriter(preview)::writeResultSet);
        }
        if (call != null && call.error() != null) {
            createWriter(preview).writeError(call.error());
            return preview;
        }
        switch (commit.response()) {
            case UPDATE -> createWriter(preview).writeOk(commit.updateResult(), commit.hasMoreResults());
            case RESULT_SET -> createWriter(preview).writeEndOfResult(commit.hasMoreResults());
            case NONE -> {}
        }
        return preview;
    }

    private boolean tryOpenCursor(boolean isLarge) {
        acceptsCursor = false;
        ResultCursor opened = ResultCursor.tryOpen(engine, isLarge);
        if (opened != null) {
            cursor = opened;
            runOnEventLoop(() -> connection.addCursor(opened));
        }
        return opened != null;
    }

    private ResponseWriter createWriter(PacketWriter target) {
        ResponseWriter writer = new ResponseWriter(target, session, responses.getCapabilities());
        writer.setRowFormat(responses.getRowFormat());
        return writer;
    }

    private void finishRequest(boolean isRefused) {
        if (hasPartialResponse) {
            hasPartialResponse = false;
        }
        acceptsCursor = false;
        transport.finishRequest(packets, isRefused);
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

    void sendPackets() {
        transport.sendPackets(packets);
    }
}
