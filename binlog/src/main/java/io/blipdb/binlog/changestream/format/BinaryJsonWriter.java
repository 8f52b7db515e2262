package io.blipdb.binlog.changestream.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;

/** Encodes MySQL's binary JSON, with the smallest types and offsets as MySQL does. */
final class BinaryJsonWriter {
    private static final int SMALL_OBJECT = 0;
    private static final int SMALL_ARRAY = 2;
    private static final int LITERAL = 4;
    /** The unsigned form of each integer type follows the signed one. */
    private static final int INT16 = 5;

    private static final int INT32 = 7;
    private static final int INT64 = 9;
    private static final int DOUBLE = 11;
    private static final int STRING = 12;
    private static final int OPAQUE = 15;
    private static final int MAX_SMALL_BYTES = 0xFFFF;
    private static final int FRACTION_BITS = 24;
    private static final Splitter NUMBER_SPLITTER =
            Splitter.on(CharMatcher.anyOf("-:. ")).omitEmptyStrings();

    private record Encoded(int type, byte[] bytes) {
        /** A container holds such a value in place of its offset. */
        boolean isInlined(int offsetBytes) {
            return type >= LITERAL && type < INT64 && bytes.length <= offsetBytes;
        }
    }

    private BinaryJsonWriter() {}

    static byte[] encodeDocument(JsonValue document) {
        Encoded encoded = encodeValue(document);
        return Bytes.concat(new byte[] {(byte) encoded.type()}, encoded.bytes());
    }

    private static Encoded encodeValue(JsonValue value) {
        return switch (value) {
            case JsonValue.Literal literal ->
                encodeInteger(
                        LITERAL, literal == JsonValue.Literal.NULL ? 0 : literal == JsonValue.Literal.TRUE ? 1 : 2, 1);
            case JsonValue.Numeric number -> encodeNumber(number);
            case JsonValue.Text text -> encodeText(text);
            case JsonValue.Array array -> encodeContainer(SMALL_ARRAY, List.of(), array);
            case JsonValue.Mapping object ->
                encodeContainer(
                        SMALL_OBJECT,
                        object.members().keySet().stream()
                                .map(key -> key.getBytes(UTF_8))
                                .toList(),
                        object);
        };
    }

    private static Encoded encodeContainer(int smallType, List<byte[]> keys, JsonValue container) {
        List<Encoded> values = container.getChildren().stream()
                .map(BinaryJsonWriter::encodeValue)
                .toList();
        boolean isSmall = computeContainerBytes(keys, values, 2) <= MAX_SMALL_BYTES;
        int offsetBytes = isSmall ? 2 : 4;
        var buffer = new EventBuffer();
        buffer.writeInteger(values.size(), offsetBytes);
        buffer.writeInteger(computeContainerBytes(keys, values, offsetBytes), offsetBytes);
        long offset = computeEntryBytes(keys, values, offsetBytes);
        for (byte[] key : keys) {
            // Releases up to 0.3.0 stored longer keys, which a consumer would read as other keys.
            checkArgument(key.length <= JsonValue.MAX_KEY_BYTES, "a JSON key has %s bytes", key.length);
            buffer.writeInteger(offset, offsetBytes);
            buffer.writeInteger(key.length, 2);
            offset += key.length;
        }
        for (Encoded value : values) {
            buffer.writeInteger(value.type(), 1);
            if (value.isInlined(offsetBytes)) {
                buffer.writeBytes(value.bytes());
                buffer.writeInteger(
                        value.type() == INT16 && value.bytes()[1] < 0 ? -1 : 0, offsetBytes - value.bytes().length);
            } else {
                buffer.writeInteger(offset, offsetBytes);
                offset += value.bytes().length;
            }
        }
        keys.forEach(buffer::writeBytes);
        values.stream()
                .filter(value -> !value.isInlined(offsetBytes))
                .forEach(value -> buffer.writeBytes(value.bytes()));
        return new Encoded(isSmall ? smallType : smallType + 1, buffer.toByteArray());
    }

    private static long computeEntryBytes(List<byte[]> keys, List<Encoded> values, long offsetBytes) {
        return 2 * offsetBytes + keys.size() * (offsetBytes + 2) + values.size() * (offsetBytes + 1);
    }

