package io.blipdb.sql.function.temporal;

import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.ToIntFunction;

/** EXTRACT and the functions that return one field of a date or time. */
public final class TemporalFields {
    private TemporalFields() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "year",
                1,
                call -> Coercions.coerceTo(createExtract(IntervalUnit.YEAR, call.get(0)), SqlType.COMPUTED_YEAR));
        registry.define("quarter", 1, call -> createExtract(IntervalUnit.QUARTER, call.get(0)));
        registry.define("month", 1, call -> createExtract(IntervalUnit.MONTH, call.get(0)));
        registry.define("day, dayofmonth", 1, call -> createExtract(IntervalUnit.DAY, call.get(0)));
        registry.define("hour", 1, call -> bindTimeField(call, ChronoUnit.HOURS));
        registry.define("minute", 1, call -> bindTimeField(call, ChronoUnit.MINUTES));
        registry.define("second", 1, call -> bindTimeField(call, ChronoUnit.SECONDS));
        registry.define("microsecond", 1, call -> bindTimeField(call, ChronoUnit.MICROS));
        registry.define("dayofyear", 1, call -> createCalendarField(call.get(0), LocalDate::getDayOfYear));
        registry.define(
                "dayofweek",
                1,
                call -> createCalendarField(
                        call.get(0), date -> date.getDayOfWeek().plus(1).getValue()));
        registry.define(
                "weekday",
                1,
                call -> createCalendarField(
                        call.get(0), date -> date.getDayOfWeek().ordinal()));
        registry.define(
                "weekofyear", 1, call -> createCalendarField(call.get(0), date -> Weeks.getWeek(date, Weeks.ISO_MODE)));
        registry.define(
                "week",
                1,
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                call.asDateTime(0),
                                // As in MySQL, a table definition ignores default_week_format.
                                call.size() > 1 || !call.hasSession()
                                        ? call.withDefault(1, 0L).asLong(1).orElse(0L)
                                        : call.getSetting("default_week_format", 0L)
                                                .mapCached((mode, _) -> (Long) mode),
                                (value, mode, _) -> (long) Weeks.getWeek(value.toLocalDate(), mode)));
        registry.define(
                "yearweek",
                1,
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                call.asDateTime(0),
                                call.withDefault(1, 0L).asLong(1).orElse(0L),
                                (value, mode, _) -> Weeks.getYearAndWeek(value.toLocalDate(), mode)));
    }

    /** Creates {@code EXTRACT(unit FROM operand)}; the fields of a compound unit are concatenated as digits. */
    public static Expression createExtract(IntervalUnit unit, Expression operand) {
        return switch (unit) {
            case YEAR -> createDateField(operand, PartialDates::getYear);
            case YEAR_MONTH ->
                createDateField(operand, date -> PartialDates.getYear(date) * 100 + PartialDates.getMonth(date));
            case QUARTER ->
                createDateField(
                        operand, date -> Math.ceilDiv(PartialDates.getMonth(date), Interval.MONTHS_PER_QUARTER));
            case MONTH -> createDateField(operand, PartialDates::getMonth);
            case WEEK -> throw new IllegalArgumentException("unit WEEK must be bound as the function WEEK");
            case DAY -> createDateField(operand, PartialDates::getDay);
            default -> {
                List<ChronoUnit> fields = Interval.getFields(unit);
                yield Derivation.of(SqlType.BIGINT)
                        .apply(
                                TemporalOperands.asDateTimeOrTime(ParameterValue.normalizeIsoDateTime(operand)),
                                (value, _) -> concatenateTimeFields(value, fields));
            }
        };
    }

    /** Creates a field that is 0 for the zero date. */
    private static Expression createDateField(Expression operand, ToIntFunction<LocalDate> field) {
        return Derivation.of(SqlType.BIGINT).apply(TemporalOperands.asDateFields(operand), (value, _) ->
                (long) field.applyAsInt(value.toLocalDate()));
    }

    /** Creates a field that is NULL for the zero date. */
    private static Expression createCalendarField(Expression operand, ToIntFunction<LocalDate> field) {
        return Derivation.of(SqlType.BIGINT)
                .apply(Operand.asDateTime(operand), (value, _) -> (long) field.applyAsInt(value.toLocalDate()));
    }

    private static Expression bindTimeField(Call call, ChronoUnit field) {
        return Derivation.of(SqlType.BIGINT)
                .apply(
                        Operand.asTime(ParameterValue.normalizeIsoDateTime(call.get(0))),
                        (time, _) -> getTimeField(time.abs(), field));
    }

    private static long concatenateTimeFields(Object value, List<ChronoUnit> fields) {
        Duration time = value instanceof LocalDateTime dateTime ? Temporals.getTimeOfDay(dateTime) : (Duration) value;
        long digits = 0;
        for (ChronoUnit field : fields) {
            if (field != ChronoUnit.DAYS) {
                digits = digits * (field == ChronoUnit.MICROS ? Temporals.MICROS_PER_SECOND : 100)
                        + getTimeField(time.abs(), field);
            } else if (value instanceof LocalDateTime dateTime) {
                digits = dateTime.getDayOfMonth();
            }
        }
        return time.isNegative() ? -digits : digits;
    }

    private static long getTimeField(Duration magnitude, ChronoUnit field) {
        return switch (field) {
            case HOURS -> magnitude.toHours();
            case MINUTES -> magnitude.toMinutesPart();
            case SECONDS -> magnitude.toSecondsPart();
            default -> magnitude.toNanosPart() / Temporals.NANOS_PER_MICRO;
        };
    }
}
