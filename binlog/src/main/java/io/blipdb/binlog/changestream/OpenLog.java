package io.blipdb.binlog.changestream;

import static io.blipdb.binlog.changestream.EncodingException.callEncoder;
import static io.blipdb.binlog.changestream.EncodingException.runEncoder;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.binlog.changestream.format.EventWriter;
import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.Keys;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.error.RedactedFailure;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log, from the seqno at which this node opened it. Its bytes depend on the commits alone. The capture thread
 * writes it; the getters are thread-safe.
 */
final class OpenLog implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenLog.class);
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    /** What a flush stores. With a {@code failure}, the log has ended at {@code end}. */
    record State(
            LogPosition end, long fileEpochSecond, @Nullable String failure) {}

    private final LogSchema schema = new LogSchema();
    private final EventBuffer buffer = new EventBuffer();
    private final LogIdentity identity;
    private final EventWriter events;
    private final LogCopy files;
    private final PositionHistory history;
    private long epochSecond;
    private long fileEpochSecond;
    private long maxFileBytes;
    private LogPosition end;
    private volatile LogPosition publishedEnd;
    private volatile long publishedSeqno;
    private volatile @Nullable String failure;

    OpenLog(Path directory, long seqno, ChangeSink.Contents contents, byte[] encodedState) {
        contents.readKeyspace(Keys.CATALOG_KEYSPACE_ID, schema::applyRecord);
        identity = requireNonNull(schema.getSettings().findIdentity());
        maxFileBytes = schema.getSettings().getMaxFileBytes();
        events = new EventWriter(buffer, identity);
        contents.readKeyspace(CatalogKeys.BINARY_LOG_KEYSPACE_ID, this::applyClock);
        State state = encodedState.length == 0
                ? new State(new LogPosition(1, EventWriter.FILE_HEADER_BYTES, 1), epochSecond, null)
                : CatalogCodec.decodeRecord(encodedState, State.class);
        end = state.end();
        fileEpochSecond = state.fileEpochSecond();
        failure = state.failure();
        files = new LogCopy(directory, identity, end, fileEpochSecond);
        history = new PositionHistory(seqno, end);
        buffer.restartAt(end.offset());
        publishedEnd = end;
        publishedSeqno = seqno;
    }

    LogIdentity getIdentity() {
        return identity;
    }

    LogSettings getSettings() {
        return schema.getSettings();
    }

    /** Returns null while this node has lost its copy. */
    @Nullable
    LogFiles findFiles() {
        return files.findFiles();
    }

    void syncFiles() {
        files.syncFiles();
    }

    PositionHistory getHistory() {
        return history;
    }

    LogPosition getPublishedEnd() {
        return publishedEnd;
    }

    /** Returns the seqno up to which consumers can read every commit. */
    long getPublishedSeqno() {
        return publishedSeqno;
    }

    @Nullable
    String findFailure() {
        return failure;
    }

    boolean hasRows(int keyspaceId) {
        return schema.hasRows(keyspaceId);
    }

    @Nullable
    RowImage prepareRow(int keyspaceId, byte[] value) {
        return RowImage.tryEncode(schema, keyspaceId, value);
    }

    void addCommit(CommittedWrites writes) {
        if (failure != null) {
            return;
        }
        try {
            writeEvents(writes);
        } catch (EncodingException unencodable) {
            // Any other failure is this node's own, and stops it.
            LOGGER.error("The binary log ends before seqno {}", writes.getSeqno(), new RedactedFailure(unencodable));
            failure = unencodable.getMessage();
        }
    }

    void publishEvents(long seqno) {
        drainBuffer();
        files.publishEnd(end, fileEpochSecond);
        publishedEnd = end;
        publishedSeqno = seqno;
    }

    /** The state is durable after the next {@link #syncFiles}. */
    byte[] encodeState() {
        drainBuffer();
        return CatalogCodec.encodeRecord(new State(end, fileEpochSecond, failure));
    }

    @Override
    public void close() {
        files.close();
    }

    /** The rows that a change of the catalog writes, such as that of a new sequence, follow from its statement. */
    private void writeEvents(CommittedWrites writes) {
        boolean changesCatalog = false;
        byte[] statement = null;
        for (int index = 0; index < writes.getCount(); index++) {
            byte[] key = writes.getKey(index);
            if (Keys.getKeyspaceId(key) == Keys.CATALOG_KEYSPACE_ID) {
                byte[] value = writes.getValue(index);
                runEncoder(writes.getSeqno(), () -> schema.applyRecord(key, value));
                changesCatalog = true;
            } else if (Keys.getKeyspaceId(key) == CatalogKeys.BINARY_LOG_KEYSPACE_ID) {
                applyClock(key, writes.getValue(index));
                if (Arrays.equals(key, CatalogKeys.encodeLoggedStatementKey())) {
                    statement = writes.getValue(index);
                }
            }
        }
        if (changesCatalog) {
            maxFileBytes = callEncoder(writes.getSeqno(), getSettings()::getMaxFileBytes);
        }
        if (statement != null) {
            LoggedStatement logged = writeStatement(writes.getSeqno(), statement);
            endTransaction(writes.getSeqno());
            if (!Boolean.TRUE.equals(logged.hasRows())) {
                return;
            }
        }
        if (new TransactionEncoder(writes, schema, buffer, events, end.transactionNumber() + 1, this::drainFullBuffer)
                .writeTransaction()) {
            endTransaction(writes.getSeqno());
        }
    }

    private LoggedStatement writeStatement(long seqno, byte[] record) {
        return callEncoder(seqno, () -> {
            LoggedStatement logged = CatalogCodec.decodeRecord(record, LoggedStatement.class);
            events.writeStatement(
                    end.transactionNumber() + 1, logged, getSettings().getDialect());
            return logged;
        });
    }

    private void endTransaction(long seqno) {
        end = new LogPosition(end.fileNumber(), buffer.getPosition(), end.transactionNumber() + 1);
        if (end.offset() >= maxFileBytes) {
            rotateFile();
        }
        history.addPosition(seqno, end);
        drainFullBuffer();
    }

    private void applyClock(byte[] key, byte @Nullable [] value) {
        if (value != null && Arrays.equals(key, CatalogKeys.encodeLogClockKey())) {
            epochSecond = Longs.fromByteArray(value);
            events.setEpochSecond(epochSecond);
        } else if (Arrays.equals(key, CatalogKeys.encodeLogVersionKey())) {
            events.enableServerDescription();
        }
    }

    private void rotateFile() {
        end = new LogPosition(end.fileNumber() + 1, EventWriter.FILE_HEADER_BYTES, end.transactionNumber());
        events.writeRotation(end.fileNumber());
        drainBuffer();
        fileEpochSecond = epochSecond;
        files.rotateFile(buffer.getPosition(), end, fileEpochSecond);
        buffer.restartAt(end.offset());
    }

    private void drainFullBuffer() {
        if (buffer.getSizeBytes() >= MAX_BUFFERED_BYTES) {
            drainBuffer();
        }
    }

    private void drainBuffer() {
        files.appendBytes(buffer.getContents());
        buffer.restartAt(buffer.getPosition());
    }
}
