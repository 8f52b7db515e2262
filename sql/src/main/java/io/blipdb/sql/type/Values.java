package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ordering, equality and basic properties of the values of one type. */
public final class Values {
    /** It can be written to disk like any value, and differs from the key of every document, which is a string. */
    private static final Object NULL_HASH_KEY = JsonValue.Literal.NULL;

    private static final CharMatcher SPACE = CharMatcher.is(' ');

    public static final int MIN_LARGE_VALUE_BYTES = 2048;

    private Values() {}

    /** Returns the ORDER BY order of {@code type}: NULL first, ENUM and SET by number, strings by collation. */
    public static Comparator<@Nullable Object> getComparator(SqlType type) {
        return (left, right) -> left == null || right == null
                ? Boolean.compare(left != null, right != null)
                : compare(type, left, right);
    }

    /** Compares two values in the order of {@link #getComparator}. */
    public static int compare(SqlType type, Object left, Object right) {
        if (left instanceof Long number) {
            return type.unsigned() ? Long.compareUnsigned(number, (Long) right) : Long.compare(number, (Long) right);
        }
        return switch (type.family()) {
            case NULL, INTEGER -> throw new IllegalArgumentException(left.getClass() + " is not a value of " + type);
            case DECIMAL -> ((BigDecimal) left).compareTo((BigDecimal) right);
            // Adding zero turns negative zero into zero.
            case DOUBLE -> Double.compare((Double) left + 0.0, (Double) right + 0.0);
            case STRING ->
                type.hasMembers()
                        ? Long.compareUnsigned(
                                Members.toNumber(type, (String) left), Members.toNumber(type, (String) right))
                        : type.collation().compare((String) left, (String) right);
            case BINARY -> Arrays.compareUnsigned((byte[]) left, (byte[]) right);
            case DATE -> PartialDates.compareDates((LocalDate) left, (LocalDate) right);
            case TIME -> ((Duration) left).compareTo((Duration) right);
            case DATETIME -> PartialDates.compareDateTimes((LocalDateTime) left, (LocalDateTime) right);
            case TIMESTAMP -> ((Instant) left).compareTo((Instant) right);
            case JSON -> JsonOrder.compare((JsonValue) left, (JsonValue) right);
        };
    }

    /** Returns an object whose {@code equals} and {@code hashCode} follow SQL equality, for hash tables. */
    public static Object toHashKey(SqlType type, @Nullable Object value) {
        if (value == null) {
            return NULL_HASH_KEY;
        }
        return switch (type.family()) {
            case DECIMAL -> ((BigDecimal) value).stripTrailingZeros();
            case DOUBLE -> (Double) value + 0.0;
            // A Latin-1 string is a byte array with intrinsic hashing and comparison.
            case STRING ->
                type.hasMembers() ? value : new String(type.collation().createSortKey((String) value), ISO_8859_1);
            case BINARY -> new String((byte[]) value, ISO_8859_1);
            case JSON -> JsonOrder.toHashKey((JsonValue) value);
            default -> value;
        };
    }

    /** Returns the type of a literal with {@code value}; a string gets {@code collation}. */
    public static SqlType inferType(@Nullable Object value, Collation collation) {
        return switch (value) {
            case null -> SqlType.NULL;
            // A length of 1 would mark the number as a truth value.
            case Long number ->
                SqlType.BIGINT.withLength(Math.max(2, BigDecimal.valueOf(number).precision()));
            case BigDecimal number ->
                SqlType.ofDecimalDigits(Math.max(1, number.precision() - number.scale()), Math.max(0, number.scale()));
            case Double _ -> SqlType.DOUBLE;
            case String text ->
                SqlType.ofVarchar(
                        countCharacters(text), collation == Collation.BINARY ? Collation.UTF8MB4_0900_BIN : collation);
            case byte[] bytes -> SqlType.ofVarbinary(bytes.length);
            case LocalDate _ -> SqlType.DATE;
            case Duration time -> SqlType.ofTime(inferScale(time.toNanosPart()));
            case LocalDateTime dateTime -> SqlType.ofDateTime(inferScale(dateTime.get(ChronoField.NANO_OF_SECOND)));
            case Instant instant -> SqlType.ofTimestamp(inferScale(instant.get(ChronoField.NANO_OF_SECOND)));
            case JsonValue _ -> SqlType.JSON;
            default -> throw new IllegalArgumentException("value has no SQL type: " + value.getClass());
        };
    }

    /** Returns the value that a NOT NULL column without a default takes: zero, empty, or the first ENUM member. */
    public static Object getImplicitDefault(SqlType type) {
        return switch (type.family()) {
            case NULL, INTEGER -> 0L;
            case DECIMAL -> BigDecimal.valueOf(0, type.scale());
            case DOUBLE -> 0.0;
            case STRING -> {
                BinaryFormat format = type.collation().findBinaryFormat();
                yield format != null
                        ? Objects.requireNonNull(format.findCanonicalText(new byte[format.getSizeBytes()], ""))
                        : type.kind() == TypeKind.ENUM ? type.members().getFirst() : "";
            }
            case BINARY -> new byte[type.kind() == TypeKind.BINARY ? (int) type.length() : 0];
            case DATE -> ZeroDates.DATE;
            case TIME -> Duration.ZERO;
            case DATETIME -> ZeroDates.DATETIME;
            case TIMESTAMP -> ZeroDates.TIMESTAMP;
            case JSON -> JsonValue.Literal.NULL;
        };
    }

    /** Returns the approximate heap size of {@code value}, for memory limits. */
    public static long estimateSizeBytes(@Nullable Object value) {
        return switch (value) {
            case null -> 8;
            case String text -> 60L + text.length();
            case byte[] bytes -> 28L + bytes.length;
            case JsonValue document -> document.estimateSizeBytes();
            case BigDecimal number -> number.precision() > Decimals.MAX_COMPACT_PRECISION ? 144 : 56;
            case LocalDateTime _ -> 88;
            default -> 40;
        };
    }

    /** Like {@link #estimateSizeBytes}, but takes constant time, and returns 0 for a value that is too small to account for. */
    public static long estimateLargeSizeBytes(@Nullable Object value) {
        long sizeBytes = value instanceof String text
                ? text.length()
                : value instanceof byte[] bytes
                        ? bytes.length
                        : value instanceof JsonValue.Text text
                                ? text.value().length()
                                : value instanceof JsonValue.Array array
                                        ? array.sizeBytes()
                                        : value instanceof JsonValue.Mapping object ? object.sizeBytes() : 0;
        return sizeBytes < MIN_LARGE_VALUE_BYTES ? 0 : sizeBytes;
    }

    public static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    public static String trimTrailingSpaces(String text) {
        return SPACE.trimTrailingFrom(text);
    }

    private static int inferScale(int nanos) {
        return nanos == 0 ? 0 : SqlType.MAX_TEMPORAL_SCALE;
    }
}
