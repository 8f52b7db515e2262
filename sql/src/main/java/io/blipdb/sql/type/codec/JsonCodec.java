package io.blipdb.sql.type.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/** The stored form of a JSON document. Unlike JSON text, it keeps decimals and dates apart from doubles and strings. */
final class JsonCodec {
    private static final byte NULL = 0;
    private static final byte FALSE = 1;
    private static final byte TRUE = 2;
    private static final byte INTEGER = 3;
    private static final byte DECIMAL = 4;
    private static final byte DOUBLE = 5;
    private static final byte STRING = 6;
    private static final byte TYPED_STRING = 7;
    private static final byte ARRAY = 8;
    private static final byte OBJECT = 9;
    private static final int LONG_COUNT_MARKER = 0xFF;

    private static final String UNSIGNED_PREFIX = "+";

    private JsonCodec() {}

    static byte[] encodeDocument(JsonValue document) {
        ByteWriter output = new ByteWriter(128);
        writeValue(output, document, 0);
        return output.toByteArray();
    }

    static JsonValue readValue(ByteBuffer input) {
        byte tag = input.get();
        return switch (tag) {
            case NULL -> JsonValue.Literal.NULL;
            case FALSE -> JsonValue.Literal.FALSE;
            case TRUE -> JsonValue.Literal.TRUE;
            case INTEGER -> readNumber(input, TypeFamily.INTEGER);
            case DECIMAL -> readNumber(input, TypeFamily.DECIMAL);
            case DOUBLE -> readNumber(input, TypeFamily.DOUBLE);
            case STRING -> new JsonValue.Text(readString(input));
            case TYPED_STRING -> new JsonValue.Text(readString(input), readString(input));
            case ARRAY -> readArray(input);
            case OBJECT -> readObject(input);
            default -> throw new IllegalStateException("stored JSON has the unknown tag " + tag);
        };
    }

    private static void writeValue(ByteWriter output, JsonValue value, int depth) {
        byte tag = getTag(value);
        output.writeByte(tag);
        if (tag == ARRAY || tag == OBJECT) {
            if (depth >= JsonValue.MAX_DEPTH) {
                throw new SqlException(ErrorCode.JSON_DOCUMENT_TOO_DEEP);
            }
            writeCount(output, value.getChildren().size());
        }
        switch (value) {
            case JsonValue.Literal _ -> {}
            case JsonValue.Numeric number ->
                writeString(output, (number.unsigned() ? UNSIGNED_PREFIX : "") + number.value());
            case JsonValue.Text text -> {
                writeString(output, text.value());
                if (tag == TYPED_STRING) {
                    writeString(output, text.typeName());
                }
            }
            case JsonValue.Array array -> array.elements().forEach(element -> writeValue(output, element, depth + 1));
            case JsonValue.Mapping object ->
                object.members().forEach((key, member) -> {
                    writeString(output, key);
                    writeValue(output, member, depth + 1);
                });
        }
    }

    private static byte getTag(JsonValue value) {
        return switch (value) {
            case JsonValue.Literal literal ->
                literal == JsonValue.Literal.NULL ? NULL : literal == JsonValue.Literal.TRUE ? TRUE : FALSE;
            case JsonValue.Numeric number ->
                number.family() == TypeFamily.INTEGER
                        ? INTEGER
                        : number.family() == TypeFamily.DECIMAL ? DECIMAL : DOUBLE;
            case JsonValue.Text text -> text.typeName().equals("STRING") ? STRING : TYPED_STRING;
            case JsonValue.Array _ -> ARRAY;
            case JsonValue.Mapping _ -> OBJECT;
        };
    }

    private static void writeString(ByteWriter output, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        writeCount(output, bytes.length);
        output.writeBytes(bytes, 0, bytes.length);
    }

    private static void writeCount(ByteWriter output, int count) {
        output.writeByte(Math.min(count, LONG_COUNT_MARKER));
        if (count >= LONG_COUNT_MARKER) {
            output.writeLong(count, Integer.BYTES);
        }
    }

    private static JsonValue readArray(ByteBuffer input) {
        JsonValue[] elements = new JsonValue[readCount(input)];
        Arrays.setAll(elements, _ -> readValue(input));
        return new JsonValue.Array(Arrays.asList(elements));
    }

    private static JsonValue readObject(ByteBuffer input) {
        SortedMap<String, JsonValue> members = new TreeMap<>(JsonValue.KEY_ORDER);
        for (int remaining = readCount(input); remaining > 0; remaining--) {
            members.put(readString(input), readValue(input));
        }
        return new JsonValue.Mapping(members);
    }

    private static JsonValue readNumber(ByteBuffer input, TypeFamily family) {
        String text = readString(input);
        return new JsonValue.Numeric(new BigDecimal(text), family, text.startsWith(UNSIGNED_PREFIX));
    }

    private static String readString(ByteBuffer input) {
        int length = readCount(input);
        int offset = input.position();
        input.position(offset + length);
        return new String(input.array(), input.arrayOffset() + offset, length, UTF_8);
    }

    private static int readCount(ByteBuffer input) {
        int count = input.get() & 0xFF;
        return count == LONG_COUNT_MARKER ? input.getInt() : count;
    }
}
