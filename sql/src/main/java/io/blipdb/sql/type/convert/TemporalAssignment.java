package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Assignment to temporal columns. Outside strict mode, an invalid value becomes the zero value. */
final class TemporalAssignment {
    private static final double MAX_NUMERIC_DATETIME = 99_999_999_999_999.0;
    private static final Pattern DATE_WITH_VALID_FIELDS =
            Pattern.compile("\\d{2,4}\\p{Punct}(0?\\d|1[0-2])\\p{Punct}([0-2]?\\d|3[01])([ T]([01]?\\d|2[0-3]):.*)?");
    private static final Pattern TIME_WITH_NUMERIC_FIELDS = Pattern.compile("-?(\\d+ )?:?\\d\\S*");

    /** MySQL stores a blank string, or a number with a signed exponent, as midnight without a warning. */
    private static final Pattern IGNORED_TIME = Pattern.compile("\\s*|[\\d.]+[eE][+-]\\d+");

    private static final Pattern TIME_WITH_EXPONENT =
            Pattern.compile("\\s*+-?(\\d++ ++)?\\d*+(:\\d++){0,2}(\\.\\d++)?[eE][+-]?\\d");

    /** A longer number is read as a date. */
    private static final Pattern LONG_FIRST_FIELD = Pattern.compile("\\s*+-?(\\d{10,11})(?!\\d)");

    /** MySQL first reads 12 or more characters as a date, which is invalid if a letter ends its first field. */
    private static final Pattern DATE_WITH_EXPONENT =
            Pattern.compile("\\s*+-?(?=.{12})0*\\d{1,6}[eE][+-]?\\d", Pattern.DOTALL);

    private TemporalAssignment() {}

    /** Reports a {@code text} that {@link #normalizeTimeText} replaces with midnight, but that MySQL calls invalid. */
    static void checkTimeText(String text, AssignedValue assigned) {
        if (DATE_WITH_EXPONENT.matcher(text).lookingAt()) {
            reportInvalid(assigned, ErrorCode.WARN_DATA_TRUNCATED);
        }
    }

    /** MySQL stores midnight for an exponent or a first field above 32 bits. */
    static String normalizeTimeText(String text) {
        Matcher firstField = LONG_FIRST_FIELD.matcher(text);
        boolean overflows = firstField.lookingAt() && Long.parseLong(firstField.group(1)) >>> Integer.SIZE != 0;
        return overflows || TIME_WITH_EXPONENT.matcher(text).lookingAt() ? "0" : text;
    }

    /** Converts for a DATE, DATETIME or TIMESTAMP column. */
    static Object toDate(AssignedValue assigned) {
        SqlType target = assigned.target();
        TemporalParser.Result<LocalDateTime> parsed =
                TemporalConversions.parseDateTime(assigned.value(), assigned.source(), assigned.context());
        if (parsed == null && target.kind() != TypeKind.TIMESTAMP) {
            parsed = parsePartialDate(assigned);
        }
        if (parsed == null || parsed.isTruncated()) {
            reportInvalid(
                    assigned,
                    parsed == null && isOutOfRange(assigned)
                            ? ErrorCode.WARN_DATA_OUT_OF_RANGE
                            : ErrorCode.WARN_DATA_TRUNCATED);
        }
        if (parsed == null) {
            return Values.getImplicitDefault(target);
        }
        LocalDateTime rounded = Temporals.roundDateTime(parsed.value(), target.scale());
        if (rounded.getYear() > Temporals.MAX_YEAR
                || Temporals.isLeapDayOfYearZero(rounded.toLocalDate())
                || TemporalConversions.isForbiddenZero(rounded, assigned.context())
                || (target.kind() == TypeKind.TIMESTAMP && PartialDates.isPartial(rounded.toLocalDate()))) {
            reportInvalid(assigned, ErrorCode.WARN_DATA_OUT_OF_RANGE);
            return Values.getImplicitDefault(target);
        }
        if (target.kind() == TypeKind.TIMESTAMP && !ZeroDates.isZero(rounded)) {
            return toTimestamp(assigned, rounded);
        }
        if (target.kind() == TypeKind.DATE && !rounded.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            assigned.addTruncationNote();
        }
        return Conversions.fromDateTime(rounded, target, assigned.context());
    }

