package io.blipdb.binlog.changestream.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.binlog.source.SqlModeBits;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.Temporals;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;

/** Appends the events of one log to a buffer. */
public final class EventWriter {
    public static final int GTID_EVENT = 33;
    public static final int ROTATE_EVENT = 4;
    /** Of the transaction's number, within a GTID event. */
    public static final int TRANSACTION_NUMBER_OFFSET = EventBuffer.HEADER_BYTES + 17;

    public static final int FIRST_POSITION = 4;
    /** The magic number, the format description and the previous GTIDs. */
    public static final int FILE_HEADER_BYTES = 197;
    /** Of the end of the previous GTIDs' only interval, which is exclusive. */
    public static final int NEXT_TRANSACTION_NUMBER_OFFSET =
            FILE_HEADER_BYTES - EventBuffer.CHECKSUM_BYTES - Long.BYTES;

    private static final int QUERY_EVENT = 2;
    private static final int FORMAT_DESCRIPTION_EVENT = 15;
    private static final int XID_EVENT = 16;
    private static final int TABLE_MAP_EVENT = 19;
    private static final int HEARTBEAT_EVENT = 27;
    private static final int PREVIOUS_GTIDS_EVENT = 35;

    private static final int SUPPRESS_USE_FLAG = 0x8;
    private static final int ARTIFICIAL_FLAG = 0x20;
    private static final int IGNORABLE_FLAG = 0x80;
    /** The rows that a foreign key changed are logged too, so a replica must not cascade. */
    private static final int STATEMENT_END_WITHOUT_FOREIGN_KEYS = 0x3;

    private static final int NO_FOREIGN_KEY_CHECKS_OPTION = 1 << 26;
    private static final int OPTIONS_VARIABLE = 0;
    private static final int SQL_MODE_VARIABLE = 1;
    private static final int CHARACTER_SETS_VARIABLE = 4;
    private static final int TIME_ZONE_VARIABLE = 5;
    private static final int MYSQL_MICROS_VARIABLE = 13;
    private static final int UTF8MB4_COLLATION_VARIABLE = 18;
    private static final int MARIADB_MICROS_VARIABLE = 128;
    private static final int LOGICAL_CLOCK_TYPE = 2;
    private static final int CRC32_ALGORITHM = 1;

    private static final byte[] MAGIC = {(byte) 0xFE, 'b', 'i', 'n'};
    private static final byte[] BEGIN = "BEGIN".getBytes(UTF_8);
    private static final byte[] NO_BYTES = {};
    /** Fixed, because every release must write the same bytes. */
    private static final byte[] SERVER_VERSION = Arrays.copyOf("8.4.0-BlipDB".getBytes(UTF_8), 50);

    private static final int SERVER_VERSION_NUMBER = 80400;

    /** The size of the fixed fields of each type of event, from type 1. */
    private static final byte[] POST_HEADER_SIZES = {
        0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 98, 0, 4, 26, 8, 0, 0, 0, 8, 8, 8, 2, 0, 0, 0, 10, 10, 10, 42, 42, 0,
        18, 52, 0, 10, 40, 0
    };

    /** The kinds of rows event. */
    public enum RowChange {
        DELETE(32),
        UPDATE(31),
        INSERT(30);

        private final int typeCode;

        RowChange(int typeCode) {
            this.typeCode = typeCode;
        }
    }

    private final EventBuffer buffer;
    private final LogIdentity identity;
    private final long serverId;
    private long epochSecond;
    private boolean describesServer;

    public EventWriter(EventBuffer buffer, LogIdentity identity) {
        this.buffer = buffer;
        this.identity = identity;
        serverId = identity.getServerId();
    }

    /** Sets the time of later events. */
    public void setEpochSecond(long newEpochSecond) {
        epochSecond = newEpochSecond;
    }

    /**
     * Adds the server's version and its default collation to later events. Without them a MySQL replica assumes version
     * 5.7, with another collation and other column positions. Below cluster version 4, not every node can write them.
     */
    public void enableServerDescription() {
        describesServer = true;
    }

    /** The buffer must be at position 0. */
    public void writeFileHeader(long lastTransactionNumber) {
        buffer.writeBytes(MAGIC);
        writeFormatDescription();
        buffer.endEvent();
        buffer.beginEvent(PREVIOUS_GTIDS_EVENT, epochSecond, serverId, IGNORABLE_FLAG);
        buffer.writeInteger(1, 8);
        writeUuid();
        buffer.writeInteger(1, 8);
        buffer.writeInteger(1, 8);
        buffer.writeInteger(lastTransactionNumber + 1, 8);
        buffer.endEvent();
    }

    /** For a stream that starts within a file. It has no position, so the consumer keeps its own. */
    public void writeArtificialFormatDescription() {
        writeFormatDescription();
        buffer.endEvent(0, true);
    }

    public void writeRotation(int nextFileNumber) {
        buffer.beginEvent(ROTATE_EVENT, epochSecond, serverId, 0);
        writePosition(nextFileNumber, FIRST_POSITION);
        buffer.endEvent();
    }

    /** Tells a consumer where the stream continues. */
    public void writeArtificialRotation(int fileNumber, long position, boolean hasChecksum) {
        buffer.beginEvent(ROTATE_EVENT, 0, serverId, ARTIFICIAL_FLAG);
        writePosition(fileNumber, position);
        buffer.endEvent(0, hasChecksum);
    }

    public void writeHeartbeat(int fileNumber, long position) {
        buffer.beginEvent(HEARTBEAT_EVENT, 0, serverId, 0);
        buffer.writeBytes(identity.formatFileName(fileNumber).getBytes(UTF_8));
        buffer.endEvent(position, true);
    }

