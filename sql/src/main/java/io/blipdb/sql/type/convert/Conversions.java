package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.time.LocalDateTime;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Implicit conversion. Invalid input is reported through {@link ConversionContext#reportInvalidData}. */
public final class Conversions {
    private Conversions() {}

    /** Converts {@code value} to the family of {@code target}, without enforcing its length or range. */
    public static @Nullable Object convert(
            @Nullable Object value, SqlType source, SqlType target, ConversionContext context) {
        if (value == null || source.family() == target.family()) {
            return value;
        }
        return switch (target.family()) {
            case NULL -> null;
            case INTEGER -> NumericConversions.toLong(value, source, target.unsigned(), context);
            case DECIMAL -> NumericConversions.toDecimal(value, source, context);
            case DOUBLE -> NumericConversions.toDouble(value, source, context);
            case STRING ->
                isByteString(source)
                        ? decodeText(toBytes(value, source, context), target.collation())
                        : TextFormat.formatValue(source, value, context.getTimeZone());
            case BINARY -> toBytes(value, source, context);
            case TIME -> TemporalConversions.toTime(value, source, context);
            case DATE, DATETIME, TIMESTAMP -> {
                LocalDateTime dateTime = TemporalConversions.toDateTime(value, source, context);
                yield dateTime == null ? null : fromDateTime(dateTime, value, target, context);
            }
            case JSON -> toJsonScalar(value, source, context);
        };
    }

    private static String decodeText(byte[] bytes, Collation collation) {
        String text = collation.getCharacterSet().decode(bytes);
        BinaryFormat format = collation.findBinaryFormat();
        return format == null ? text : Objects.requireNonNullElse(format.findCanonicalText(bytes, text), text);
    }

    /** Converts {@code dateTime} to the representation of DATE, DATETIME or TIMESTAMP. */
    public static Object fromDateTime(LocalDateTime dateTime, SqlType target, ConversionContext context) {
        return fromDateTime(dateTime, dateTime, target, context);
    }

    /** {@code dateTime} was parsed from {@code origin}, whose offset can decide an ambiguous TIMESTAMP. */
    public static Object fromDateTime(
            LocalDateTime dateTime, Object origin, SqlType target, ConversionContext context) {
        return switch (target.kind()) {
            case DATE -> dateTime.toLocalDate();
            case TIMESTAMP -> LocalTimes.toInstant(dateTime, origin, context);
            default -> dateTime;
        };
    }

    public static boolean isTrue(@Nullable Object value, SqlType source, ConversionContext context) {
        if (value instanceof Long number) {
            return number != 0;
        }
        if (value instanceof JsonValue document) {
            // MySQL compares a document with the number 0, so even JSON false is true.
            return !(document instanceof JsonValue.Numeric number)
                    || number.value().signum() != 0;
        }
        return value != null && NumericConversions.toDouble(value, source, context) != 0;
    }

    /** Returns the bytes of {@code value} as a string in its own character set. */
    public static byte[] toBytes(Object value, SqlType source, ConversionContext context) {
        if (source.collation() == Collation.WIDE_GENERAL_CI) {
            throw SqlException.unsupported("the bytes of a ucs2, utf16 or utf32 string");
        }
        BinaryFormat format = source.collation().findBinaryFormat();
        byte[] bytes = format == null ? null : format.parseText((String) value);
        if (bytes != null) {
            return bytes;
        }
        if (value instanceof String text && source.family() == TypeFamily.STRING) {
            return source.collation().getCharacterSet().getValueBytes(text);
        }
        return TextFormat.formatBytes(
                source, value, context.getTimeZone(), source.collation().getCharacterSet());
    }

    /** Returns whether a value of {@code type} is a sequence of bytes when it is used as a string. */
    public static boolean isByteString(SqlType type) {
        return type.family() == TypeFamily.BINARY || type.kind() == TypeKind.BIT;
    }

    /** Returns the text of {@code value} to parse or to quote in a message; a JSON string gives its content. */
    public static String toUnquotedText(Object value, SqlType source, ConversionContext context) {
        return value instanceof JsonValue.Text text
                ? text.value()
                : TextFormat.formatValue(source, value, context.getTimeZone());
    }

    /** A string becomes a JSON string; it is not parsed. */
    private static JsonValue toJsonScalar(Object value, SqlType source, ConversionContext context) {
        if (isByteString(source)) {
            int protocolType = switch (source.kind()) {
                case BIT -> 16;
                case BLOB -> 252;
                case BINARY -> 254;
                default -> 15;
            };
            return new JsonValue.Text(
                    "base64:type" + protocolType + ":"
                            + Base64.getEncoder().encodeToString(toBytes(value, source, context)),
                    source.kind() == TypeKind.BIT ? "BIT" : "BLOB");
        }
        if (source.isNumeric()) {
            return new JsonValue.Numeric(
                    NumericConversions.toDecimal(value, source, context),
                    source.family(),
                    source.unsigned() && source.family() == TypeFamily.INTEGER);
        }
        if (source.isTemporal()) {
            String text = TextFormat.formatValue(
                    SqlType.of(source.kind(), 0, SqlType.MAX_TEMPORAL_SCALE), value, context.getTimeZone());
            return new JsonValue.Text(text, source.kind().name());
        }
        return new JsonValue.Text((String) value);
    }
}
