package io.blipdb.sql.type.convert;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TimeZones;
import io.blipdb.sql.type.ZeroDates;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the many spellings of dates and times that MySQL accepts. */
public final class TemporalParser {
    /**
     * A parsed value.
     *
     * @param hasTime whether the text had a time of day
     * @param scale the number of fractional second digits in the text, at most 6
     * @param isTruncated whether unparsed characters follow the value
     */
    public record Result<T>(T value, boolean hasTime, int scale, boolean isTruncated) {}

    private static final int DATE_FIELD_COUNT = 3;
    private static final int DATETIME_FIELD_COUNT = 6;
    private static final int MIN_DATETIME_LENGTH = "YYMMDDhhmmss".length();
    private static final long MAX_FIRST_FIELD = 0xFFFF_FFFFL;
    private static final Pattern DATE_AND_HOUR = Pattern.compile("\\d{4}-\\d\\d-\\d\\d \\d");
    private static final Pattern COMPACT_ISO_DATETIME =
            Pattern.compile("(\\d{6}|\\d{8})T(\\d++|\\d{6}\\.\\d*+)(?![\\p{Punct}&&[^+-]])");
    private static final Pattern ISO_TIME_WITH_FRACTION = Pattern.compile("T[\\d:]++\\.\\d++$");
    private static final Pattern EXPONENT = Pattern.compile("[eE][+-]?\\d");
    private static final Pattern OFFSET = Pattern.compile("[+-]\\d\\d:\\d\\d");
    private static final Pattern TRAILING_OFFSET = Pattern.compile("(?<=\\d)" + OFFSET + "$");
    private static final CharMatcher COMPACT_FIELDS =
            CharMatcher.inRange('0', '9').or(CharMatcher.is('T'));
    private static final CharMatcher PUNCTUATION =
            CharMatcher.anyOf("!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~").precomputed();

    private final String text;
    private final boolean hasTrailingWhitespace;
    private int position;
    private int scale;
    private boolean isSuffixRejected;
    private @Nullable IrregularDate irregularDate;

    private TemporalParser(String text) {
        this.text = text.strip();
        hasTrailingWhitespace = !this.text.isEmpty() && Character.isWhitespace(text.charAt(text.length() - 1));
    }

    /** Returns null if {@code text} is not a valid date. All zeros give {@link ZeroDates#DATETIME}. */
    public static @Nullable Result<LocalDateTime> parseDateTime(String text) {
        return new TemporalParser(text).readDateTime();
    }

    public static @Nullable IrregularDate parseIrregularDate(String text) {
        TemporalParser parser = new TemporalParser(text);
        return parser.readDateTime() == null ? parser.irregularDate : null;
    }

    /** Also accepts a trailing UTC offset such as {@code +05:30}, and then converts the value to {@code timeZone}. */
    public static @Nullable Result<LocalDateTime> parseZonedDateTime(String text, ZoneId timeZone) {
        return new TemporalParser(text).readZonedDateTime(timeZone);
    }

    private @Nullable Result<LocalDateTime> readZonedDateTime(ZoneId timeZone) {
        Result<LocalDateTime> local = readDateTime();
        if (local == null || !local.isTruncated() || !isAtOffset()) {
            return local;
        }
        ZoneId offset = TimeZones.findZone(text.substring(position));
        if (offset == null || ZeroDates.isZero(local.value())) {
            return null;
        }
        return new Result<>(
                LocalDateTime.ofInstant(Temporals.toInstant(local.value(), offset), timeZone),
                true,
                local.scale(),
                false);
    }

    /** Returns null if {@code text} is not a valid time. The result can exceed the range of TIME. */
    public static @Nullable Result<Duration> parseTime(String text, ZoneId timeZone) {
        return parseTime(text, timeZone, MAX_FIRST_FIELD + 1);
    }

    /** Like {@link #parseTime}, for the {@code digits} of a number. Unlike a string, a large number saturates. */
    static @Nullable Result<Duration> parseTimeOfNumber(String digits, ZoneId timeZone) {
        return parseTime(digits, timeZone, Integer.MAX_VALUE);
    }

