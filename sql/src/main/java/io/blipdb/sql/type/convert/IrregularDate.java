package io.blipdb.sql.type.convert;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * A date outside the calendar that MySQL accepts under some SQL modes, such as 2024-00-00 or 2024-02-31. It can
 * always be compared.
 *
 * @param nextValidDate the first date of the calendar that sorts after it
 * @param partialValue its value if it is one of the {@link PartialDates}; no other can be stored
 */
public record IrregularDate(
        boolean hasZeroPart,
        LocalDate nextValidDate,
        @Nullable LocalDateTime partialValue) {
    /** Returns null for a date of the calendar, and for fields that MySQL accepts under no mode. */
    public static @Nullable IrregularDate ofFields(int year, int month, int day) {
        if (year > Temporals.MAX_YEAR || month > 12 || day > 31) {
            return null;
        }
        LocalDate monthStart = LocalDate.of(year, Math.max(month, 1), 1);
        if (month == 0 || day == 0) {
            return new IrregularDate(
                    true,
                    monthStart,
                    (year | month | day) == 0
                            ? null
                            : PartialDates.createDate(year, month, day).atStartOfDay());
        }
        return day > monthStart.lengthOfMonth() ? new IrregularDate(false, monthStart.plusMonths(1), null) : null;
    }

    /** {@code timeOfDay} is null if it is not known exactly. */
    IrregularDate withTime(@Nullable Duration timeOfDay) {
        return new IrregularDate(
                hasZeroPart,
                nextValidDate,
                partialValue == null || timeOfDay == null || timeOfDay.toDays() > 0
                        ? null
                        : partialValue.plus(timeOfDay));
    }

    /** Returns a value that sorts like this date. Unless it is partial, its nanoseconds keep it from equalling any other. */
    public LocalDateTime toComparedValue(SqlType otherType) {
        return partialValue != null && otherType.kind() != TypeKind.TIMESTAMP
                ? partialValue
                : nextValidDate.atStartOfDay().minusNanos(1);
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
