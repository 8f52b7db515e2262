package io.blipdb.sql.type;

import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.util.Comparator;

/** MySQL's order of JSON values: null, numbers, strings, objects, arrays, booleans, temporal and binary values. */
public final class JsonOrder {
    private static final Comparator<Iterable<JsonValue>> ELEMENT_ORDER =
            Comparators.lexicographical(JsonOrder::compare);
    private static final Comparator<JsonValue.Mapping> OBJECT_ORDER = Comparator.<JsonValue.Mapping>comparingInt(
                    object -> object.members().size())
            .thenComparing(object -> object.members().keySet(), Comparators.lexicographical(JsonValue.KEY_ORDER))
            .thenComparing(JsonValue::getChildren, ELEMENT_ORDER);

    private JsonOrder() {}

    public static int compare(JsonValue left, JsonValue right) {
        int rankOrder = Integer.compare(getRank(left), getRank(right));
        if (rankOrder != 0) {
            return rankOrder;
        }
        return switch (left) {
            case JsonValue.Literal literal -> literal.compareTo((JsonValue.Literal) right);
            case JsonValue.Numeric number -> number.value().compareTo(((JsonValue.Numeric) right).value());
            case JsonValue.Text time
            when time.typeName().equals("TIME") ->
                parseTimeDigits(time).compareTo(parseTimeDigits((JsonValue.Text) right));
            case JsonValue.Text text ->
                Collation.UTF8MB4_0900_BIN.compare(text.value(), ((JsonValue.Text) right).value());
            case JsonValue.Array array -> ELEMENT_ORDER.compare(array.elements(), right.getChildren());
            case JsonValue.Mapping object -> OBJECT_ORDER.compare(object, (JsonValue.Mapping) right);
        };
    }

    /** Returns a string that equals that of another value exactly if {@link #compare} returns zero. */
    public static String toHashKey(JsonValue value) {
        StringBuilder key = new StringBuilder();
        appendHashKey(value, key);
        return key.toString();
    }

    private static void appendHashKey(JsonValue value, StringBuilder key) {
        key.append(getRank(value));
        switch (value) {
            case JsonValue.Literal literal -> key.append(literal.name());
            case JsonValue.Numeric number -> key.append(number.value().stripTrailingZeros());
            case JsonValue.Text text ->
                key.append(text.value().length()).append(':').append(text.value());
            case JsonValue.Array array -> array.elements().forEach(element -> appendHashKey(element, key));
            case JsonValue.Mapping object ->
                object.members().forEach((name, member) -> {
                    appendHashKey(new JsonValue.Text(name), key);
                    appendHashKey(member, key);
                });
        }
        key.append(';');
    }

    private static int getRank(JsonValue value) {
        return switch (value) {
            case JsonValue.Literal literal -> literal == JsonValue.Literal.NULL ? 0 : 5;
            case JsonValue.Numeric _ -> 1;
            case JsonValue.Text text ->
                switch (text.typeName()) {
                    case "STRING" -> 2;
                    case "DATE" -> 6;
                    case "TIME" -> 7;
                    case "DATETIME", "TIMESTAMP" -> 8;
                    default -> 9;
                };
            case JsonValue.Mapping _ -> 3;
            case JsonValue.Array _ -> 4;
        };
    }

    private static BigDecimal parseTimeDigits(JsonValue.Text time) {
        return new BigDecimal(time.value().replace(":", ""));
    }
}
