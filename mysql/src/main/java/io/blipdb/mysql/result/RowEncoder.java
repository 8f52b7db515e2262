package io.blipdb.mysql.result;

import io.blipdb.mysql.packet.FieldType;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.ZeroDates;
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
record RowEncoder(PacketWriter writer, RowFormat format, ColumnDefinitions columns, ZoneId timeZone) {
    private static final int TEXT_NULL = 0xFB;
    private static final int NULL_BITMAP_OFFSET = 2;
    private static final int MAX_LONG_DIGIT_COUNT = 18;

    void writeRow(@Nullable Object[] values) {
        writer.startPacket();
        switch (format) {
            case TEXT -> writeTextRow(values);
            case BINARY -> writeBinaryRow(values);
        }
        writer.endPacket();
    }

    private void writeTextRow(@Nullable Object[] values) {
        SqlType[] types = columns.types();
        for (int i = 0; i < types.length; i++) {
            Object value = values[i];
            if (value == null) {
                writer.writeByte(TEXT_NULL);
            } else {
                writeText(types[i], value);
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
            writer.writeLengthEncodedBytes(TextFormat.formatBytes(type, value, timeZone, columns.characterSet()));
        }
    }

    private void writeBinaryRow(@Nullable Object[] values) {
        SqlType[] types = columns.types();
        writer.writeByte(0);
        for (int first = -NULL_BITMAP_OFFSET; first < types.length; first += Byte.SIZE) {
            int bits = 0;
            for (int i = Math.max(first, 0); i < Math.min(first + Byte.SIZE, types.length); i++) {
                bits |= values[i] == null ? 1 << (i - first) : 0;
            }
            writer.writeByte(bits);
        }
        for (int i = 0; i < types.length; i++) {
            Object value = values[i];
            if (value != null) {
                writeBinary(columns.fieldTypes()[i], types[i], value);
            }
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
        writer.writeInteger(value.getYear(), 2);
        writer.writeByte(value.getMonthValue());
        writer.writeByte(value.getDayOfMonth());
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
