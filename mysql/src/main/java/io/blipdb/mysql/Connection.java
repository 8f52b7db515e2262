package io.blipdb.mysql;

import io.blipdb.mysql.packet.InputBudget;
import io.blipdb.mysql.packet.PacketAssembler;
import io.blipdb.mysql.statement.StatementHandles;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.variable.SystemVariable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The input side and life cycle of one client connection. It passes on one payload at a time: pipelined requests stay
 * in a bounded buffer until the current response is complete and the client has read enough of it.
 */
final class Connection extends ChannelInboundHandlerAdapter implements LoginQueue.PendingLogin {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_PIPELINED_BYTES = 64 * 1024;
    private static final int MAX_LOGIN_PAYLOAD_BYTES = 64 * 1024;
    private static final int LINGER_SECONDS = 2;

    /** Later requests of a transaction queue too, or sessions that never commit would starve the others. */
    private static final int MAX_PRIORITY_REQUEST_COUNT = 64;

    private final SocketChannel channel;
    private final RequestQueue requestQueue;
    private final InputBudget inputBudget;
    private final PacketAssembler assembler;
    private final ConnectionOutput output;
    private final Session session;
    private final Authenticator authenticator;
    private final CommandDispatcher dispatcher;
    private final ConnectionTimeouts timeouts;
    private final Consumer<byte[]> commandHandler;

    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    /** Receives the next payload; null while a request is in progress. */
    private @Nullable Consumer<byte[]> payloadHandler;

    private long transactionRequestCount;
    private boolean isIdle;
    private boolean isProcessingInput;
    private boolean isDraining;
    private boolean isClosing;

    Connection(SocketChannel channel, ServerResources resources, RequestQueue requestQueue) {
        this.requestQueue = requestQueue;
        this.channel = channel;
        inputBudget = new InputBudget(resources.availableInputBytes());
        assembler = new PacketAssembler(inputBudget);
        output = new ConnectionOutput(this, channel, resources.engine());
        session = output.getSession();
        authenticator = new Authenticator(this, output, resources);
        dispatcher = new CommandDispatcher(
                output, authenticator, resources.engine(), new StatementHandles(resources.availableInputBytes()));
        timeouts = new ConnectionTimeouts(this, channel, session);
        commandHandler = this::admitCommand;
    }

    @Override
    public void startHandshake(Runnable onAuthenticated) {
        authenticator.sendGreeting(onAuthenticated);
    }

    /** Passes the next payload of the current exchange to {@code handler}. */
    void expectPayload(Consumer<byte[]> handler) {
        payloadHandler = handler;
        timeouts.recordActivity();
        processInput();
    }

    /** Ends the current request. */
    void expectCommand() {
        inputBudget.releaseAll();
        isIdle = true;
        closeIfDrained();
        expectPayload(commandHandler);
    }

    void startDraining() {
        isDraining = true;
        closeIfDrained();
    }

    /** Must be called once a second. */
    void checkTimeouts() {
        timeouts.countSecond();
        session.checkWorkerTimeout();
    }

    /** Returns the sequence id with which the response to the latest payload starts. */
    int getResponseSequenceId() {
        return assembler.getLastSequenceId() + 1;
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
    void startTls(SslContext context, Executor handshakeExecutor) {
        ByteBuf encryptedInput = input;
        input = Unpooled.EMPTY_BUFFER;
        SslHandler handler = context.newHandler(channel.alloc(), handshakeExecutor);
        handler.setHandshakeTimeoutMillis(0); // connect_timeout applies instead.
        output.startTls(handler);
        channel.pipeline().addFirst(handler).fireChannelRead(encryptedInput);
    }

    /**
     * Sends {@code error} and closes the connection. Input is discarded for a while first: closing a socket with unread
     * input resets it, and the client would never see the error.
     */
    void closeWithError(SqlException error) {
        isClosing = true;
        channel.config().setAutoRead(true);
        output.getResponses().writeError(error);
        output.writeToChannel().addListener(_ -> channel.shutdownOutput());
        channel.eventLoop().schedule(output::disconnect, LINGER_SECONDS, TimeUnit.SECONDS);
        session.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (isClosing) {
            bytes.release();
            return;
        }
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, bytes);
        processInput();
    }

    /** Unlike {@link #channelRead}, this also reports the progress of a TLS handshake. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isWaitingForInput()) {
            timeouts.recordActivity();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        timeouts.recordActivity();
        processInput();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isClosing = true;
        releaseInput();
        inputBudget.releaseAll();

        dispatcher.closeStatements();
        session.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("Connection {} failed: {}", session.getId(), cause.toString());
        } else {
            LOG.error("Closing connection {} after an internal error", session.getId(), cause);
        }
        channel.close();
    }

    private void processInput() {
        // A request that completes at once calls back into this method; the loop below then takes the next one.
        if (isProcessingInput) {
            return;
        }
        isProcessingInput = true;
        try {
            while (payloadHandler != null && input.isReadable() && !isClosing && channel.isWritable()) {
                readPayload(payloadHandler);
            }
        } catch (SqlException error) {
            output.getPackets().setSequenceId(getResponseSequenceId());
            closeWithError(error);
        } finally {
            isProcessingInput = false;
        }
        if (!input.isReadable() || isClosing) {
            releaseInput();
        }
        boolean hasBufferSpace = input.readableBytes() < MAX_PIPELINED_BYTES;
        if (channel.config().isAutoRead() != hasBufferSpace) {
            channel.config().setAutoRead(hasBufferSpace);
        }
    }

    private void readPayload(Consumer<byte[]> handler) {
        byte[] payload = assembler.readPayload(
                input,
                isAuthenticated()
                        ? (int) session.getVariables().getInteger(SystemVariable.MAX_ALLOWED_PACKET)
                        : MAX_LOGIN_PAYLOAD_BYTES);
        if (payload != null) {
            payloadHandler = null;
            isIdle = false;
            output.getPackets().setSequenceId(getResponseSequenceId());
            handler.accept(payload);
        }
    }

    private void admitCommand(byte[] payload) {
        transactionRequestCount = session.getState().getTransaction().isOpen() ? transactionRequestCount + 1 : 0;
        boolean hasPriority = transactionRequestCount > 0 && transactionRequestCount <= MAX_PRIORITY_REQUEST_COUNT;
        if (hasPriority || requestQueue.tryStartRequest()) {
            dispatcher.dispatchCommand(payload);
        } else {
            requestQueue.addRequest(() -> dispatchQueuedCommand(payload));
        }
    }

    private void dispatchQueuedCommand(byte[] payload) {
        try {
            if (!isClosing) {
                dispatcher.dispatchCommand(payload);
            }
        } catch (RuntimeException | Error failure) {
            channel.pipeline().fireExceptionCaught(failure);
        }
    }

    private void releaseInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
    }

    private void closeIfDrained() {
        if (isDraining && isIdle && !session.getState().getTransaction().isOpen()) {
            isClosing = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
