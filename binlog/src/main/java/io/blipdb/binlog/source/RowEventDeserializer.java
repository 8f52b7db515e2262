package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.rowevent.RowEvent;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.ZeroDates;
import java.io.IOException;
import java.io.Serializable;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Replaces the library's deserializers, which drop the event's flags and the sign of a TIME, turn zero dates into NULL,
 * and use the Julian calendar before 1582.
 */
final class RowEventDeserializer extends AbstractRowsEventDataDeserializer<DecodedRows> {
    private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;
    private static final Object[] NO_CELLS = {};

    /** The heap of a decoded event with its table map, of a row, and of a cell, without the bytes of strings. */
    private static final int EVENT_BYTES = 768;

    private static final int ROW_BYTES = 96;
    private static final int CELL_BYTES = 48;

    /** The microseconds of one unit of a fraction, by its size in bytes. */
    private static final int[] MICROS_PER_UNIT = {0, 10_000, 100, 1};

    private final Map<Long, TableMapEventData> tablesById;
    private final RowEvent.Kind kind;
    private final boolean hasExtraData;
    private final BooleanSupplier isMariaDb;
    private final LongConsumer memoryReserver;

    RowEventDeserializer(
            Map<Long, TableMapEventData> tablesById,
            RowEvent.Kind kind,
            boolean hasExtraData,
            BooleanSupplier isMariaDb,
            LongConsumer memoryReserver) {
        super(tablesById);
        this.tablesById = tablesById;
        this.kind = kind;
        this.hasExtraData = hasExtraData;
        this.isMariaDb = isMariaDb;
        this.memoryReserver = memoryReserver;
    }

    @Override
    public DecodedRows deserialize(ByteArrayInputStream input) throws IOException {
        long tableId = input.readLong(6);
        int flags = input.readInteger(2);
        if (hasExtraData) {
            input.read(input.readInteger(2) - 2);
        }
        TableMapEventData table = tablesById.get(tableId);
        if (table == null) {
            throw TransactionAssembler.createPositionError();
        }
        int columnCount = input.readPackedInteger();
        BitSet before = kind == RowEvent.Kind.INSERT ? new BitSet() : input.readBitSet(columnCount, true);
        BitSet after = kind == RowEvent.Kind.DELETE ? new BitSet() : input.readBitSet(columnCount, true);
        List<RowEvent.Change> changes = new ArrayList<>();
        long rowBytes = ROW_BYTES + (long) CELL_BYTES * (before.cardinality() + after.cardinality());
        memoryReserver.accept(EVENT_BYTES);
        try {
            do {
                memoryReserver.accept(rowBytes);
                changes.add(new RowEvent.Change(
                        before.isEmpty() ? NO_CELLS : deserializeRow(tableId, before, input),
                        after.isEmpty() ? NO_CELLS : deserializeRow(tableId, after, input)));
            } while (input.available() > 0);
        } catch (DateTimeException invalid) {
            throw SqlException.unsupported("invalid dates, as in %s.%s: %s"
                    .formatted(table.getDatabase(), table.getTable(), invalid.getMessage()));
        }
        return new DecodedRows(new RowEvent(
                new DecodedTableMap(table),
                kind,
                isMariaDb.getAsBoolean(),
                /* hasDdlFlag= */ false,
                (flags & NO_FOREIGN_KEY_CHECKS_FLAG) == 0,
                before,
                after,
                changes));
    }

    @Override
    protected Serializable deserializeCell(ColumnType type, int metadata, int length, ByteArrayInputStream input)
            throws IOException {
        if ((metadata & CompressedColumns.METADATA_FLAG) != 0) {
            return CompressedColumns.decompressValue(
                    (byte[]) deserializeCell(type, metadata - CompressedColumns.METADATA_FLAG, length, input),
                    memoryReserver);
        }
        return switch (type) {
            case YEAR -> {
                int year = input.readInteger(1);
                yield year == 0 ? 0 : 1900 + year;
            }
            case BIT -> readBigEndian(input, (metadata >> 8) + ((metadata & 0xFF) == 0 ? 0 : 1));
            case STRING -> input.read(input.readInteger(length < 256 ? 1 : 2));
            case VARCHAR -> input.read(input.readInteger(metadata < 256 ? 1 : 2));
            case DATE -> PartialDates.unpackDate(input.readInteger(3));
            case TIME_V2 -> readTime(metadata, input);
            case DATETIME_V2 -> readDateTime(metadata, input);
            case TIMESTAMP_V2 ->
                Instant.ofEpochSecond(
                        readBigEndian(input, 4),
                        (long) deserializeFractionalSeconds(metadata, input) * Temporals.NANOS_PER_MICRO);
            default -> super.deserializeCell(type, metadata, length, input);
        };
    }

    /** The fields and the fraction form one signed number, which is stored with an offset. */
    private static Duration readTime(int scale, ByteArrayInputStream input) throws IOException {
        int fractionBytes = (scale + 1) / 2;
        int fractionBits = fractionBytes * Byte.SIZE;
        long packed = readBigEndian(input, 3 + fractionBytes) - (0x80_0000L << fractionBits);
        long fields = Math.abs(packed) >> fractionBits;
        long seconds = (fields >> 12) * 3600 + ((fields >> 6) & 63) * 60 + (fields & 63);
        long micros = (Math.abs(packed) & ((1L << fractionBits) - 1)) * MICROS_PER_UNIT[fractionBytes];
        return Temporals.toTime(Long.signum(packed) * (seconds * Temporals.MICROS_PER_SECOND + micros));
    }

    private LocalDateTime readDateTime(int scale, ByteArrayInputStream input) throws IOException {
        long packed = readBigEndian(input, 5) - 0x80_0000_0000L;
        int micros = deserializeFractionalSeconds(scale, input);
        if (packed == 0 && micros == 0) {
            return ZeroDates.DATETIME;
        }
        int yearMonth = (int) (packed >> 22);
        int fields = (int) packed;
        if (packed >> 17 == 0) {
            throw new DateTimeException("the zero date has a time of day");
        }
        return PartialDates.createDate(yearMonth / 13, yearMonth % 13, (fields >> 17) & 31)
                .atTime((fields >> 12) & 31, (fields >> 6) & 63, fields & 63, micros * Temporals.NANOS_PER_MICRO);
    }

    private static long readBigEndian(ByteArrayInputStream input, int sizeBytes) throws IOException {
        return Long.reverseBytes(input.readLong(sizeBytes)) >>> (Long.SIZE - sizeBytes * Byte.SIZE);
    }
}
