package io.blipdb.sql.type;

import io.blipdb.sql.error.SqlException;
import java.time.LocalDate;
import java.time.LocalDateTime;

/**
 * Represents a date with a zero month or day, such as 1980-00-00, as a sentinel before the year -1. {@link
 * ZeroDates#isZero} is true of it, since it is outside the calendar too. Code that reads the fields of a stored date, or
 * orders dates, must use this class.
 */
public final class PartialDates {
    /** The sentinel's epoch day is this plus the packed fields, which are below 5,120,000. */
    private static final long FIRST_EPOCH_DAY = -7_000_000;

    private PartialDates() {}

    /** Returns the zero date, a partial date or a date of the calendar; throws a DateTimeException for any other. */
    public static LocalDate createDate(int year, int month, int day) {
        if (month != 0 && day != 0) {
            return LocalDate.of(year, month, day);
        }
        int packed = packFields(year, month, day);
        return packed == 0 ? ZeroDates.DATE : LocalDate.ofEpochDay(FIRST_EPOCH_DAY + packed);
    }

    public static boolean isPartial(LocalDate date) {
        return date.getYear() < ZeroDates.DATE.getYear();
    }

    /** Throws error 1235 if {@code value} is partial, for an operation that has no result for such a date. */
    public static void refusePartial(LocalDateTime value) {
        if (isPartial(value.toLocalDate())) {
            throw SqlException.unsupported("this operation on a date with a zero month or day");
        }
    }

    /** Returns a number whose order is that of SQL. It is negative for the zero date. */
    public static int packDate(LocalDate date) {
        return isPartial(date)
                ? (int) (date.toEpochDay() - FIRST_EPOCH_DAY)
                : packFields(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }

    public static LocalDate unpackDate(int packed) {
        return createDate(packed >> 9, (packed >> 5) & 15, packed & 31);
    }

    /** Like the other fields, it is 0 for the zero date. */
    public static int getYear(LocalDate date) {
        return Math.max(0, packDate(date)) >> 9;
    }

    public static int getMonth(LocalDate date) {
        return (Math.max(0, packDate(date)) >> 5) & 15;
    }

    public static int getDay(LocalDate date) {
        return Math.max(0, packDate(date)) & 31;
    }

    static int compareDates(LocalDate left, LocalDate right) {
        return Integer.compare(packDate(left), packDate(right));
    }

    static int compareDateTimes(LocalDateTime left, LocalDateTime right) {
        int order = compareDates(left.toLocalDate(), right.toLocalDate());
        return order != 0 ? order : left.toLocalTime().compareTo(right.toLocalTime());
    }

    /** Bit fields decode with shifts, where a day count would need divisions. */
    private static int packFields(int year, int month, int day) {
        return (year << 9) | (month << 5) | day;
    }
}
