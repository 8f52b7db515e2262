package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.router.core.ClientLink;
import io.blipdb.router.core.RoutedSession;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A MySQL client of a simulated router. It checks every sequence id, and takes one request at a time. */
final class SimulatedClient implements ClientLink {
    static final int COM_QUERY = 3;
    static final int COM_PING = 14;
    static final int COM_CHANGE_USER = 17;
    static final int COM_STMT_PREPARE = 22;
    static final int COM_STMT_EXECUTE = 23;

    private static final int HEADER_BYTES = 4;
    private static final int EOF_HEADER = 0xFE;
    private static final int ERROR_HEADER = 0xFF;
    private static final int MORE_RESULTS_STATUS = 8;
    private static final int LOGIN_FILLER_BYTES = 28;

    /**
     * The answer to one request.
     *
     * @param successCount the statements that succeeded
     * @param values the first column of each row, which must be shorter than 251 bytes
     * @param errorNumber 0 if all statements succeeded, or {@link #CONNECTION_CLOSED}
     */
    record Response(int successCount, List<String> values, int errorNumber, String message) {
        static final int CONNECTION_CLOSED = -1;
    }

    private enum Expected {
        GREETING,
        RESULT,
        COLUMN,
        ROW
    }

    private final SimulatedRouter router;
    private final ByteBuf input = Unpooled.buffer();
    private final List<String> values = new ArrayList<>();
    private @Nullable RoutedSession session;
    private @Nullable Consumer<Response> responseHandler;
    private Runnable authenticationSwitchListener = () -> {};
    private Expected expected = Expected.GREETING;
    private byte sequenceId;
    private int successCount;
    private long pendingBytes;
    private boolean isPreparing;
    private boolean isClosed;

    /** Logs in as root, who has no password. */
    SimulatedClient(SimulatedRouter router, Consumer<Response> loginHandler) {
        this.router = router;
        responseHandler = loginHandler;
        router.getThread().execute(() -> session = router.getCore().acceptClient(this));
    }

    /** A statement to prepare must have no columns. */
    void sendCommand(int command, byte[] argument, Consumer<Response> handler) {
        responseHandler = handler;
        sequenceId = 0;
        isPreparing = command == COM_STMT_PREPARE;
        sendPayload(Unpooled.buffer().writeByte(command).writeBytes(argument));
        if (isClosed) {
            close();
        }
    }

    /** {@code listener} runs before the client answers a request to switch the authentication plugin. */
    void setAuthenticationSwitchListener(Runnable listener) {
        authenticationSwitchListener = listener;
    }

    /** Reports {@code pendingBytes} of output that the client's socket has not accepted. */
    void setPendingBytes(long pendingBytes) {
        this.pendingBytes = pendingBytes;
        if (pendingBytes == 0) {
            router.getThread().execute(() -> requireNonNull(session).onOutputDrained());
        }
    }

    void disconnect() {
        router.getThread().execute(() -> requireNonNull(session).onClientClosed());
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public InetSocketAddress getAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    }

    @Override
    public void writeOutput(ByteBuf bytes) {
        input.writeBytes(bytes);
        while (input.readableBytes() >= HEADER_BYTES
                && input.readableBytes() >= HEADER_BYTES + input.getUnsignedMediumLE(input.readerIndex())) {
            int payloadBytes = input.readUnsignedMediumLE();
            checkState(responseHandler != null, "a client received a packet without a request");
            checkState(input.readByte() == sequenceId++, "a client received a packet out of order");
            handlePayload(input.readSlice(payloadBytes));
        }
        input.discardReadBytes();
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void startTls(ByteBuf pendingInput) {
        throw new UnsupportedOperationException("The client does not request TLS");
    }

    @Override
    public void close() {
        isClosed = true;
        finishResponse(Response.CONNECTION_CLOSED, "");
    }

    private void handlePayload(ByteBuf payload) {
        int header = payload.readUnsignedByte();
        if (header == ERROR_HEADER) {
            finishResponse(payload.readUnsignedShortLE(), payload.toString(UTF_8));
        } else if (expected == Expected.GREETING) {
            expected = Expected.RESULT;
            sendLogin();
        } else if (expected == Expected.RESULT && header == EOF_HEADER) {
            authenticationSwitchListener.run();
            sendPayload(Unpooled.EMPTY_BUFFER);
        } else if (isPreparing && header != EOF_HEADER && (header != 0 || hasParameters(payload))) {
            expected = Expected.COLUMN;
        } else if (isPreparing && expected == Expected.COLUMN) {
            successCount++;
            expected = Expected.RESULT;
            finishResponse(0, "");
        } else if (expected == Expected.RESULT && header != 0) {
            expected = Expected.COLUMN;
        } else if (expected == Expected.COLUMN) {
            expected = header == EOF_HEADER ? Expected.ROW : Expected.COLUMN;
        } else if (expected == Expected.ROW && header != EOF_HEADER) {
            values.add(payload.readCharSequence(header, UTF_8).toString());
        } else {
            // The status follows the warnings of an EOF packet, or the row count and insert id of an OK packet.
            if (header == EOF_HEADER || isPreparing) {
                payload.skipBytes(2);
            } else {
                skipLengthEncodedInteger(payload);
                skipLengthEncodedInteger(payload);
            }
            successCount++;
            expected = Expected.RESULT;
            if (isPreparing || (payload.readUnsignedShortLE() & MORE_RESULTS_STATUS) == 0) {
                finishResponse(0, "");
            }
        }
    }

    /** The count follows the statement id and the column count in the response to COM_STMT_PREPARE. */
    private static boolean hasParameters(ByteBuf payload) {
        return payload.getUnsignedShortLE(payload.readerIndex() + Integer.BYTES + Short.BYTES) > 0;
    }

    private static void skipLengthEncodedInteger(ByteBuf payload) {
        payload.skipBytes(
                switch (payload.readUnsignedByte()) {
                    case 0xFC -> 2;
                    case 0xFD -> 3;
                    case 0xFE -> 8;
                    default -> 0;
                });
    }

    private void sendLogin() {
        sendPayload(Unpooled.buffer()
                .writeIntLE(Capabilities.PROTOCOL_41
                        | Capabilities.SECURE_CONNECTION
                        | Capabilities.PLUGIN_AUTH
                        | Capabilities.MULTI_STATEMENTS
                        | Capabilities.MULTI_RESULTS)
                .writeZero(LOGIN_FILLER_BYTES)
                .writeBytes("root\0\0caching_sha2_password\0".getBytes(UTF_8)));
    }

    private void sendPayload(ByteBuf payload) {
        ByteBuf packet = Unpooled.buffer()
                .writeMediumLE(payload.readableBytes())
                .writeByte(sequenceId++)
                .writeBytes(payload);
        sendBytes(packet);
    }

    void sendBytes(ByteBuf bytes) {
        router.getThread().execute(() -> requireNonNull(session).onInput(bytes));
    }

    private void finishResponse(int errorNumber, String message) {
        Consumer<Response> handler = responseHandler;
        var response = new Response(successCount, List.copyOf(values), errorNumber, message);
        responseHandler = null;
        expected = Expected.RESULT;
        successCount = 0;
        values.clear();
        if (handler != null) {
            handler.accept(response);
        }
    }
}
