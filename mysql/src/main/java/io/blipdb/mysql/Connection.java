package io.blipdb.mysql;

import static java.util.Objects.requireNonNull;

import io.blipdb.mysql.packet.InputBudget;
import io.blipdb.mysql.packet.PacketAssembler;
import io.blipdb.mysql.statement.ResultCursor;
import io.blipdb.mysql.statement.StatementHandles;
import io.blipdb.replication.Prefetcher;
import io.blipdb.router.net.SqlSockets;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RedactedFailure;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.BatchedQuery;
import io.blipdb.sql.session.FrequentObjects;
import io.blipdb.sql.session.IdleSession;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.variable.SystemVariable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The input side and life cycle of one client connection. It passes on one payload at a time: pipelined requests stay
 * in a bounded buffer until the current response is complete and the client has read enough of it.
 */
final class Connection implements LoginQueue.PendingLogin {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_PIPELINED_BYTES = 64 * 1024;
    private static final int MAX_LOGIN_PAYLOAD_BYTES = 64 * 1024;

    /** Later requests of a transaction queue too, or sessions that never commit would starve the others. */
    private static final int MAX_PRIORITY_REQUEST_COUNT = 64;

    private static final long NO_REQUEST = Long.MIN_VALUE;

    private final Transport transport;
    private final LoopConnections loop;
    private final RequestQueue requestQueue;
    private final InputBudget inputBudget;
    private final PacketAssembler assembler;
    private final ConnectionOutput output;
    private final Session session;
    private final Authenticator authenticator;
    private final CommandDispatcher dispatcher;
    private final ConnectionTimeouts timeouts;
    private final Consumer<byte[]> commandHandler;

    private @Nullable LocalFileReceiver fileReceiver;
    private @Nullable BatchedQuery admittedQuery;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;

    /** The requests that wait in the session's router behind the current one, as far as it has shown them. */
    private ByteBuf preview = Unpooled.EMPTY_BUFFER;

    /** Receives the next payload; null while a request is in progress. */
    private @Nullable Consumer<byte[]> payloadHandler;

    /** When the measured request in progress was read. The monitor reads it without synchronization. */
    private long arrivalNanos = NO_REQUEST;

    private long transactionRequestCount;
    private boolean isPreviewNew;
    private boolean isIdle;
    private boolean isProcessingInput;
    private boolean isClosing;
    private boolean isClosed;

    /** A {@code connectionId} of 0 selects a new one. */
    Connection(Transport transport, LoopConnections loop, long connectionId) {
        this.transport = transport;
        this.loop = loop;
        ServerResources resources = loop.getResources();
        requestQueue = loop.getRequestQueue();
        inputBudget = new InputBudget();
        assembler = new PacketAssembler(inputBudget);
        output = new ConnectionOutput(this, transport, resources.engine(), connectionId);
        session = output.getSession();
        authenticator = new Authenticator(this, output, resources);
        dispatcher = new CommandDispatcher(output, authenticator, resources.engine(), new StatementHandles());
        timeouts = new ConnectionTimeouts(this, transport, session);
        commandHandler = this::admitCommand;
    }

    @Override
    public void startHandshake(Runnable onAuthenticated) {
        authenticator.sendGreeting(onAuthenticated);
    }

