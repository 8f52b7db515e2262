package io.blipdb.sql.type;

import com.google.common.math.IntMath;
import io.blipdb.sql.error.RefusedOperands;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.time.zone.ZoneOffsetTransition;

/** Limits of the temporal types and arithmetic on their values. */
public final class Temporals {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final int NANOS_PER_MICRO = 1_000;
    public static final int MAX_YEAR = 9999;
    public static final Duration MAX_TIME = Duration.ofHours(839).minusSeconds(1);

    private static final LocalDate LEAP_DAY_OF_YEAR_ZERO = LocalDate.of(0, 2, 29);

    private Temporals() {}

    public static long toMicros(Duration time) {
        return time.getSeconds() * MICROS_PER_SECOND + time.getNano() / NANOS_PER_MICRO;
    }

    public static long toMicros(Instant instant) {
        return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / NANOS_PER_MICRO;
    }

    public static Duration toTime(long micros) {
        return Duration.ofSeconds(micros / MICROS_PER_SECOND, micros % MICROS_PER_SECOND * NANOS_PER_MICRO);
    }

    public static Instant toInstant(long epochMicros) {
        return Instant.ofEpochSecond(
                epochMicros / MICROS_PER_SECOND, epochMicros % MICROS_PER_SECOND * NANOS_PER_MICRO);
    }

    /** Interprets {@code dateTime} in {@code zone}. A time skipped by daylight saving maps to the end of the gap. */
    public static Instant toInstant(LocalDateTime dateTime, ZoneId zone) {
        if (ZeroDates.isZero(dateTime)) {
            PartialDates.refusePartial(dateTime);
            return ZeroDates.TIMESTAMP;
        }
        ZoneOffsetTransition transition = zone.getRules().getTransition(dateTime);
        return transition != null && transition.isGap()
                ? transition.getInstant()
                : dateTime.toInstant(zone.getRules().getOffset(dateTime));
    }

    public static LocalDateTime toDateTime(Instant instant, ZoneId zone) {
        return instant.equals(ZeroDates.TIMESTAMP) ? ZeroDates.DATETIME : LocalDateTime.ofInstant(instant, zone);
    }

    public static Duration getTimeOfDay(LocalDateTime dateTime) {
        return Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay());
    }

    public static int getMicroOfSecond(LocalDateTime dateTime) {
        return dateTime.get(ChronoField.MICRO_OF_SECOND);
    }

    /** Rounds half away from zero to {@code scale} fractional digits. */
    public static long roundMicros(long micros, int scale) {
        long unit = getMicrosPerUnit(scale);
        return (micros + Long.signum(micros) * (unit / 2)) / unit * unit;
    }

    public static LocalDateTime roundDateTime(LocalDateTime dateTime, int scale) {
        int micros = getMicroOfSecond(dateTime);
        if (micros == 0) {
            return dateTime;
        }
        LocalDateTime rounded = dateTime.plusNanos((roundMicros(micros, scale) - micros) * NANOS_PER_MICRO);
        if (rounded.getDayOfMonth() != dateTime.getDayOfMonth()) {
            PartialDates.refusePartial(dateTime);
        }
        return rounded;
    }

    public static LocalDateTime truncateDateTime(LocalDateTime dateTime, int scale) {
        int unit = getMicrosPerUnit(scale);
        return dateTime.withNano(getMicroOfSecond(dateTime) / unit * unit * NANOS_PER_MICRO);
    }

    /** Returns the microseconds in the last of {@code scale} fractional digits. */
    public static int getMicrosPerUnit(int scale) {
        return IntMath.pow(10, SqlType.MAX_TEMPORAL_SCALE - scale);
    }

    /** Maps 0 to 69 to the years from 2000, and 70 to 99 to the years from 1970. */
    public static int expandTwoDigitYear(int year) {
        return year + (year < 70 ? 2000 : 1900);
    }

    /** Returns the number of fractional second digits that a value of {@code type} can have when used as a time. */
    public static int getFractionScale(SqlType type) {
        return (type.isString() && !type.isBinaryLiteral()) || type.kind() == TypeKind.JSON
                ? SqlType.MAX_TEMPORAL_SCALE
                : Math.min(type.scale(), SqlType.MAX_TEMPORAL_SCALE);
    }

    /** Returns whether {@code date} is 29 February of the year 0, which Java's calendar has and MySQL's lacks. */
    public static boolean isLeapDayOfYearZero(LocalDate date) {
        return date.equals(LEAP_DAY_OF_YEAR_ZERO);
    }

    /** Throws error 1235 if {@code date} is in the year 0, whose day numbers and weekdays differ in MySQL. */
    public static void refuseYearZero(LocalDate date) {
        if (date.getYear() == 0) {
            throw RefusedOperands.CALENDAR_OF_YEAR_ZERO.createError();
        }
    }

    /** Returns whether the YEAR type holds {@code year}. */
    public static boolean isValidYearValue(long year) {
        return year == 0 || (year >= 1901 && year <= 2155);
    }
}
