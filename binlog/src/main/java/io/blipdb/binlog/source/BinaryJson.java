package io.blipdb.binlog.source;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** Decodes MySQL's binary JSON. The library's parser changes or drops unsigned 32-bit numbers and negative times. */
final class BinaryJson {
    private static final int SMALL_OBJECT = 0;
    private static final int LARGE_OBJECT = 1;
    private static final int SMALL_ARRAY = 2;
    private static final int LARGE_ARRAY = 3;
    private static final int LITERAL = 4;
    private static final int INT16 = 5;
    private static final int UINT16 = 6;
    private static final int INT32 = 7;
    private static final int UINT32 = 8;
    private static final int INT64 = 9;
    private static final int UINT64 = 10;
    private static final int DOUBLE = 11;
    private static final int STRING = 12;
    private static final int OPAQUE = 15;
    private static final int FRACTION_BITS = 24;

    private final ByteBuffer buffer;

    private BinaryJson(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    static JsonValue decodeDocument(byte[] bytes) {
        return bytes.length == 0 ? JsonValue.Literal.NULL : new BinaryJson(bytes).decodeValue(bytes[0], 1);
    }

    private JsonValue decodeValue(int type, int offset) {
        return switch (type) {
            case SMALL_OBJECT, LARGE_OBJECT, SMALL_ARRAY, LARGE_ARRAY -> decodeContainer(type, offset);
            case LITERAL ->
                List.of(JsonValue.Literal.NULL, JsonValue.Literal.TRUE, JsonValue.Literal.FALSE)
                        .get(buffer.get(offset));
            case INT16 -> createInteger(buffer.getShort(offset), false);
            case UINT16 -> createInteger(buffer.getChar(offset), true);
            case INT32 -> createInteger(buffer.getInt(offset), false);
            case UINT32 -> createInteger(Integer.toUnsignedLong(buffer.getInt(offset)), true);
            case INT64, UINT64 -> createInteger(buffer.getLong(offset), type == UINT64);
            case DOUBLE -> createDouble(buffer.getDouble(offset));
            case STRING -> new JsonValue.Text(CharacterSet.UTF8MB4.decodeStrictly(readCountedBytes(offset)));
            case OPAQUE -> decodeOpaque(Byte.toUnsignedInt(buffer.get(offset)), readCountedBytes(offset + 1));
            default -> throw SqlException.unsupported("the binary JSON type " + type);
        };
    }

    /** The count and the size precede the entries of the keys and of the values, whose offsets count from {@code start}. */
    private JsonValue decodeContainer(int type, int start) {
        boolean isObject = type == SMALL_OBJECT || type == LARGE_OBJECT;
        int fieldBytes = type == SMALL_OBJECT || type == SMALL_ARRAY ? Short.BYTES : Integer.BYTES;
        int count = readField(start, fieldBytes);
        int firstKeyEntry = start + 2 * fieldBytes;
        int keyEntryBytes = isObject ? fieldBytes + Short.BYTES : 0;
        List<JsonValue> values = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int entry = firstKeyEntry + count * keyEntryBytes + index * (1 + fieldBytes);
            int valueType = buffer.get(entry);
            boolean isInlined = valueType >= LITERAL && valueType <= (fieldBytes == Short.BYTES ? UINT16 : UINT32);
            values.add(decodeValue(valueType, isInlined ? entry + 1 : start + readField(entry + 1, fieldBytes)));
        }
        if (!isObject) {
            return new JsonValue.Array(values);
        }
        var members = new TreeMap<String, JsonValue>(JsonValue.KEY_ORDER);
        for (int index = 0; index < count; index++) {
            int entry = firstKeyEntry + index * keyEntryBytes;
            byte[] key = readBytes(start + readField(entry, fieldBytes), buffer.getChar(entry + fieldBytes));
            members.put(CharacterSet.UTF8MB4.decodeStrictly(key), values.get(index));
        }
        return new JsonValue.Mapping(members);
    }

    private int readField(int offset, int sizeBytes) {
        return sizeBytes == Short.BYTES ? buffer.getChar(offset) : buffer.getInt(offset);
    }

    /** Each byte of the length has seven of its bits, the lowest first. */
    private byte[] readCountedBytes(int offset) {
        int length = 0;
        int end = offset;
        do {
            length |= (buffer.get(end) & 0x7F) << (7 * (end - offset));
        } while (buffer.get(end++) < 0);
        return readBytes(end, length);
    }

    private byte[] readBytes(int offset, int length) {
        ByteBuffer slice = buffer.slice(offset, length);
        byte[] bytes = new byte[length];
        slice.get(bytes);
        return bytes;
    }

    private static JsonValue createInteger(long value, boolean isUnsigned) {
        return new JsonValue.Numeric(
                isUnsigned && value < 0 ? new BigDecimal(Long.toUnsignedString(value)) : BigDecimal.valueOf(value),
                TypeFamily.INTEGER,
                isUnsigned);
    }

    private static JsonValue createDouble(double value) {
        if (Double.compare(value, -0.0) == 0) {
            throw SqlException.unsupported("replicating -0.0 within JSON");
        }
        return new JsonValue.Numeric(BigDecimal.valueOf(value), TypeFamily.DOUBLE, false);
    }

    private static JsonValue decodeOpaque(int typeCode, byte[] data) {
        ColumnType type = ColumnType.byCode(typeCode);
        return switch (type) {
            case NEWDECIMAL ->
                new JsonValue.Numeric(
                        AbstractRowsEventDataDeserializer.asBigDecimal(
                                data[0], data[1], Arrays.copyOfRange(data, 2, data.length)),
                        TypeFamily.DECIMAL,
                        false);
            case DATE, TIME, DATETIME, TIMESTAMP ->
                new JsonValue.Text(
                        formatTemporal(
                                type, ByteBuffer.wrap(data).order(LITTLE_ENDIAN).getLong()),
                        type.name());
            case null, default -> throw SqlException.unsupported("replicating a binary " + type + " value within JSON");
        };
    }

    private static String formatTemporal(ColumnType type, long packed) {
        long fields = Math.abs(packed) >> FRACTION_BITS;
        String time = "%02d:%02d:%02d.%06d"
                .formatted(
                        type == ColumnType.TIME ? fields >> 12 : (fields >> 12) & 31,
                        (fields >> 6) & 63,
                        fields & 63,
                        Math.abs(packed) & ((1 << FRACTION_BITS) - 1));
        if (type == ColumnType.TIME) {
            return (packed < 0 ? "-" : "") + time;
        }
        String date = "%04d-%02d-%02d".formatted((fields >> 22) / 13, (fields >> 22) % 13, (fields >> 17) & 31);
        return type == ColumnType.DATE ? date : date + " " + time;
    }
}
