package io.blipdb.binlog.changestream.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.json.JsonWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * How a table map describes a column, and how a row image holds its values.
 *
 * @param metadata little-endian, in {@code metadataBytes}
 */
record ColumnFormat(ColumnType type, long metadata, int metadataBytes, BiConsumer<EventBuffer, Object> valueWriter) {
    static ColumnFormat of(SqlType type, Dialect dialect) {
        BinaryFormat format = type.collation().findBinaryFormat();
        if (format != null && dialect == Dialect.MARIADB) {
            return ofFixedString(format.getSizeBytes(), value -> requireNonNull(format.parseText((String) value)));
        }
        CharacterSet characterSet = type.collation().getCharacterSet();
        long lengthBytes = type.length() * characterSet.getMaxBytesPerCharacter();
        Function<Object, byte[]> encoder =
                value -> value instanceof String text ? characterSet.encode(text) : (byte[]) value;
        int scale = type.scale();
        return switch (type.kind()) {
            case NULL -> throw new IllegalArgumentException("A stored column has the type NULL");
            case TINYINT -> ofInteger(ColumnType.TINY, 1, value -> (Long) value);
            case SMALLINT -> ofInteger(ColumnType.SHORT, 2, value -> (Long) value);
            case MEDIUMINT -> ofInteger(ColumnType.INT24, 3, value -> (Long) value);
            case INT -> ofInteger(ColumnType.LONG, 4, value -> (Long) value);
            case BIGINT -> ofInteger(ColumnType.LONGLONG, 8, value -> (Long) value);
            case YEAR -> ofInteger(ColumnType.YEAR, 1, value -> Math.max(0, (Long) value - 1900));
            case DATE -> ofInteger(ColumnType.DATE, 3, value -> packDate((LocalDate) value));
            case BIT ->
                new ColumnFormat(
                        ColumnType.BIT,
                        type.length() % Byte.SIZE | (type.length() / Byte.SIZE) << Byte.SIZE,
                        2,
                        (buffer, value) ->
                                buffer.writeBigEndian((Long) value, Math.ceilDiv((int) type.length(), Byte.SIZE)));
            case DECIMAL ->
                new ColumnFormat(
                        ColumnType.NEWDECIMAL,
                        type.length() | (long) scale << Byte.SIZE,
                        2,
                        (buffer, value) ->
                                PackedFields.writeDecimal(buffer, (BigDecimal) value, (int) type.length(), scale));
            case FLOAT ->
                new ColumnFormat(
                        ColumnType.FLOAT,
                        4,
                        1,
                        (buffer, value) ->
                                buffer.writeInteger(Float.floatToRawIntBits(((Double) value).floatValue()), 4));
            case DOUBLE ->
                new ColumnFormat(
                        ColumnType.DOUBLE,
                        8,
                        1,
                        (buffer, value) -> buffer.writeInteger(Double.doubleToRawLongBits((Double) value), 8));
            case CHAR, BINARY -> ofFixedString(lengthBytes, encoder);
            case VARCHAR, VARBINARY ->
                ofString(ColumnType.VARCHAR, lengthBytes, 2, lengthBytes > 0xFF ? 2 : 1, encoder);
            case TEXT, BLOB -> ofLargeObject(ColumnType.BLOB, Long.bitCount(type.length()) / Byte.SIZE, encoder);
            case POINT -> ofLargeObject(ColumnType.GEOMETRY, Integer.BYTES, encoder);
            case ENUM -> ofMembers(type, ColumnType.ENUM, type.members().size() > 0xFF ? 2 : 1);
            case SET ->
                ofMembers(
                        type,
                        ColumnType.SET,
                        type.members().size() > Integer.SIZE
                                ? Long.BYTES
                                : Math.ceilDiv(type.members().size(), Byte.SIZE));
            case TIME ->
                new ColumnFormat(
                        ColumnType.TIME_V2, scale, 1, (buffer, value) -> writeTime(buffer, (Duration) value, scale));
            case DATETIME ->
                new ColumnFormat(ColumnType.DATETIME_V2, scale, 1, (buffer, value) -> {
                    buffer.writeBigEndian(PackedFields.packDateTime((LocalDateTime) value) + 0x80_0000_0000L, 5);
                    writeFraction(buffer, ((LocalDateTime) value).get(NANO_OF_SECOND), scale);
                });
            case TIMESTAMP ->
                new ColumnFormat(ColumnType.TIMESTAMP_V2, scale, 1, (buffer, value) -> {
                    buffer.writeBigEndian(((Instant) value).getEpochSecond(), 4);
                    writeFraction(buffer, ((Instant) value).get(NANO_OF_SECOND), scale);
                });
            case JSON ->
                dialect == Dialect.MYSQL
                        ? ofLargeObject(ColumnType.JSON, 4, value -> BinaryJsonWriter.encodeDocument((JsonValue) value))
                        : ofLargeObject(
                                ColumnType.BLOB,
                                4,
                                value -> JsonWriter.formatDocument((JsonValue) value)
                                        .getBytes(UTF_8));
        };
    }

