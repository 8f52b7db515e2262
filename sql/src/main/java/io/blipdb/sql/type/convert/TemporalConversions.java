package io.blipdb.sql.type.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.ZeroDates;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/** Conversion of a value of any type to a date or time. An invalid value is reported and becomes NULL. */
public final class TemporalConversions {
    private static final int[] NUMERIC_DATE_LENGTHS = {6, 8, 12, 14};

    private TemporalConversions() {}

    public static @Nullable LocalDateTime toDateTime(Object value, SqlType source, ConversionContext context) {
        TemporalParser.Result<LocalDateTime> parsed = parseAndReport(value, source, context);
        return parsed == null ? null : parsed.value();
    }

    /** Converts like {@link #toDateTime}, and also tells whether the value had a time of day. */
    public static TemporalParser.@Nullable Result<LocalDateTime> parseAndReport(
            Object value, SqlType source, ConversionContext context) {
        TemporalParser.Result<LocalDateTime> parsed =
                value instanceof JsonValue document ? parseDocument(document) : parseDateTime(value, source, context);
        if (parsed == null) {
            refuseIrregularDate(value, source, context);
        }
        if (parsed == null || (!source.isTemporal() && isForbiddenZero(parsed.value(), context))) {
            context.reportInvalidData(
                    ErrorCode.INCORRECT_TEMPORAL_VALUE, "datetime", Conversions.toUnquotedText(value, source, context));
            return null;
        }
        if (parsed.isTruncated()) {
            context.reportInvalidData(
                    ErrorCode.TRUNCATED_WRONG_VALUE,
                    parsed.hasTime() ? "datetime" : "date",
                    Conversions.toUnquotedText(value, source, context));
        }
        return parsed;
    }

    /** Only a string is a date. Its UTC offset is ignored, and any other suffix makes it invalid. */
    private static TemporalParser.@Nullable Result<LocalDateTime> parseDocument(JsonValue document) {
        TemporalParser.Result<LocalDateTime> parsed = document instanceof JsonValue.Text text
                ? TemporalParser.parseDateTime(TemporalParser.removeOffset(text.value()))
                : null;
        return parsed == null || parsed.isTruncated() ? null : parsed;
    }

    public static @Nullable Duration toTime(Object value, SqlType source, ConversionContext context) {
        TemporalParser.Result<Duration> parsed = parseTime(value, source, context);
        if (parsed != null
                && (value instanceof JsonValue.Numeric
                        || (value instanceof JsonValue && parsed.isTruncated())
                        || (source.isNumeric() && parsed.value().abs().toSeconds() > Temporals.MAX_TIME.toSeconds()))) {
            parsed = null;
        }
        if (parsed == null || parsed.isTruncated()) {
            context.reportInvalidData(
                    ErrorCode.TRUNCATED_WRONG_VALUE, "time", Conversions.toUnquotedText(value, source, context));
        }
        return parsed == null ? null : clampTime(parsed.value(), context);
    }

    /** Limits {@code time} to the range of TIME, reporting a value outside it. */
    public static Duration clampTime(Duration time, ConversionContext context) {
        Duration clamped = clampTime(time);
        if (!clamped.equals(time)) {
            context.reportInvalidData(
                    ErrorCode.TRUNCATED_WRONG_VALUE,
                    "time",
                    TextFormat.formatValue(SqlType.TIME, time, context.getTimeZone()));
        }
        return clamped;
    }

    static Duration clampTime(Duration time) {
        return time.isNegative()
                ? Comparators.max(time, Temporals.MAX_TIME.negated())
                : Comparators.min(time, Temporals.MAX_TIME);
    }

    /** Converts without reporting anything; returns null for an invalid value. */
    public static TemporalParser.@Nullable Result<LocalDateTime> parseDateTime(
            Object value, SqlType source, ConversionContext context) {
        if (source.isTemporal()) {
            return new TemporalParser.Result<>(
                    convertTemporal(value, context), source.kind() != TypeKind.DATE, source.scale(), false);
        }
        return TemporalParser.parseZonedDateTime(toDateText(value, source, context), context.getTimeZone());
    }

