package io.blipdb.sql.function.temporal;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.ZeroDates;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions on calendar dates and day numbers. */
public final class CalendarFunctions {
    /** TO_DAYS('1970-01-01'). */
    private static final long UNIX_EPOCH_DAY_NUMBER = 719_528;

    private static final long FIRST_DAY_NUMBER = 366;
    private static final long LAST_DAY_NUMBER = 3_652_424;
    private static final long SECONDS_PER_DAY = 86_400;

    private CalendarFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("date", 1, call -> Casts.createCast(call.get(0), SqlType.DATE, false));
        registry.define(
                "last_day",
                1,
                call -> Derivation.of(SqlType.DATE)
                        .apply(
                                TemporalOperands.asDateFields(call.get(0)),
                                (value, _) -> findLastDay(value.toLocalDate())));
        registry.define(
                "datediff",
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                call.asDateTime(0),
                                call.asDateTime(1),
                                (end, start, _) -> toDayNumber(end) - toDayNumber(start)));
        registry.define(
                "to_days",
                1,
                call -> Derivation.of(SqlType.BIGINT).apply(call.asDateTime(0), (value, _) -> toDayNumber(value)));
        registry.define(
                "to_seconds",
                1,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                call.asDateTime(0),
                                (value, _) -> toDayNumber(value) * SECONDS_PER_DAY
                                        + value.toLocalTime().toSecondOfDay()));
        registry.define(
                "from_days",
                1,
                call -> Derivation.of(SqlType.DATE)
                        .apply(
                                call.asLong(0),
                                (number, _) -> Objects.requireNonNullElse(toDate(number), ZeroDates.DATE)));
        registry.define(
                "makedate",
                2,
                call -> Derivation.of(SqlType.DATE)
                        .apply(call.asLong(0), call.asLong(1), (year, day, _) -> createDate(year, day)));
        registry.define(
                "period_add",
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                asMonthNumber(call, 0),
                                call.asLong(1),
                                (start, count, _) -> (start + count) / 12 * 100 + (start + count) % 12 + 1));
        registry.define(
                "period_diff",
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(asMonthNumber(call, 0), asMonthNumber(call, 1), (end, start, _) -> end - start));
    }

    private static @Nullable LocalDate findLastDay(LocalDate date) {
        int month = PartialDates.getMonth(date);
        if (month == 0) {
            return null;
        }
        LocalDate lastDay = YearMonth.of(PartialDates.getYear(date), month).atEndOfMonth();
        return Temporals.isLeapDayOfYearZero(lastDay) ? lastDay.minusDays(1) : lastDay;
    }

    private static long toDayNumber(LocalDateTime value) {
        return value.toLocalDate().toEpochDay() + UNIX_EPOCH_DAY_NUMBER;
    }

    private static @Nullable LocalDate toDate(long dayNumber) {
        return dayNumber < FIRST_DAY_NUMBER || dayNumber > LAST_DAY_NUMBER
                ? null
                : LocalDate.ofEpochDay(dayNumber - UNIX_EPOCH_DAY_NUMBER);
    }

    private static @Nullable LocalDate createDate(long year, long dayOfYear) {
        if (year < 0 || year > Temporals.MAX_YEAR || dayOfYear < 1 || dayOfYear > LAST_DAY_NUMBER) {
            return null;
        }
        int fullYear = year < 100 ? Temporals.expandTwoDigitYear((int) year) : (int) year;
        return toDate(toDayNumber(LocalDateTime.of(fullYear, 1, 1, 0, 0)) + dayOfYear - 1);
    }

    /** Converts a period, YYMM or YYYYMM, to a count of months. */
    private static Operand<Long> asMonthNumber(Call call, int index) {
        return call.asLong(index).map((period, _) -> {
            long year = period / 100;
            long month = period % 100;
            if (month < 1 || month > 12) {
                throw new SqlException(ErrorCode.WRONG_ARGUMENTS, call.name());
            }
            return (year < 100 ? Temporals.expandTwoDigitYear((int) year) : year) * 12 + month - 1;
        });
    }
}
