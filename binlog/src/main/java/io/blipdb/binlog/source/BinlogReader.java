package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.MariadbGtidSet;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.google.common.base.Throwables;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** One connection to a source. A thread of its own reads ahead of the consumer, within a bound. */
public final class BinlogReader implements AutoCloseable {
    /** The library logs several lines for each connection attempt. The reference keeps the logger and its level. */
    private static final Logger LIBRARY_LOGGER = Logger.getLogger(BinaryLogClient.class.getPackageName());

    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
    private static final String NO_TLS_MESSAGE = "MySQL server does not support SSL";
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MIN_CHARGED_BYTES = 64;

    /** A large event is held in a buffer, and also in a larger copy of that buffer or as values. */
    private static final int EVENT_COPY_COUNT = 2;

    private record QueuedTransaction(SourceTransaction transaction, long heapBytes) {}

    static {
        LIBRARY_LOGGER.setLevel(Level.SEVERE);
    }

    private final BlockingQueue<QueuedTransaction> queue = new LinkedBlockingQueue<>();
    private final Semaphore queueSpace = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    private final ReaderMemory memory = new ReaderMemory();
    private final Socket socket = new MeteredSocket(byteCount -> reserveMemory(EVENT_COPY_COUNT * byteCount));
    private final TransactionAssembler assembler;
    private final SourceClient client;
    private final EventDecoder decoder;
    private volatile boolean isConnected;
    private long batchHeapBytes;

    private BinlogReader(SourceSettings source, String password, SourcePosition start) throws IOException {
        assembler = new TransactionAssembler(start);
        client = new SourceClient(source, password);
        decoder = new EventDecoder(this::reserveMemory, client::hasUtcSystemZone);
        client.setServerId(source.serverId());
        source.tls().configureClient(client, source.host());
        // The library would reconnect in the middle of a transaction.
        client.setKeepAlive(false);
        client.setHeartbeatInterval(HEARTBEAT_INTERVAL.toMillis());
        client.setConnectTimeout(SILENCE_TIMEOUT.toMillis());
        client.setSocketFactory(() -> {
            socket.setSoTimeout((int) SILENCE_TIMEOUT.toMillis());
            return socket;
        });
        if (start.usesGtids()) {
            client.setGtidSet(start.gtidSet());
        } else {
            client.setBinlogFilename(start.file());
            client.setBinlogPosition(start.offset());
        }
    }

    public static BinlogReader open(SourceSettings source, String password, SourcePosition start) throws IOException {
        var reader = new BinlogReader(source, password, start);
        Thread.ofPlatform().name("source-reader").daemon().start(reader::readEvents);
        return reader;
    }

    /** Returns the canonical form of a GTID set of MySQL or a GTID position of MariaDB, or throws error 1772. */
    public static String normalizeGtidSet(String text) {
        String compact = text.replaceAll("\\s", "");
        if (MariadbGtidSet.isMariaGtidSet(compact)) {
            return compact;
        }
        if (!compact.matches("(\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}(:\\d{1,18}(-\\d{1,18})?)++,?)*+")) {
            throw new SqlException(ErrorCode.MALFORMED_GTID_SET_SPECIFICATION, text);
        }
        return new GtidSet(compact).toString();
    }

    public boolean isConnected() {
        return isConnected && failure.get() == null;
    }

    /** Call it after {@link #pollBatch} has returned a transaction. */
    public SourceConnection getConnection() {
        return new SourceConnection(client.getMasterServerId(), client.getConnectionId());
    }

    /**
     * Returns the next transactions, or none after {@code timeout}. One with a definition is returned alone. A failure
     * is thrown once everything before it has been returned. The previous batch must no longer be in use.
     *
     * @throws IOException if a new connection may succeed
     * @throws SqlException if the log cannot be followed
     */
    public List<SourceTransaction> pollBatch(Duration timeout) throws IOException, InterruptedException {
        memory.releaseBytes(batchHeapBytes);
        batchHeapBytes = 0;
        Exception earlierFailure = failure.get();
        QueuedTransaction head = queue.poll(earlierFailure == null ? timeout.toNanos() : 0, TimeUnit.NANOSECONDS);
        if (head == null) {
            if (earlierFailure != null) {
                Throwables.throwIfInstanceOf(earlierFailure, SqlException.class);
                throw new IOException(earlierFailure);
            }
            return List.of();
        }
        SourceTransaction first = head.transaction();
        batchHeapBytes = head.heapBytes();
        List<SourceTransaction> batch = new ArrayList<>(List.of(first));
        int batchBytes = getChargedBytes(first);
        for (QueuedTransaction next = queue.peek();
                first.definition() == null
                        && next != null
                        && next.transaction().definition() == null
                        && batchBytes + getChargedBytes(next.transaction()) <= MAX_BATCH_BYTES;
                next = queue.peek()) {
            batch.add(queue.remove().transaction());
            batchHeapBytes += next.heapBytes();
            batchBytes += getChargedBytes(next.transaction());
        }
        queueSpace.release(batchBytes);
        return batch;
    }