    private static @Nullable Result<Duration> parseTime(String text, ZoneId timeZone, long firstFieldLimit) {
        TemporalParser parser = new TemporalParser(text);
        Result<LocalDateTime> dateTime = parser.canBeDateTime() ? parser.readZonedDateTime(timeZone) : null;
        if (dateTime != null && dateTime.hasTime()) {
            // A fraction that rounds up to midnight gives 24:00:00.
            boolean endsDay = dateTime.value().toLocalTime().equals(LocalTime.MIDNIGHT)
                    && (text.contains("23:59:59.") || (parser.isCompactIsoDateTime() && text.contains("T235959.")));
            return new Result<>(
                    endsDay ? Duration.ofDays(1) : Temporals.getTimeOfDay(dateTime.value()),
                    true,
                    dateTime.scale(),
                    dateTime.isTruncated());
        }
        parser.position = 0;
        int digitCount = parser.countDigits();
        // After an invalid suffix, MySQL reads the first field as a time.
        boolean isInvalidDateTime = dateTime == null
                && ((!parser.isSuffixRejected
                                && (DATE_AND_HOUR.matcher(text).lookingAt() || parser.isCompactIsoDateTime()))
                        || digitCount == MIN_DATETIME_LENGTH
                        || digitCount == MIN_DATETIME_LENGTH + 2);
        return isInvalidDateTime ? null : parser.readTime(firstFieldLimit);
    }

    /** Returns {@code text} without the UTC offset, such as {@code +05:30}, that follows its time of day. */
    public static String removeOffset(String text) {
        return TRAILING_OFFSET.matcher(text).replaceFirst("");
    }

    /** Returns whether {@code text}, given where a time is expected, is a date with a time of day. */
    public static boolean isDateTime(String text) {
        Result<LocalDateTime> dateTime = new TemporalParser(text).canBeDateTime() ? parseDateTime(text) : null;
        return dateTime != null && dateTime.hasTime();
    }

    private boolean canBeDateTime() {
        return text.length() >= MIN_DATETIME_LENGTH
                && (text.contains(" ")
                        || (hasTrailingWhitespace
                                && ISO_TIME_WITH_FRACTION.matcher(text).find())
                        || countDigits() >= MIN_DATETIME_LENGTH
                        || isCompactIsoDateTime());
    }

    private boolean isCompactIsoDateTime() {
        return text.length() >= MIN_DATETIME_LENGTH
                && COMPACT_ISO_DATETIME.matcher(text).lookingAt();
    }

    private @Nullable Result<LocalDateTime> readDateTime() {
        int digitCount = countDigits();
        boolean isCompact = digitCount == text.length()
                || text.charAt(digitCount) == '.'
                || (digitCount > 4 && text.charAt(digitCount) == 'T');
        int compactLength = digitCount;
        if (isCompact) {
            // The T counts as a digit, and only a fraction can follow the fields.
            compactLength = text.length() - COMPACT_FIELDS.trimLeadingFrom(text).length();
            if (compactLength == text.length() ? hasTrailingWhitespace : text.charAt(compactLength) != '.') {
                isSuffixRejected = digitCount > "YYMMDD".length();
                return null;
            }
        }
        int yearLength =
                !isCompact ? digitCount : compactLength == 4 || compactLength == 8 || compactLength >= 14 ? 4 : 2;
        int[] fields = new int[DATETIME_FIELD_COUNT];
        fields[0] = readNumber(yearLength);
        int fieldCount = 1;
        while (fieldCount < DATETIME_FIELD_COUNT && skipSeparators(fieldCount == DATE_FIELD_COUNT)) {
            fields[fieldCount++] = readNumber(isCompact ? 2 : Integer.MAX_VALUE);
        }
        if (digitCount == 0 || fieldCount < DATE_FIELD_COUNT) {
            return null;
        }
        long micros = fieldCount == DATETIME_FIELD_COUNT ? readFractionMicros() : 0;
        isSuffixRejected = hasInvalidSuffix(fieldCount);
        if (isSuffixRejected) {
            return null;
        }
        LocalDateTime value = createDateTime(fields, yearLength == 2, micros);
        return value == null
                ? null
                : new Result<>(value, fieldCount > DATE_FIELD_COUNT, scale, position < text.length());
    }

    /** MySQL truncates any suffix except a space after the hour or minute, and a sign that starts no UTC offset. */
    private boolean hasInvalidSuffix(int fieldCount) {
        if (fieldCount < DATETIME_FIELD_COUNT) {
            return fieldCount > DATE_FIELD_COUNT
                    && (position < text.length()
                            ? Character.isWhitespace(text.charAt(position))
                            : hasTrailingWhitespace);
        }
        return (text.startsWith("+", position) || text.startsWith("-", position))
                && (!isAtOffset() || text.endsWith("-00:00") || TimeZones.findZone(text.substring(position)) == null);
    }

    private boolean isAtOffset() {
        return OFFSET.matcher(text).region(position, text.length()).matches();
    }

