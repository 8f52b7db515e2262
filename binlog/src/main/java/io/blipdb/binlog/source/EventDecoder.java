package io.blipdb.binlog.source;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.FormatDescriptionEventData;
import com.github.shyiko.mysql.binlog.event.LRUCache;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ChecksumType;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.EventHeaderV4Deserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.FormatDescriptionEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.MariadbGtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.NullEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.RotateEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.rowevent.RowEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads each event whole and verifies its checksum, which the library skips, before it decodes it. So an {@link
 * IOException} always comes from the connection, and a damaged event is a {@link SqlException}.
 */
final class EventDecoder extends EventDeserializer {
    private static final int HEADER_BYTES = 19;
    private static final int MAX_TABLE_MAP_COUNT = 10_000;

    /** The library has joined the packets of a longer event in a buffer of its own. */
    private static final int MAX_UNSPLIT_EVENT_BYTES = 0xFF_FFFD;

    private final Map<Long, TableMapEventData> tablesById = new LRUCache<>(100, 0.75f, MAX_TABLE_MAP_COUNT);
    private final LongConsumer memoryReserver;
    private ChecksumType checksumType = ChecksumType.NONE;
    private boolean isMariaDb;
    private EventHeaderV4 latestHeader = new EventHeaderV4();

    EventDecoder(LongConsumer memoryReserver, BooleanSupplier hasUtcSystemZone) {
        super(
                new EventHeaderV4Deserializer(),
                new NullEventDataDeserializer(),
                new EnumMap<>(EventType.class),
                Map.of());
        this.memoryReserver = memoryReserver;
        setEventDataDeserializer(EventType.FORMAT_DESCRIPTION, new FormatDescriptionEventDataDeserializer());
        setEventDataDeserializer(EventType.ROTATE, new RotateEventDataDeserializer());
        setEventDataDeserializer(EventType.GTID, new GtidEventDataDeserializer());
        setEventDataDeserializer(EventType.MARIADB_GTID, new MariadbGtidEventDataDeserializer());
        setEventDataDeserializer(
                EventType.QUERY,
                input -> QueryEvent.deserialize(latestHeader, input, isMariaDb, hasUtcSystemZone.getAsBoolean()));
        for (EventType type : EventType.values()) {
            if (EventType.isRowMutation(type)) {
                RowEvent.Kind kind = EventType.isWrite(type)
                        ? RowEvent.Kind.INSERT
                        : EventType.isUpdate(type) ? RowEvent.Kind.UPDATE : RowEvent.Kind.DELETE;
                setEventDataDeserializer(
                        type,
                        new RowEventDeserializer(
                                tablesById, kind, type.name().startsWith("EXT_"), () -> isMariaDb, memoryReserver));
            }
        }
    }

    /** Returns the position in the header of the latest event. */
    long getEventEndOffset() {
        return latestHeader.getNextPosition();
    }

    /** The client reports the type of the events that precede the first format description. */
    @Override
    @SuppressWarnings("deprecation")
    public void setChecksumType(ChecksumType newType) {
        super.setChecksumType(newType);
        checksumType = newType;
    }

    @Override
    public @Nullable Event nextEvent(ByteArrayInputStream input) throws IOException {
        if (input.peek() == -1) {
            return null;
        }
        byte[] headerBytes = input.read(HEADER_BYTES);
        EventHeaderV4 header = new EventHeaderV4Deserializer().deserialize(new ByteArrayInputStream(headerBytes));
        latestHeader = header;
        if (header.getEventLength() > MAX_UNSPLIT_EVENT_BYTES) {
            memoryReserver.accept(header.getEventLength());
        }
        byte[] bytes = Arrays.copyOf(headerBytes, Math.toIntExact(header.getEventLength()));
        input.fill(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        try {
            return decodeEvent(header, bytes);
        } catch (IOException malformed) {
            throw createError("The %s event is malformed: %s".formatted(header.getEventType(), malformed.getCause()));
        }
    }

    private Event decodeEvent(EventHeaderV4 header, byte[] bytes) throws IOException {
        if (header.getEventType() == EventType.FORMAT_DESCRIPTION) {
            Event event = super.nextEvent(new ByteArrayInputStream(bytes));
            FormatDescriptionEventData format = event.getData();
            checksumType = format.getChecksumType();
            isMariaDb = format.getServerVersion().contains("MariaDB");
            verifyChecksum(bytes);
            return event;
        }
        verifyChecksum(bytes);
        if (header.getEventType() == EventType.TRANSACTION_PAYLOAD) {
            throw SqlException.unsupported("binlog_transaction_compression");
        }
        if (header.getEventType() == EventType.TABLE_MAP) {
            TableMapEventData table = TableMaps.decodeTableMap(
                    Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length - checksumType.getLength()), isMariaDb);
            tablesById.put(table.getTableId(), table);
            return new Event(header, table);
        }
        return super.nextEvent(new ByteArrayInputStream(bytes));
    }

    private void verifyChecksum(byte[] bytes) {
        if (checksumType == ChecksumType.CRC32) {
            int contentBytes = bytes.length - Integer.BYTES;
            var computed = new CRC32();
            computed.update(bytes, 0, contentBytes);
            if ((int) computed.getValue()
                    != ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(contentBytes)) {
                throw createError("The event's checksum does not match its content");
            }
        }
    }

    private static SqlException createError(String problem) {
        return new SqlException(ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG, problem);
    }
}
