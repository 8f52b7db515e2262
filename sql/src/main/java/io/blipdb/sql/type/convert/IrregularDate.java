package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.Temporals;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * A date outside the calendar that MySQL accepts under some SQL modes, such as 2024-00-00 or 2024-02-31. No value
 * represents it, but it can be compared.
 *
 * @param nextValidDate the first date of the calendar that sorts after it
 */
public record IrregularDate(boolean hasZeroPart, LocalDate nextValidDate) {
    /** Returns null for a date of the calendar, and for fields that MySQL accepts under no mode. */
    public static @Nullable IrregularDate ofFields(int year, int month, int day) {
        if (year > Temporals.MAX_YEAR || month > 12 || day > 31) {
            return null;
        }
        LocalDate monthStart = LocalDate.of(year, Math.max(month, 1), 1);
        if (month == 0 || day == 0) {
            return new IrregularDate(true, monthStart);
        }
        return day > monthStart.lengthOfMonth() ? new IrregularDate(false, monthStart.plusMonths(1)) : null;
    }

    /** Returns a value that sorts like this date and, with its nanoseconds, equals no stored one. */
    public LocalDateTime toComparedValue() {
        return nextValidDate.atStartOfDay().minusNanos(1);
    }

    public boolean isAllowed(ConversionContext context) {
        return hasZeroPart ? !context.hasSqlMode("NO_ZERO_IN_DATE") : context.hasSqlMode("ALLOW_INVALID_DATES");
    }

    /** Returns error 1235, for a case in which MySQL would compute or store a result. */
    public SqlException createError() {
        return SqlException.unsupported(
                hasZeroPart ? "a date with a zero month or day" : "a date beyond the end of its month");
    }
}