    private @Nullable LocalDateTime createDateTime(int[] fields, boolean hasTwoDigitYear, long micros) {
        if ((fields[0] | fields[1] | fields[2] | fields[3] | fields[4] | fields[5] | micros) == 0) {
            return ZeroDates.DATETIME;
        }
        int year = hasTwoDigitYear ? Temporals.expandTwoDigitYear(fields[0]) : fields[0];
        try {
            LocalDateTime value = LocalDateTime.of(year, fields[1], fields[2], fields[3], fields[4], fields[5])
                    .plusNanos(micros * Temporals.NANOS_PER_MICRO);
            return value.getYear() <= Temporals.MAX_YEAR && !Temporals.isLeapDayOfYearZero(value.toLocalDate())
                    ? value
                    : null;
        } catch (DateTimeException _) {
            boolean isTimeValid = fields[3] < 24 && fields[4] < 60 && fields[5] < 60;
            IrregularDate date = isTimeValid ? IrregularDate.ofFields(year, fields[1], fields[2]) : null;
            Duration timeOfDay = Duration.ofSeconds(
                    fields[3] * 3600L + fields[4] * 60L + fields[5], micros * Temporals.NANOS_PER_MICRO);
            irregularDate = date == null ? null : date.withTime(position < text.length() ? null : timeOfDay);
            return null;
        }
    }

    /** Reads {@code [-][D ]hh:mm[:ss][.fraction]} or {@code [-]hhmmss[.fraction]}. */
    private @Nullable Result<Duration> readTime(long firstFieldLimit) {
        boolean isNegative = text.startsWith("-");
        scale = 0;
        position = isNegative ? 1 : 0;
        if (position == text.length() && !(isNegative && hasTrailingWhitespace)) {
            return null;
        }
        long firstField = readNumber(Integer.MAX_VALUE, firstFieldLimit);
        int firstFieldEnd = position;
        while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
        // MySQL takes the first field as days only if at least two characters follow the space.
        boolean hasSpace = position > firstFieldEnd;
        boolean hasDays = hasSpace && isDigitAt(position) && (position + 1 < text.length() || hasTrailingWhitespace);
        long hours = hasDays ? readTimeField() : firstField;
        if (Math.max(firstField, hours) > MAX_FIRST_FIELD) {
            return null;
        }
        long minutes = 0;
        long seconds = 0;
        if (skipBeforeDigit(':')) {
            minutes = readTimeField();
            seconds = skipBeforeDigit(':') ? readTimeField() : 0;
        } else if (!hasDays) {
            seconds = hours % 100;
            minutes = hours / 100 % 100;
            hours /= 10_000;
        }
        Duration time = Duration.ofDays(hasDays ? firstField : 0)
                .plusHours(hours)
                .plusMinutes(minutes)
                .plusSeconds(seconds)
                .plus(Temporals.toTime(readFractionMicros()));
        boolean isTruncated = position < text.length();
        boolean lacksField = (isTruncated || hasTrailingWhitespace)
                && !hasSpace
                && !text.equals("-")
                && !CharMatcher.inRange('0', '9').matchesAnyOf(text.substring(0, position));
        if (minutes > 59 || seconds > 59 || lacksField || isAtExponent()) {
            return null;
        }
        return new Result<>(isNegative ? time.negated() : time, true, scale, isTruncated);
    }

    private boolean isAtExponent() {
        return !text.startsWith(".", position - 1)
                && EXPONENT.matcher(text).region(position, text.length()).lookingAt();
    }

    private long readTimeField() {
        return readNumber(Integer.MAX_VALUE, MAX_FIRST_FIELD + 1);
    }

    /** Reads an optional fraction of a second, rounded at the seventh digit. */
    private long readFractionMicros() {
        if (!text.startsWith(".", position)) {
            return 0;
        }
        position++;
        int end = position + countDigits();
        scale = Math.min(end - position, SqlType.MAX_TEMPORAL_SCALE);
        long micros = (long) readNumber(scale) * Temporals.getMicrosPerUnit(scale) + (readNumber(1) >= 5 ? 1 : 0);
        position = end;
        return micros;
    }

    /** Returns whether a digit follows the separators. */
    private boolean skipSeparators(boolean isBeforeTime) {
        while (position < text.length()) {
            char current = text.charAt(position);
            if (!PUNCTUATION.matches(current)
                    && !(isBeforeTime && (current == 'T' || Character.isWhitespace(current)))) {
                break;
            }
            position++;
        }
        return isDigitAt(position);
    }

    private boolean skipBeforeDigit(char expected) {
        boolean isPresent = isDigitAt(position + 1) && text.charAt(position) == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private int readNumber(int maxDigits) {
        return (int) readNumber(maxDigits, Integer.MAX_VALUE);
    }

    private long readNumber(int maxDigits, long maxValue) {
        long number = 0;
        for (int i = 0; i < maxDigits && isDigitAt(position); i++) {
            number = Math.min(number * 10 + text.charAt(position++) - '0', maxValue);
        }
        return number;
    }

    private int countDigits() {
        int end = position;
        while (isDigitAt(end)) {
            end++;
        }
        return end - position;
    }

    private boolean isDigitAt(int index) {
        return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
}
