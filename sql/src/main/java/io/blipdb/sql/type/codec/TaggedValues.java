package io.blipdb.sql.type.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.sql.type.Decimals;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values without their SQL types, for rows that a statement moves to disk and for sessions that move to another
 * node. Nodes of adjacent releases exchange the format.
 */
public final class TaggedValues {
    private static final TypeFamily[] FAMILIES = TypeFamily.values();

    private TaggedValues() {}

    public static byte[] encodeValues(@Nullable Object[] values) {
        ByteWriter output = new ByteWriter(128);
        output.writeLong(values.length, Integer.BYTES);
        for (Object value : values) {
            writeValue(output, value);
        }
        return output.toByteArray();
    }

    public static @Nullable Object[] decodeValues(ByteBuffer input) {
        @Nullable Object[] values = new Object[input.getInt()];
        for (int index = 0; index < values.length; index++) {
            values[index] = readValue(input);
        }
        return values;
    }

    public static void writeValue(ByteWriter output, @Nullable Object value) {
        switch (value) {
            case null -> output.writeByte(TypeFamily.NULL.ordinal());
            case Long number -> writeNumber(output, TypeFamily.INTEGER, number);
            case BigDecimal number -> {
                writeBytes(output, TypeFamily.DECIMAL, number.unscaledValue().toByteArray());
                output.writeLong(number.scale(), Integer.BYTES);
            }
            case Double number -> writeNumber(output, TypeFamily.DOUBLE, Double.doubleToLongBits(number));
            case String text -> writeBytes(output, TypeFamily.STRING, text.getBytes(UTF_8));
            case byte[] bytes -> writeBytes(output, TypeFamily.BINARY, bytes);
            case LocalDate date -> writeNumber(output, TypeFamily.DATE, date.toEpochDay());
            case Duration time -> writeNumber(output, TypeFamily.TIME, Temporals.toMicros(time));
            case LocalDateTime dateTime ->
                writeNumber(output, TypeFamily.DATETIME, Temporals.toMicros(dateTime.toInstant(ZoneOffset.UTC)));
            case Instant instant -> writeNumber(output, TypeFamily.TIMESTAMP, Temporals.toMicros(instant));
            case JsonValue document -> writeBytes(output, TypeFamily.JSON, JsonCodec.encodeDocument(document));
            default -> throw new IllegalArgumentException("value has no SQL type: " + value.getClass());
        }
    }

    public static @Nullable Object readValue(ByteBuffer input) {
        return switch (FAMILIES[input.get()]) {
            case NULL -> null;
            case INTEGER -> input.getLong();
            case DECIMAL -> Decimals.createCompact(new BigInteger(readBytes(input)), input.getInt());
            case DOUBLE -> input.getDouble();
            case STRING -> new String(readBytes(input), UTF_8);
            case BINARY -> readBytes(input);
            case DATE -> LocalDate.ofEpochDay(input.getLong());
            case TIME -> Temporals.toTime(input.getLong());
            case DATETIME -> LocalDateTime.ofInstant(Temporals.toInstant(input.getLong()), ZoneOffset.UTC);
            case TIMESTAMP -> Temporals.toInstant(input.getLong());
            case JSON -> JsonCodec.readValue(ByteBuffer.wrap(readBytes(input)));
        };
    }

    private static void writeNumber(ByteWriter output, TypeFamily family, long number) {
        output.writeByte(family.ordinal());
        output.writeLong(number, Long.BYTES);
    }

    private static void writeBytes(ByteWriter output, TypeFamily family, byte[] bytes) {
        output.writeByte(family.ordinal());
        output.writeLong(bytes.length, Integer.BYTES);
        output.writeBytes(bytes, 0, bytes.length);
    }

    private static byte[] readBytes(ByteBuffer input) {
        byte[] bytes = new byte[input.getInt()];
        input.get(bytes);
        return bytes;
    }
}
