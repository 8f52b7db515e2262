package io.blipdb.sql.type.convert;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Conversion of a value of any type to a number. */
public final class NumericConversions {
    private static final BigDecimal TWO_TO_THE_64 = new BigDecimal(BigInteger.ONE.shiftLeft(Long.SIZE));
    private static final NumericRange SIGNED_OR_UNSIGNED =
            new NumericRange(NumericRange.BIGINT.minimum(), NumericRange.BIGINT_UNSIGNED.maximum());

    private NumericConversions() {}

    /** Converts as {@code CAST(value AS SIGNED)} does, or as {@code UNSIGNED} does if {@code isTargetUnsigned}. */
    public static long toLong(Object value, SqlType source, boolean isTargetUnsigned, ConversionContext context) {
        if (value instanceof Long number) {
            return number;
        }
        if (value instanceof Double number) {
            return (long) Math.rint(number);
        }
        if (value instanceof JsonValue.Numeric number && number.family() == TypeFamily.DOUBLE) {
            return (long) Math.rint(number.value().doubleValue());
        }
        if (isText(value, source)) {
            String text = Conversions.toUnquotedText(value, source, context);
            NumericPrefix prefix = NumericPrefix.parseInteger(text);
            if (!prefix.isPresent() || !prefix.isComplete() || !SIGNED_OR_UNSIGNED.contains(prefix.value())) {
                context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, "INTEGER", text);
            }
            return SIGNED_OR_UNSIGNED.clamp(prefix.value()).longValue();
        }
        BigDecimal rounded = toDecimal(TemporalConversions.roundToSeconds(value), source, context)
                .setScale(0, RoundingMode.HALF_UP);
        NumericRange range =
                isTargetUnsigned || source.kind() != TypeKind.DECIMAL ? SIGNED_OR_UNSIGNED : NumericRange.BIGINT;
        if (!range.contains(rounded)) {
            context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, "DECIMAL", rounded);
        }
        return range.clamp(rounded).longValue();
    }

    public static double toDouble(Object value, SqlType source, ConversionContext context) {
        if (value instanceof Double number) {
            return number;
        }
        if (value instanceof Long number && (number >= 0 || !source.unsigned())) {
            return number.doubleValue();
        }
        BigDecimal exact =
                isText(value, source) ? parseText(value, source, "DOUBLE", context) : toDecimal(value, source, context);
        if (exact.signum() == 0
                && value instanceof String text
                && text.stripLeading().matches("(?s)-\\.?0.*")) {
            return -0.0;
        }
        return Math.clamp(exact.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
    }

    /** Rounds to {@code scale} fractional digits, as a FLOAT or DOUBLE column with that scale does. */
    public static double roundFraction(double number, int scale) {
        double factor = Math.pow(10, scale);
        return Double.isInfinite(number)
                ? number
                : Math.floor(number) + Math.rint((number - Math.floor(number)) * factor) / factor;
    }

    public static BigDecimal toDecimal(long value, boolean isUnsigned) {
        return isUnsigned && value < 0 ? BigDecimal.valueOf(value).add(TWO_TO_THE_64) : BigDecimal.valueOf(value);
    }

    public static BigDecimal toDecimal(Object value, SqlType source, ConversionContext context) {
        if (isText(value, source)) {
            return parseText(value, source, "DECIMAL", context);
        }
        return switch (source.family()) {
            case INTEGER -> toDecimal((Long) value, source.unsigned());
            case DECIMAL -> (BigDecimal) value;
            case DOUBLE -> BigDecimal.valueOf((Double) value);
            case STRING -> toDecimal(Members.toNumber(source, (String) value), true);
            case BINARY -> toDecimal(new BigInteger(1, (byte[]) value).longValue(), true);
            case JSON -> convertJson((JsonValue) value, context);
            default -> concatenateFields(TextFormat.formatValue(source, value, context.getTimeZone()));
        };
    }

    /** Returns whether the number of {@code value} results from parsing it, unlike that of an ENUM or SET. */
    static boolean isText(Object value, SqlType source) {
        return (source.isString() && !source.hasMembers() && !source.isBinaryLiteral())
                || value instanceof JsonValue.Text;
    }

    private static BigDecimal parseText(Object value, SqlType source, String targetName, ConversionContext context) {
        String text = Conversions.toUnquotedText(value, source, context);
        NumericPrefix prefix = NumericPrefix.parseNumber(text);
        if (!prefix.isComplete()) {
            context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, targetName, text);
        }
        return prefix.value();
    }

    private static BigDecimal convertJson(JsonValue value, ConversionContext context) {
        if (value instanceof JsonValue.Numeric number) {
            return number.value();
        }
        if (value != JsonValue.Literal.TRUE && value != JsonValue.Literal.FALSE) {
            context.reportInvalidData(ErrorCode.INVALID_JSON_VALUE_FOR_CAST, "DECIMAL", "", "?", 1);
        }
        return value == JsonValue.Literal.TRUE ? BigDecimal.ONE : BigDecimal.ZERO;
    }

    /** The number of a temporal value is its text without separators, such as 20240131 for 2024-01-31. */
    private static BigDecimal concatenateFields(String text) {
        BigDecimal digits = new BigDecimal(CharMatcher.anyOf("-: ").removeFrom(text));
        // The scale decides the digits of a quotient. In MySQL only a nonzero fraction counts, with all six digits.
        BigDecimal whole = digits.setScale(0, RoundingMode.DOWN);
        BigDecimal magnitude = whole.compareTo(digits) == 0 ? whole : digits.setScale(SqlType.MAX_TEMPORAL_SCALE);
        return text.startsWith("-") ? magnitude.negate() : magnitude;
    }
}