    private static ColumnFormat ofInteger(ColumnType type, int sizeBytes, ToLongFunction<Object> packer) {
        return new ColumnFormat(
                type, 0, 0, (buffer, value) -> buffer.writeInteger(packer.applyAsLong(value), sizeBytes));
    }

    /** The first byte is the real type, with bits 8 and 9 of the length inverted into its bits 4 and 5. */
    private static ColumnFormat ofFixedString(long lengthBytes, Function<Object, byte[]> encoder) {
        long metadata =
                (ColumnType.STRING.getCode() ^ ((lengthBytes & 0x300) >> 4)) | (lengthBytes & 0xFF) << Byte.SIZE;
        return ofString(ColumnType.STRING, metadata, 2, lengthBytes > 0xFF ? 2 : 1, encoder);
    }

    private static ColumnFormat ofLargeObject(ColumnType type, int lengthByteCount, Function<Object, byte[]> encoder) {
        return ofString(type, lengthByteCount, 1, lengthByteCount, encoder);
    }

    private static ColumnFormat ofString(
            ColumnType type, long metadata, int metadataBytes, int lengthByteCount, Function<Object, byte[]> encoder) {
        return new ColumnFormat(
                type,
                metadata,
                metadataBytes,
                (buffer, value) -> buffer.writeSizedBytes(encoder.apply(value), lengthByteCount));
    }

    private static ColumnFormat ofMembers(SqlType type, ColumnType realType, int sizeBytes) {
        return new ColumnFormat(
                ColumnType.STRING,
                realType.getCode() | (long) sizeBytes << Byte.SIZE,
                2,
                (buffer, value) -> buffer.writeInteger(Members.toNumber(type, (String) value), sizeBytes));
    }

    private static long packDate(LocalDate date) {
        return Math.max(0, PartialDates.packDate(date));
    }

    /** The fields and the fraction form one signed number, which is stored with an offset. */
    private static void writeTime(EventBuffer buffer, Duration time, int scale) {
        int fractionBytes = Math.ceilDiv(scale, 2);
        int fractionBits = fractionBytes * Byte.SIZE;
        Duration magnitude = time.abs();
        long packed = PackedFields.packSeconds(magnitude.getSeconds()) << fractionBits
                | computeFraction(magnitude.getNano(), fractionBytes);
        buffer.writeBigEndian((time.isNegative() ? -packed : packed) + (0x80_0000L << fractionBits), 3 + fractionBytes);
    }

    private static void writeFraction(EventBuffer buffer, int nanos, int scale) {
        int fractionBytes = Math.ceilDiv(scale, 2);
        buffer.writeBigEndian(computeFraction(nanos, fractionBytes), fractionBytes);
    }

    private static int computeFraction(int nanos, int fractionBytes) {
        return nanos / Temporals.NANOS_PER_MICRO / Temporals.getMicrosPerUnit(2 * fractionBytes);
    }
}