    public static @Nullable IrregularDate parseIrregularDate(Object value, SqlType source, ConversionContext context) {
        return TemporalParser.parseIrregularDate(toDateText(value, source, context));
    }

    /** Throws error 1235 if MySQL would accept {@code value}, so that NULL or the zero date would be a wrong result. */
    private static void refuseIrregularDate(Object value, SqlType source, ConversionContext context) {
        IrregularDate date = parseIrregularDate(value, source, context);
        if (date != null && date.isAllowed(context)) {
            throw date.createError();
        }
    }

    private static String toDateText(Object value, SqlType source, ConversionContext context) {
        return isNumber(source)
                ? formatNumericDate(NumericConversions.toDecimal(value, source, context))
                : toText(value, source, context);
    }

    private static String toText(Object value, SqlType source, ConversionContext context) {
        return Conversions.isByteString(source)
                ? new String(Conversions.toBytes(value, source, context), UTF_8)
                : Conversions.toUnquotedText(value, source, context);
    }

    /** Returns whether the digits of a value are read as temporal fields. A BIT value is read as a string. */
    public static boolean isNumber(SqlType source) {
        return source.isNumeric() && !Conversions.isByteString(source);
    }

    static TemporalParser.@Nullable Result<Duration> parseTime(
            Object value, SqlType source, ConversionContext context) {
        if (source.isTemporal()) {
            Duration time = value instanceof Duration duration
                    ? duration
                    : Temporals.getTimeOfDay(convertTemporal(value, context));
            return new TemporalParser.Result<>(time, true, source.scale(), false);
        }
        if (isNumber(source)) {

            String digits = NumericConversions.toDecimal(value, source, context).toPlainString();
            return TemporalParser.parseTimeOfNumber(digits, context.getTimeZone());
        }
        return TemporalParser.parseTime(toText(value, source, context), context.getTimeZone());
    }

    public static boolean isForbiddenZero(LocalDateTime value, ConversionContext context) {
        return ZeroDates.isZero(value)
                && context.hasSqlMode(PartialDates.isPartial(value.toLocalDate()) ? "NO_ZERO_IN_DATE" : "NO_ZERO_DATE");
    }

    /** Rounds a temporal {@code value} to whole seconds, and returns any other value unchanged. */
    static Object roundToSeconds(Object value) {
        return switch (value) {
            case LocalDateTime dateTime -> {
                LocalDateTime rounded = Temporals.roundDateTime(dateTime, 0);
                yield rounded.getYear() > Temporals.MAX_YEAR
                        ? dateTime.toLocalDate().atStartOfDay()
                        : rounded;
            }
            case Duration time -> Temporals.toTime(Temporals.roundMicros(Temporals.toMicros(time), 0));
            case Instant instant -> Temporals.toInstant(Temporals.roundMicros(Temporals.toMicros(instant), 0));
            default -> value;
        };
    }

    private static LocalDateTime convertTemporal(Object value, ConversionContext context) {
        return switch (value) {
            case LocalDateTime dateTime -> dateTime;
            case LocalDate date -> date.atStartOfDay();
            case Instant instant -> Temporals.toDateTime(instant, context.getTimeZone());
            default ->
                LocalDate.ofInstant(context.getStatementTime(), context.getTimeZone())
                        .atStartOfDay()
                        .plus((Duration) value);
        };
    }

    /** Restores the leading zeros that a date loses as a number. */
    public static String formatNumericDate(BigDecimal number) {
        String digits = number.toBigInteger().toString();
        if (digits.length() < "MDD".length() && !digits.equals("0")) {
            return "";
        }
        for (int length : NUMERIC_DATE_LENGTHS) {
            if (number.signum() >= 0 && digits.length() <= length) {
                return "0".repeat(length - digits.length()) + (length > 8 ? number.toPlainString() : digits);
            }
        }
        return "";
    }
}
