package io.blipdb.mysql.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.mysql.packet.FieldType;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.codec.CellSelection;
import io.blipdb.sql.type.convert.TextFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of one result set. */
final class RowEncoder implements CellSelection.CellConsumer {
    private static final int TEXT_NULL = 0xFB;
    private static final int BINARY_HEADER_BYTES = 1;
    private static final int NULL_BITMAP_OFFSET = 2;
    private static final int MAX_LONG_DIGIT_COUNT = 18;

    private final PacketWriter writer;
    private final RowFormat format;
    private final ColumnDefinitions columns;
    private final ZoneId timeZone;
    private int @Nullable [] cellOffsets;

    RowEncoder(PacketWriter writer, RowFormat format, ColumnDefinitions columns, ZoneId timeZone) {
        this.writer = writer;
        this.format = format;
        this.columns = columns;
        this.timeZone = timeZone;
    }

    void writeRow(@Nullable Object[] values) {
        startRow();
        for (int index = 0; index < columns.types().length; index++) {
            acceptValue(index, values[index]);
        }
        writer.endPacket();
    }

    /** All rows of a result set have the same {@code cells}. */
    void writeStoredRow(byte[] row, CellSelection cells) {
        if (cellOffsets == null) {
            cellOffsets = cells.createOffsets();
        }
        startRow();
        cells.readCells(row, cellOffsets, this);
        writer.endPacket();
    }

    @Override
    public void acceptScaledInteger(int index, long value) {
        SqlType type = columns.types()[index];
        boolean isInteger = type.isInteger();
        if (isInteger && format == RowFormat.BINARY) {
            writer.writeInteger(value, columns.fieldTypes()[index].getIntegerSizeBytes());
        } else if (value >= 0 && type.zerofillWidth() == null) {
            writer.writeLengthEncodedDigits(value, isInteger ? 0 : type.scale());
        } else {
            writeText(type, isInteger ? (Object) value : BigDecimal.valueOf(value, type.scale()));
        }
    }

    @Override
    public void acceptText(int index, byte[] row, int from, int to) {
        if (columns.characterSet() == CharacterSet.UTF8MB4) {
            writer.writeLengthEncodedBytes(row, from, to);
        } else {
            writeText(columns.types()[index], new String(row, from, to - from, UTF_8));
        }
    }

    @Override
    public void acceptValue(int index, @Nullable Object value) {
        if (format == RowFormat.TEXT) {
            if (value == null) {
                writer.writeByte(TEXT_NULL);
            } else {
                writeText(columns.types()[index], value);
            }
        } else if (value == null) {
            writer.setBit(BINARY_HEADER_BYTES, NULL_BITMAP_OFFSET + index);
        } else {
            writeBinary(columns.fieldTypes()[index], columns.types()[index], value);
        }
    }

    /** A binary row starts with a zero byte and the bitmap of its NULLs. */
    private void startRow() {
        writer.startPacket();
        if (format == RowFormat.BINARY) {
            int bitmapBytes = Math.ceilDiv(NULL_BITMAP_OFFSET + columns.types().length, Byte.SIZE);
            for (int index = 0; index < BINARY_HEADER_BYTES + bitmapBytes; index++) {
                writer.writeByte(0);
            }
        }
    }

    private void writeText(SqlType type, Object value) {
        if (value instanceof Long number && number >= 0 && type.isInteger() && type.zerofillWidth() == null) {
            writer.writeLengthEncodedDigits(number, 0);
        } else if (value instanceof BigDecimal decimal
                && decimal.scale() == type.scale()
                && decimal.signum() >= 0
                && type.zerofillWidth() == null
                && decimal.precision() <= MAX_LONG_DIGIT_COUNT) {
            writer.writeLengthEncodedDigits(
                    decimal.scaleByPowerOfTen(type.scale()).longValue(), type.scale());
        } else {
            // The binary character set asks for no conversion.
            CharacterSet characterSet = columns.characterSet() == CharacterSet.BINARY
                    ? type.collation().getCharacterSet()
                    : columns.characterSet();
            writer.writeLengthEncodedBytes(TextFormat.formatBytes(type, value, timeZone, characterSet));
        }
    }

    private void writeBinary(FieldType fieldType, SqlType type, Object value) {
        switch (fieldType) {
            case TINY, SHORT, YEAR, INT24, LONG, LONGLONG ->
                writer.writeInteger((Long) value, fieldType.getIntegerSizeBytes());
            case FLOAT -> writer.writeInteger(Float.floatToIntBits(((Double) value).floatValue()), Float.BYTES);
            case DOUBLE -> writer.writeInteger(Double.doubleToLongBits((Double) value), Double.BYTES);
            case DATE ->
                writeDateTime(value.equals(ZeroDates.DATE) ? ZeroDates.DATETIME : ((LocalDate) value).atStartOfDay());
            case DATETIME -> writeDateTime((LocalDateTime) value);
            case TIMESTAMP ->
                writeDateTime(
                        value.equals(ZeroDates.TIMESTAMP)
                                ? ZeroDates.DATETIME
                                : LocalDateTime.ofInstant((Instant) value, timeZone));
            case TIME -> writeTime((Duration) value);
            default -> writeText(type, value);
        }
    }

    private void writeDateTime(LocalDateTime value) {
        if (value.equals(ZeroDates.DATETIME)) {
            writer.writeByte(0);
            return;
        }
        LocalTime time = value.toLocalTime();
        boolean hasTime = !time.equals(LocalTime.MIDNIGHT);
        writer.writeByte(hasTime ? 4 + getTimeOfDayBytes(time) : 4);
        writer.writeInteger(PartialDates.getYear(value.toLocalDate()), 2);
        writer.writeByte(PartialDates.getMonth(value.toLocalDate()));
        writer.writeByte(PartialDates.getDay(value.toLocalDate()));
        if (hasTime) {
            writeTimeOfDay(time);
        }
    }

    private void writeTime(Duration value) {
        Duration magnitude = value.abs();
        LocalTime time = LocalTime.MIDNIGHT.plus(magnitude);
        writer.writeByte(5 + getTimeOfDayBytes(time));
        writer.writeByte(value.isNegative() ? 1 : 0);
        writer.writeInteger(magnitude.toDays(), 4);
        writeTimeOfDay(time);
    }

    private void writeTimeOfDay(LocalTime time) {
        writer.writeByte(time.getHour());
        writer.writeByte(time.getMinute());
        writer.writeByte(time.getSecond());
        if (time.getNano() != 0) {
            writer.writeInteger(time.get(ChronoField.MICRO_OF_SECOND), 4);
        }
    }

    private static int getTimeOfDayBytes(LocalTime time) {
        return time.equals(time.withNano(0)) ? 3 : 7;
    }
}