    public void beginTransaction(long transactionNumber) {
        writeGtid(transactionNumber, false);
        writeQuery(epochSecond, SUPPRESS_USE_FLAG, NO_BYTES, NO_BYTES, BEGIN);
    }

    public void commitTransaction(long seqno) {
        buffer.beginEvent(XID_EVENT, epochSecond, serverId, 0);
        buffer.writeInteger(seqno, 8);
        buffer.endEvent();
    }

    /** Writes a table map, and begins an event that {@link TableFormat#writeRow} fills and {@link #endRows} ends. */
    public void beginRows(TableFormat table, RowChange change) {
        buffer.beginEvent(TABLE_MAP_EVENT, epochSecond, serverId, 0);
        table.writeTableMap(buffer);
        buffer.endEvent();
        buffer.beginEvent(change.typeCode, epochSecond, serverId, 0);
        table.writeRowsHeader(buffer, STATEMENT_END_WITHOUT_FOREIGN_KEYS, change == RowChange.UPDATE ? 2 : 1);
    }

    public int getRowsSizeBytes() {
        return buffer.getEventSizeBytes();
    }

    public void endRows() {
        buffer.endEvent();
    }

    public void writeStatement(long transactionNumber, LoggedStatement statement, Dialect dialect) {
        var variables = new EventBuffer();
        variables.writeInteger(OPTIONS_VARIABLE, 1);
        variables.writeInteger(statement.checksForeignKeys() ? 0 : NO_FOREIGN_KEY_CHECKS_OPTION, 4);
        variables.writeInteger(SQL_MODE_VARIABLE, 1);
        variables.writeInteger(SqlModeBits.encodeSqlMode(statement.getReplicaSqlMode()), 8);
        variables.writeInteger(CHARACTER_SETS_VARIABLE, 1);
        variables.writeInteger(Collation.UTF8MB4_GENERAL_CI.getId(), 2);
        variables.writeInteger(statement.getReplicaCollationId(dialect), 2);
        variables.writeInteger(
                dialect.substituteCollation(statement.serverCollation()).getId(), 2);
        variables.writeInteger(TIME_ZONE_VARIABLE, 1);
        ZoneId zone = ZoneId.of(statement.timeZoneId()).normalized();
        variables.writeSizedBytes((zone.equals(ZoneOffset.UTC) ? "+00:00" : zone.getId()).getBytes(UTF_8), 1);
        // A replica ignores everything from the first variable that it does not know.
        variables.writeInteger(dialect == Dialect.MYSQL ? MYSQL_MICROS_VARIABLE : MARIADB_MICROS_VARIABLE, 1);
        variables.writeInteger(statement.epochMicros() % Temporals.MICROS_PER_SECOND, 3);
        if (describesServer && dialect == Dialect.MYSQL) {
            variables.writeInteger(UTF8MB4_COLLATION_VARIABLE, 1);
            variables.writeInteger(Collation.UTF8MB4_0900_AI_CI.getId(), 2);
        }
        writeGtid(transactionNumber, true);
        writeQuery(
                statement.epochMicros() / Temporals.MICROS_PER_SECOND,
                Boolean.TRUE.equals(statement.namesDatabase()) ? SUPPRESS_USE_FLAG : 0,
                variables.toByteArray(),
                statement.database().getBytes(UTF_8),
                statement.text());
    }

    private void writeFormatDescription() {
        buffer.beginEvent(FORMAT_DESCRIPTION_EVENT, epochSecond, serverId, 0);
        buffer.writeInteger(4, 2); // The version of the format.
        buffer.writeBytes(SERVER_VERSION);
        buffer.writeInteger(0, 4); // A creation time would announce a restart, which drops temporary tables.
        buffer.writeInteger(EventBuffer.HEADER_BYTES, 1);
        buffer.writeBytes(POST_HEADER_SIZES);
        buffer.writeInteger(CRC32_ALGORITHM, 1);
    }

    /** Each transaction depends on the previous one, so replicas apply them serially. */
    private void writeGtid(long transactionNumber, boolean isStatement) {
        buffer.beginEvent(GTID_EVENT, epochSecond, serverId, 0);
        buffer.writeInteger(isStatement ? 1 : 0, 1);
        writeUuid();
        buffer.writeInteger(transactionNumber, 8);
        buffer.writeInteger(LOGICAL_CLOCK_TYPE, 1);
        buffer.writeInteger(transactionNumber - 1, 8);
        buffer.writeInteger(transactionNumber, 8);
        if (describesServer) {
            buffer.writeInteger(epochSecond * Temporals.MICROS_PER_SECOND, 7); // The time of the commit.
            buffer.writeCount(0); // The size of the transaction is not known yet.
            buffer.writeInteger(SERVER_VERSION_NUMBER, 4);
        }
        buffer.endEvent();
    }

    private void writeQuery(long startEpochSecond, int flags, byte[] variables, byte[] database, byte[] text) {
        buffer.beginEvent(QUERY_EVENT, startEpochSecond, serverId, flags);
        buffer.writeInteger(0, 8); // The connection id and the duration.
        buffer.writeInteger(database.length, 1);
        buffer.writeInteger(0, 2); // The error code.
        buffer.writeSizedBytes(variables, 2);
        buffer.writeBytes(database);
        buffer.writeInteger(0, 1);
        buffer.writeBytes(text);
        buffer.endEvent();
    }

    private void writePosition(int fileNumber, long position) {
        buffer.writeInteger(position, 8);
        buffer.writeBytes(identity.formatFileName(fileNumber).getBytes(UTF_8));
    }

    private void writeUuid() {
        buffer.writeBigEndian(identity.uuid().getMostSignificantBits(), 8);
        buffer.writeBigEndian(identity.uuid().getLeastSignificantBits(), 8);
    }
}
