package io.blipdb.sql.function.temporal;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;

/** Week numbers under the eight modes of MySQL's WEEK(). */
final class Weeks {
    static final int ISO_MODE = 3;

    private static final int STARTS_ON_MONDAY = 1;
    /** The days before week 1 belong to the previous year's last week, not to week 0. */
    private static final int SPANS_YEARS = 2;

    private static final int INVERTS_FIRST_WEEK_RULE = 4;

    private Weeks() {}

    static int getWeek(LocalDate date, long mode) {
        WeekFields fields = getFields(mode);
        return date.get((mode & SPANS_YEARS) == 0 ? fields.weekOfYear() : fields.weekOfWeekBasedYear());
    }

    /** Returns the year to which the week of {@code date} belongs. */
    static int getYear(LocalDate date, long mode) {
        return date.get(getFields(mode).weekBasedYear());
    }

    static long getYearAndWeek(LocalDate date, long mode) {
        // No year precedes the year 0, so its first days are in its week 1.
        return Math.max(1, getYear(date, mode) * 100L + getWeek(date, mode | SPANS_YEARS));
    }

    static LocalDate getDate(int year, int week, DayOfWeek day, long mode) {
        WeekFields fields = getFields(mode);
        LocalDate firstWeekStart =
                LocalDate.of(year, 1, fields.getMinimalDaysInFirstWeek()).with(fields.dayOfWeek(), 1);
        return firstWeekStart.plusWeeks(week - 1L).with(TemporalAdjusters.nextOrSame(day));
    }

    private static WeekFields getFields(long mode) {
        boolean startsOnMonday = (mode & STARTS_ON_MONDAY) != 0;
        boolean needsFourDays = startsOnMonday == ((mode & INVERTS_FIRST_WEEK_RULE) == 0);
        return WeekFields.of(startsOnMonday ? DayOfWeek.MONDAY : DayOfWeek.SUNDAY, needsFourDays ? 4 : 7);
    }
}