    private static long computeContainerBytes(List<byte[]> keys, List<Encoded> values, int offsetBytes) {
        return computeEntryBytes(keys, values, offsetBytes)
                + keys.stream().mapToLong(key -> key.length).sum()
                + values.stream()
                        .mapToLong(value -> value.isInlined(offsetBytes) ? 0 : value.bytes().length)
                        .sum();
    }

    private static Encoded encodeNumber(JsonValue.Numeric number) {
        BigDecimal value = number.value();
        if (number.family() == TypeFamily.DOUBLE) {
            return encodeInteger(DOUBLE, Double.doubleToRawLongBits(value.doubleValue()), Double.BYTES);
        }
        if (number.family() == TypeFamily.INTEGER) {
            BigInteger integer = value.toBigIntegerExact();
            boolean isUnsigned = number.unsigned() || integer.bitLength() >= Long.SIZE;
            int bitCount = integer.bitLength() + (isUnsigned ? 0 : 1);
            int signedType = bitCount <= Short.SIZE ? INT16 : bitCount <= Integer.SIZE ? INT32 : INT64;
            return encodeInteger(
                    isUnsigned ? signedType + 1 : signedType, integer.longValue(), 2 << ((signedType - INT16) / 2));
        }
        int scale = Math.max(0, value.scale());
        int precision = Math.max(1, value.precision() - value.scale()) + scale;
        var buffer = new EventBuffer();
        buffer.writeInteger(precision, 1);
        buffer.writeInteger(scale, 1);
        PackedFields.writeDecimal(buffer, value, precision, scale);
        return encodeOpaque(ColumnType.NEWDECIMAL.getCode(), buffer.toByteArray());
    }

    private static Encoded encodeText(JsonValue.Text text) {
        return switch (text.typeName()) {
            case "STRING" -> new Encoded(STRING, addLength(text.value().getBytes(UTF_8)));
            case "DATE", "TIME", "DATETIME", "TIMESTAMP" ->
                encodeOpaque(
                        ColumnType.valueOf(text.typeName()).getCode(),
                        encodeInteger(INT64, packTemporal(text), Long.BYTES).bytes());
            default -> {
                // The text is "base64:type<code>:<data>".
                List<String> parts = Splitter.on(':').splitToList(text.value());
                yield encodeOpaque(
                        Integer.parseInt(parts.get(1).substring("type".length())),
                        Base64.getMimeDecoder().decode(parts.get(2)));
            }
        };
    }

    /** A time in the text always has six fractional digits. */
    private static long packTemporal(JsonValue.Text text) {
        long[] fields = NUMBER_SPLITTER
                .splitToStream(text.value())
                .mapToLong(Long::parseLong)
                .toArray();
        int timeIndex = text.typeName().equals("TIME") ? 0 : 3;
        long packed = timeIndex == 0 ? 0 : PackedFields.packDate(fields[0], fields[1], fields[2]) << FRACTION_BITS;
        if (fields.length > timeIndex) {
            long seconds = fields[timeIndex] * 3600 + fields[timeIndex + 1] * 60 + fields[timeIndex + 2];
            packed |= PackedFields.packSeconds(seconds) << FRACTION_BITS | fields[timeIndex + 3];
        }
        return text.value().startsWith("-") ? -packed : packed;
    }

    private static Encoded encodeInteger(int type, long value, int sizeBytes) {
        var buffer = new EventBuffer();
        buffer.writeInteger(value, sizeBytes);
        return new Encoded(type, buffer.toByteArray());
    }

    private static Encoded encodeOpaque(int columnTypeCode, byte[] data) {
        return new Encoded(OPAQUE, Bytes.concat(new byte[] {(byte) columnTypeCode}, addLength(data)));
    }

    private static byte[] addLength(byte[] data) {
        var buffer = new EventBuffer();
        int length = data.length;
        for (; length >= 0x80; length >>= 7) {
            buffer.writeInteger(length | 0x80, 1);
        }
        buffer.writeInteger(length, 1);
        buffer.writeBytes(data);
        return buffer.toByteArray();
    }
}
