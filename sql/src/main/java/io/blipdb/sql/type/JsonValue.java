package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/** An immutable JSON document or part of one. */
public sealed interface JsonValue {
    /** The maximum nesting of arrays and objects. */
    int MAX_DEPTH = 100;

    /** The binary JSON of the binary log has 16 bits for the length of a key. */
    int MAX_KEY_BYTES = 0xFFFF;

    /** The approximate heap size of a value, without its characters and children. */
    long NODE_BYTES = 96;

    /** The order in which MySQL keeps object keys: by length in bytes, then by content. */
    Comparator<String> KEY_ORDER = JsonValue::compareKeys;

    /** The three JSON keywords. */
    enum Literal implements JsonValue {
        NULL,
        FALSE,
        TRUE
    }

    /**
     * A number; {@code family} is INTEGER, DECIMAL or DOUBLE, and only JSON_TYPE observes whether an integer is
     * {@code unsigned}.
     */
    record Numeric(BigDecimal value, TypeFamily family, boolean unsigned) implements JsonValue {}

    /** A string, or a temporal or binary SQL value in its text form; {@code typeName} is what JSON_TYPE returns. */
    record Text(String value, String typeName) implements JsonValue {
        public Text(String value) {
            this(value, "STRING");
        }
    }

    /**
     * An array. A value can occur many times in a document, so a traversal could take far longer than its construction. Each
     * container therefore keeps its {@link #estimateSizeBytes}.
     */
    record Array(List<JsonValue> elements, long sizeBytes) implements JsonValue {
        public Array(List<JsonValue> elements) {
            this(elements, estimateContainerBytes(List.of(), elements));
        }
    }

    /** An object, whose {@code members} are sorted by {@link #KEY_ORDER}. */
    record Mapping(SortedMap<String, JsonValue> members, long sizeBytes) implements JsonValue {
        public Mapping(SortedMap<String, JsonValue> members) {
            this(members, estimateContainerBytes(members.keySet(), members.values()));
        }
    }

    /** Returns the elements of an array or the member values of an object. */
    default Collection<JsonValue> getChildren() {
        return switch (this) {
            case Array array -> array.elements();
            case Mapping object -> object.members().values();
            default -> List.of();
        };
    }

    /** Returns the elements of an array; any other value acts as an array of one. */
    default List<JsonValue> asElements() {
        return this instanceof Array array ? array.elements() : List.of(this);
    }

    default int getDepth() {
        return 1 + getChildren().stream().mapToInt(JsonValue::getDepth).max().orElse(0);
    }

    /** Returns the approximate size in the heap, if no value were shared. It is also no less than that of the text. */
    default long estimateSizeBytes() {
        return switch (this) {
            case Text text -> NODE_BYTES + estimateEscapedLength(text.value());
            case Array array -> array.sizeBytes();
            case Mapping object -> object.sizeBytes();
            default -> NODE_BYTES;
        };
    }

    /** Returns the length of {@code text} if each control character takes a Unicode escape. */
    static long estimateEscapedLength(String text) {
        long length = text.length();
        for (int index = 0; index < text.length(); index++) {
            length += text.charAt(index) < ' ' ? 5 : 0;
        }
        return length;
    }

    private static long estimateContainerBytes(Collection<String> keys, Collection<JsonValue> children) {
        long sizeBytes = NODE_BYTES;
        for (String key : keys) {
            sizeBytes += estimateEscapedLength(key);
        }
        for (JsonValue child : children) {
            sizeBytes += child.estimateSizeBytes();
        }
        return sizeBytes;
    }

    private static int compareKeys(String left, String right) {
        int order = countUtf8Bytes(left) - countUtf8Bytes(right);
        return order != 0 ? order : left.compareTo(right);
    }

    private static int countUtf8Bytes(String key) {
        return CharMatcher.ascii().matchesAllOf(key) ? key.length() : key.getBytes(UTF_8).length;
    }
}