    /** Returns null for an invalid value, and throws error 1235 for one that only MySQL can store. */
    private static TemporalParser.@Nullable Result<LocalDateTime> parsePartialDate(AssignedValue assigned) {
        IrregularDate date =
                TemporalConversions.parseIrregularDate(assigned.value(), assigned.source(), assigned.context());
        if (date == null || !date.isAllowed(assigned.context())) {
            return null;
        }
        LocalDateTime value = date.partialValue();
        if (value == null || !assigned.context().canStorePartialDates()) {
            throw date.createError();
        }
        return new TemporalParser.Result<>(value, true, assigned.target().scale(), false);
    }

    static Duration toTime(AssignedValue assigned) {
        if (assigned.source().isString()
                && IGNORED_TIME.matcher(assigned.getText()).matches()) {
            return Duration.ZERO;
        }
        TemporalParser.Result<Duration> parsed =
                TemporalConversions.parseTime(assigned.value(), assigned.source(), assigned.context());
        if (parsed == null || parsed.isTruncated()) {

            boolean isOutOfRange = parsed == null
                    && TIME_WITH_NUMERIC_FIELDS.matcher(assigned.getText()).matches();
            reportInvalid(assigned, isOutOfRange ? ErrorCode.WARN_DATA_OUT_OF_RANGE : ErrorCode.WARN_DATA_TRUNCATED);
        }
        Duration time = parsed == null ? Duration.ZERO : parsed.value();
        Duration clamped = TemporalConversions.clampTime(time);
        if (!clamped.equals(time)) {
            reportInvalid(assigned, ErrorCode.WARN_DATA_OUT_OF_RANGE);
        }
        return Temporals.toTime(Temporals.roundMicros(
                Temporals.toMicros(clamped), assigned.target().scale()));
    }

    /** Returns whether MySQL calls an invalid date out of range instead of malformed. */
    private static boolean isOutOfRange(AssignedValue assigned) {
        return assigned.value() instanceof Number number
                ? number.doubleValue() < 0 || number.doubleValue() > MAX_NUMERIC_DATETIME
                : DATE_WITH_VALID_FIELDS.matcher(assigned.getText()).matches();
    }

    private static Instant toTimestamp(AssignedValue assigned, LocalDateTime localTime) {
        if (assigned.value() instanceof Instant given) {
            // The local time is ambiguous in the hour that repeats when daylight saving ends.
            return checkRange(
                    assigned,
                    Temporals.toInstant(Temporals.roundMicros(
                            Temporals.toMicros(given), assigned.target().scale())));
        }
        ZoneId zone = assigned.context().getTimeZone();
        if (zone.getRules().getValidOffsets(localTime).isEmpty()) {
            reportInvalid(assigned, ErrorCode.WARN_DATA_TRUNCATED);
        }
        return checkRange(assigned, LocalTimes.toInstant(localTime, assigned.value(), assigned.context()));
    }

    private static Instant checkRange(AssignedValue assigned, Instant instant) {
        if (instant.getEpochSecond() < 1 || instant.getEpochSecond() > Integer.MAX_VALUE) {
            reportInvalid(assigned, ErrorCode.WARN_DATA_OUT_OF_RANGE);
            return ZeroDates.TIMESTAMP;
        }
        return instant;
    }

    private static void reportInvalid(AssignedValue assigned, ErrorCode warningCode) {
        if (assigned.context().isStrict()) {
            SqlType target = assigned.target();
            assigned.reportIncorrectValue(
                    ErrorCode.INCORRECT_TEMPORAL_VALUE_FOR_FIELD,
                    target.kind() == TypeKind.TIMESTAMP ? "datetime" : target.getName());
        } else if (assigned.source().kind() == TypeKind.JSON) {
            // MySQL stores NULL for an expression, and the zero value for a column.
            throw SqlException.unsupported("storing JSON that is no valid date or time in a temporal column");
        } else {
            assigned.reportCondition(warningCode);
        }
    }
}
