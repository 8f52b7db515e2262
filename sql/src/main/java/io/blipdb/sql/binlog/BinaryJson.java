package io.blipdb.sql.binlog;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonBinary;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonFormatter;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.TypeFamily;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.TreeMap;

/** Builds a document from MySQL's binary JSON. A detour through text would lose the types of decimals and dates. */
final class BinaryJson implements JsonFormatter {
    private final Deque<JsonValue> openContainers = new ArrayDeque<>();
    private JsonValue document = JsonValue.Literal.NULL;
    private String memberName = "";

    private BinaryJson() {}

    static JsonValue decodeDocument(byte[] bytes) {
        var builder = new BinaryJson();
        try {
            if (bytes.length > 0) {
                JsonBinary.parse(bytes, builder);
            }
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
        return builder.document;
    }

    @Override
    public void beginObject(int memberCount) {
        openContainer(new JsonValue.Mapping(new TreeMap<>(JsonValue.KEY_ORDER)));
    }

    @Override
    public void beginArray(int elementCount) {
        openContainer(new JsonValue.Array(new ArrayList<>(elementCount)));
    }

    @Override
    public void endObject() {
        openContainers.pop();
    }

    @Override
    public void endArray() {
        openContainers.pop();
    }

    @Override
    public void name(String name) {
        memberName = name;
    }

    @Override
    public void value(String value) {
        addValue(new JsonValue.Text(value));
    }

    @Override
    public void value(int value) {
        value(BigInteger.valueOf(value));
    }

    @Override
    public void value(long value) {
        value(BigInteger.valueOf(value));
    }

    @Override
    public void value(BigInteger value) {
        addValue(new JsonValue.Numeric(new BigDecimal(value), TypeFamily.INTEGER, value.bitLength() >= Long.SIZE));
    }

    @Override
    public void value(double value) {
        addValue(new JsonValue.Numeric(BigDecimal.valueOf(value), TypeFamily.DOUBLE, false));
    }

    @Override
    public void value(BigDecimal value) {
        addValue(new JsonValue.Numeric(value, TypeFamily.DECIMAL, false));
    }

    @Override
    public void value(boolean value) {
        addValue(value ? JsonValue.Literal.TRUE : JsonValue.Literal.FALSE);
    }

    @Override
    public void valueNull() {
        addValue(JsonValue.Literal.NULL);
    }

    @Override
    public void valueYear(int year) {
        value(year);
    }

    @Override
    public void valueDate(int year, int month, int day) {
        addValue(new JsonValue.Text("%04d-%02d-%02d".formatted(year, month, day), "DATE"));
    }

    @Override
    public void valueDatetime(int year, int month, int day, int hour, int minute, int second, int micros) {
        addValue(new JsonValue.Text(
                "%04d-%02d-%02d %02d:%02d:%02d.%06d".formatted(year, month, day, hour, minute, second, micros),
                "DATETIME"));
    }

    @Override
    public void valueTime(int hour, int minute, int second, int micros) {
        // The library decodes the fields of a negative TIME wrongly, and can lose its sign.
        throw SqlException.unsupported("replicating a TIME value within JSON");
    }

    @Override
    public void valueTimestamp(long epochSeconds, int micros) {
        throw SqlException.unsupported("replicating a TIMESTAMP value within JSON");
    }

    @Override
    public void valueOpaque(ColumnType type, byte[] value) {
        throw SqlException.unsupported("replicating a binary " + type + " value within JSON");
    }

    @Override
    public void nextEntry() {}

    private void openContainer(JsonValue container) {
        addValue(container);
        openContainers.push(container);
    }

    private void addValue(JsonValue value) {
        switch (openContainers.peek()) {
            case JsonValue.Mapping object -> object.members().put(memberName, value);
            case JsonValue.Array array -> array.elements().add(value);
            case null, default -> document = value;
        }
    }
}