    ConnectionOutput getOutput() {
        return output;
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    CommandDispatcher getDispatcher() {
        return dispatcher;
    }

    List<Object> listFrequentObjects() {
        return List.of(
                this,
                timeouts,
                assembler,
                inputBudget,
                inputBudget.getAccount(),
                authenticator,
                commandHandler,
                dispatcher,
                dispatcher.getStatements());
    }

    /** Asks for the next payload of the current exchange, and passes it to {@code handler}. */
    void requestPayload(Consumer<byte[]> handler) {
        transport.requestInput(false);
        expectPayload(handler);
    }

    /** Passes the next payload, which the client needs no invitation for, to {@code handler}. */
    void expectPayload(Consumer<byte[]> handler) {
        payloadHandler = handler;
        timeouts.recordActivity();
        if (input.isReadable()) {
            processInput();
        }
    }

    /** Ends the current request. */
    void expectCommand() {
        endMeasurement();
        inputBudget.releaseAll();
        fileReceiver = null;
        isIdle = true;

        closeIfDrained();
        expectPayload(commandHandler);
    }

    /** Receives the file of LOAD DATA LOCAL. */
    CompletableFuture<List<byte[]>> receiveFile() {
        fileReceiver = new LocalFileReceiver(this);
        transport.requestInput(true);
        return fileReceiver.receiveFile();
    }

    /** Makes {@code cursor} end with its statement or this connection. */
    void addCursor(ResultCursor cursor) {
        if (isClosed) {
            cursor.close();
        } else {
            dispatcher.getStatements().addCursor(cursor);
        }
    }

    void closeIfDrained() {
        if (loop.isDraining()
                && ((isIdle && !isReceivingRequest()) || dispatcher.isSendingLog())
                && !session.getState().getTransaction().isOpen()
                && transport.canCloseForShutdown()) {
            isClosing = true;
            transport.closeForShutdown();
        }
    }

    /** Must be called once a second. */
    void checkTimeouts() {
        timeouts.countSecond();
        session.checkWorkerTimeout();
        session.checkSnapshotExpiry();
    }

    /** Returns the sequence id with which the response to the latest payload starts. */
    int getResponseSequenceId() {
        return assembler.getLastSequenceId() + 1;
    }

    long getWaitNanos(long nowNanos) {
        long startNanos = arrivalNanos;
        return startNanos == NO_REQUEST ? 0 : Math.max(0, nowNanos - startNanos);
    }

    /** Ends the measurement of a request that is answered with {@code error}. */
    void recordError(SqlException error) {
        if (arrivalNanos != NO_REQUEST && error.getCode() == ErrorCode.UNKNOWN_COM_ERROR) {
            loop.getRequestMeter().recordRefusal();
        }
        endMeasurement();
    }

    boolean isIdle() {
        return isIdle;
    }

    boolean isWaitingForInput() {
        return payloadHandler != null;
    }

    boolean isAuthenticated() {
        return authenticator.isAuthenticated();
    }

    /** Encrypts the connection from here on. Input that has already arrived is the start of the TLS handshake. */
    void startTls() {
        transport.startTls(takeInput());
    }

    void startChannel(RouterAccess access) {
        transport.startChannel(takeInput(), access);
    }

    /** Runs {@code task}, and closes this connection, instead of a whole channel, if that fails. */
    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            closeAfterInternalError(failure);
        }
    }

    /** Precedes the request that {@code packets} follow. */
    void setPreview(byte[] packets) {
        preview = Unpooled.wrappedBuffer(packets);
        isPreviewNew = true;
    }

    /** Returns what the client has pipelined behind the current request. The caller must not consume it. */
    ByteBuf getQueuedInput() {
        return input.isReadable() ? input : preview;
    }

    int getBufferedBytes() {
        return input.readableBytes();
    }

    /** Sends {@code error} and closes the connection. */
    void closeWithError(SqlException error) {
        recordError(error);
        isClosing = true;
        output.getResponses().writeError(error);
        transport.closeAfter(output.getPackets());
        session.close();
    }

    /** Sends {@code error} instead of a greeting. Until the socket closes, only a router can go on, with its channel. */
    void refuseLogin(SqlException error) {
        if (!transport.canStartChannel()) {
            closeWithError(error);
            return;
        }
        output.getResponses().writeError(error);
        output.sendPackets();
        session.close();
        Runnable closeUnlessChannel = () -> {
            if (!isClosed) {
                transport.close();
            }
        };
        transport.getEventLoop().schedule(closeUnlessChannel, SqlSockets.LINGER_SECONDS, TimeUnit.SECONDS);
        expectPayload(payload -> {
            if (!authenticator.tryStartChannel(payload)) {
                isClosing = true;
            }
        });
    }

    void closeAfterInternalError(Throwable cause) {
        LOG.error("Closing connection {} after an internal error", session.getId(), new RedactedFailure(cause));
        transport.close();
    }

    /** Takes over the caller's reference to {@code bytes}. */
    void receiveInput(ByteBuf bytes) {

        if (isClosing) {
            bytes.release();
            return;
        }
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(bytes.alloc(), input, bytes);
        processInput();
    }

    /** Like a guarded {@link #receiveInput}, but the caller keeps {@code body}. One whole request needs no buffer. */
    void receiveFrame(ByteBuf body) {

        recordInputActivity();
        try {
            if (!isProcessingInput && !input.isReadable() && canReadPayload()) {
                readPayload(body);
            }
            if (body.isReadable()) {
                receiveInput(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body)));
            }
        } catch (RuntimeException | Error failure) {
            closeAfterInternalError(failure);
        }
    }

    /** Like {@link #receiveFrame}, for a request that has passed the {@link RequestQueue}. */
    void receiveAdmittedQuery(QueryBatches.Query query) {
        admittedQuery = query.statement();
        receiveFrame(Unpooled.wrappedBuffer(query.packet()));
    }

    /** Returns null unless a batch can answer the queries that follow the current response. */
    @Nullable
    IdleConnection findIdleConnection() {
        IdleSession idle = isClosing || getQueuedInput().isReadable() ? null : session.findIdleSession();
        return idle == null
                ? null
                : new IdleConnection(
                        idle,
                        output.getResponses().getCapabilities().flags(),
                        dispatcher.getStatements().getLastId(),
                        timeouts);
    }

    void recordInputActivity() {
        if (isWaitingForInput()) {
            timeouts.recordActivity();
        }
    }

    void onWritabilityChanged() {
        timeouts.recordActivity();
        processInput();
    }

    /** Releases everything that the connection holds. Further calls have no effect. */
    void onClosed() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (arrivalNanos != NO_REQUEST) {
            loop.getRequestMeter().recordUnanswered();
            endMeasurement();
        }
        isClosing = true;
        if (fileReceiver != null) {
            fileReceiver.abort();
        }
        releaseInput();
        inputBudget.releaseAll();
        dispatcher.closeStatements();
        session.close();
        loop.removeConnection(this);
    }

    /** Long data belongs to the execution that follows it, and a cursor to the one before. */
    private boolean isReceivingRequest() {
        return assembler.hasPartialPayload() || dispatcher.getStatements().hasUnexportedState();
    }

    private void processInput() {
        // A request that completes at once calls back into this method; the loop below then takes the next one.
        if (isProcessingInput) {
            return;
        }
        isProcessingInput = true;
        try {
            while (input.isReadable() && canReadPayload()) {
                readPayload(input);
            }
        } finally {
            isProcessingInput = false;
        }
        if (!input.isReadable() || isClosing) {
            releaseInput();
        }
        transport.setReading(input.readableBytes() < MAX_PIPELINED_BYTES);
    }

    private boolean canReadPayload() {
        return payloadHandler != null && !isClosing && transport.isWritable();
    }

    private void readPayload(ByteBuf source) {
        try {
            byte[] payload = assembler.readPayload(
                    source,
                    isAuthenticated()
                            ? (int) session.getVariables().getInteger(SystemVariable.MAX_ALLOWED_PACKET)
                            : MAX_LOGIN_PAYLOAD_BYTES);
            if (payload != null) {
                Consumer<byte[]> handler = requireNonNull(payloadHandler);
                payloadHandler = null;
                isIdle = false;
                output.getPackets().setSequenceId(getResponseSequenceId());
                handler.accept(payload);
            }
        } catch (SqlException error) {
            output.getPackets().setSequenceId(getResponseSequenceId());
            closeWithError(error);
        }
    }

    private void endMeasurement() {
        if (arrivalNanos != NO_REQUEST) {
            loop.getRequestMeter().recordRequest(arrivalNanos, System.nanoTime());
            arrivalNanos = NO_REQUEST;
        }
    }

    private void advancePreview() {
        if (!isPreviewNew) {
            QueuedInput.skipPacket(preview);
        }
        isPreviewNew = false;
        preview = preview.isReadable() ? preview : Unpooled.EMPTY_BUFFER;
    }

    private void admitCommand(byte[] payload) {
        if (preview.isReadable()) {
            advancePreview();
        }
        BatchedQuery query = admittedQuery;
        if (query != null) {
            admittedQuery = null;
            arrivalNanos = query.getArrivalNanos();
            transactionRequestCount = 0;
            dispatcher.dispatchQuery(query);
            return;
        }
        if (CommandDispatcher.isSqlCommand(payload)) {
            arrivalNanos = System.nanoTime();
        }
        transactionRequestCount = session.getState().getTransaction().isOpen() ? transactionRequestCount + 1 : 0;
        boolean hasPriority = transactionRequestCount > 0 && transactionRequestCount <= MAX_PRIORITY_REQUEST_COUNT;
        if (hasPriority || requestQueue.tryStartRequest()) {
            dispatcher.dispatchCommand(payload);
        } else {
            FrequentObjects frequentObjects = session.listFrequentObjects();
            requestQueue.addRequest(() -> {
                Prefetcher.loadObjects(payload, dispatcher);
                frequentObjects.loadObjects();
                dispatchQueuedCommand(payload);
            });
        }
    }

    private void dispatchQueuedCommand(byte[] payload) {

        try {
            if (!isClosing) {
                dispatcher.dispatchCommand(payload);
            }
        } catch (RuntimeException | Error failure) {
            closeAfterInternalError(failure);
        }
    }

    private void releaseInput() {
        takeInput().release();
    }

    private ByteBuf takeInput() {
        ByteBuf bytes = input;
        input = Unpooled.EMPTY_BUFFER;
        return bytes;
    }
}