    @Override
    public void close() {
        reportFailure(new EOFException("The connection was closed"));
        queueSpace.release(MAX_QUEUED_BYTES);
        memory.close();
    }

    private static int getChargedBytes(SourceTransaction transaction) {
        return Math.clamp(transaction.sizeBytes(), MIN_CHARGED_BYTES, MAX_QUEUED_BYTES);
    }

    private void readEvents() {
        client.setEventDeserializer(decoder);
        client.registerEventListener(this::onEvent);
        client.registerLifecycleListener(new BinaryLogClient.AbstractLifecycleListener() {
            @Override
            public void onCommunicationFailure(BinaryLogClient source, Exception cause) {
                onConnectionFailure(cause);
            }

            @Override
            public void onEventDeserializationFailure(BinaryLogClient source, Exception cause) {
                Throwable root = Throwables.getRootCause(cause);
                boolean isNetworkFailure = root instanceof SocketTimeoutException
                        || root instanceof SocketException
                        || root instanceof SSLException
                        || root instanceof EOFException;
                reportFailure(isNetworkFailure ? cause : createEventError(root));
            }
        });
        try {
            client.connect();
        } catch (IOException | RuntimeException cause) {
            onConnectionFailure(cause);
        } finally {
            reportFailure(new EOFException("The source closed the connection"));
        }
    }

    /** Reports a refusal itself, because the library and TLS would wrap or replace the exception. */
    private void reserveMemory(long sizeBytes) {
        try {
            memory.reserveBytes(sizeBytes);
        } catch (SqlException tooLarge) {
            reportFailure(createEventError(tooLarge));
            throw tooLarge;
        } catch (IOException refusal) {
            reportFailure(refusal);
            throw new UncheckedIOException(refusal);
        }
    }

    private void onConnectionFailure(Exception cause) {
        if (cause instanceof SSLHandshakeException || NO_TLS_MESSAGE.equals(cause.getMessage())) {
            reportFailure(
                    new IOException("TLS failed (%s); check SOURCE_SSL, SOURCE_SSL_CA and SOURCE_SSL_VERIFY_SERVER_CERT"
                            .formatted(Throwables.getRootCause(cause).getMessage())));
            return;
        }
        ErrorCode fatalCode = ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG;
        reportFailure(
                cause instanceof ServerException refusal && refusal.getErrorCode() == fatalCode.getNumber()
                        ? new SqlException(fatalCode, "The source cannot send its binary log: " + refusal.getMessage())
                        : cause);
    }

    /** The library skips an event that fails, so nothing after a failure may be used. */
    private void onEvent(Event event) {
        if (failure.get() != null) {
            return;
        }
        isConnected = true;
        try {
            SourceTransaction transaction = assembler.addEvent(event);
            if (transaction != null) {
                queueSpace.acquireUninterruptibly(getChargedBytes(transaction));
                queue.add(new QueuedTransaction(transaction, memory.finishTransaction()));
            } else if (assembler.isIdle()) {
                memory.releaseBytes(memory.finishTransaction());
            }
        } catch (RuntimeException cause) {
            reportFailure(createEventError(cause));
        }
    }

    private SqlException createEventError(Throwable cause) {
        return SqlException.withMessage(
                cause instanceof SqlException error ? error.getCode() : ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG,
                "Cannot read the event at %s: %s"
                        .formatted(
                                assembler.describeEvent(decoder.getEventEndOffset()),
                                cause instanceof SqlException ? cause.getMessage() : cause));
    }

    private void reportFailure(Exception cause) {
        failure.compareAndSet(null, cause);
        try {
            socket.close();
        } catch (IOException closeFailure) {
            cause.addSuppressed(closeFailure);
        }
    }
}
