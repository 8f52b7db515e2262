package io.blipdb.sql.function.temporal;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.TemporalText;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds intervals to dates and times, and measures the interval between two dates. */
public final class IntervalArithmetic {
    private static final long MAX_MONTHS = 12L * (Temporals.MAX_YEAR + 1);
    private static final SqlType TEXT_RESULT = SqlType.ofChar(29, Collation.DEFAULT);

    private IntervalArithmetic() {}

    /** Creates {@code date + INTERVAL amount unit}, or the subtraction. */
    public static Expression createAddition(Expression date, Expression amount, IntervalUnit unit, boolean subtract) {
        Operand<Interval> interval = subtract
                ? Interval.asOperand(amount, unit).map((value, _) -> value.multiplyBy(-1))
                : Interval.asOperand(amount, unit);
        List<ChronoUnit> fields = Interval.getFields(unit);
        boolean isWholeDays = fields.getLast().isDateBased();
        SqlType source = date.type();
        if (!source.isTemporal()) {
            return new TemporalText(Derivation.of(TEXT_RESULT)
                    .withCoercibility(Coercibility.NUMERIC)
                    .apply(
                            Operand.asValue(date),
                            interval,
                            (value, step, context) -> addToText(value, source, step, isWholeDays, context)));
        }
        int scale = Math.max(
                source.scale(),
                fields.getLast() == ChronoUnit.MICROS
                        ? SqlType.MAX_TEMPORAL_SCALE
                        : unit == IntervalUnit.SECOND ? Temporals.getFractionScale(amount.type()) : 0);
        if (source.kind() == TypeKind.TIME && fields.getFirst().isTimeBased()) {
            return Derivation.of(SqlType.ofTime(scale))
                    .apply(Operand.asTime(date), interval, IntervalArithmetic::addToTime);
        }
        SqlType type = source.kind() == TypeKind.DATE && isWholeDays ? SqlType.DATE : SqlType.ofDateTime(scale);
        return Derivation.of(type)
                .apply(
                        Operand.asDateTime(date),
                        interval,
                        (start, step, context) -> Conversions.convert(
                                addToDateTime(start, step, context), SqlType.DATETIME, type, context));
    }

    /** Creates TIMESTAMPDIFF, the number of complete units from {@code start} to {@code end}. */
    public static Expression createDifference(IntervalUnit unit, Expression start, Expression end) {
        ChronoUnit field = Interval.getFields(unit).getFirst();
        int divisor = unit == IntervalUnit.QUARTER ? Interval.MONTHS_PER_QUARTER : 1;
        return Derivation.of(SqlType.BIGINT)
                .apply(
                        Operand.asDateTime(start),
                        Operand.asDateTime(end),
                        (from, to, _) -> countCompleteUnits(field, from, to) / divisor);
    }

    /** Unlike {@link ChronoUnit#between}, it completes a month on the first day after a shorter one. */
    private static long countCompleteUnits(ChronoUnit unit, LocalDateTime from, LocalDateTime to) {
        if (unit.compareTo(ChronoUnit.MONTHS) < 0) {
            return unit.between(from, to);
        }
        if (to.isBefore(from)) {
            return -countCompleteUnits(unit, /* from= */ to, /* to= */ from);
        }
        // January has every day of any month.
        boolean isLastMonthPartial =
                to.withMonth(1).withYear(0).isBefore(from.withMonth(1).withYear(0));
        long monthCount = to.getLong(ChronoField.PROLEPTIC_MONTH)
                - from.getLong(ChronoField.PROLEPTIC_MONTH)
                - (isLastMonthPartial ? 1 : 0);
        return unit == ChronoUnit.YEARS ? monthCount / 12 : monthCount;
    }

    static @Nullable LocalDateTime addToDateTime(LocalDateTime start, Interval step, EvaluationContext context) {
        LocalDateTime sum = start.plus(
                step.unit() == ChronoUnit.MONTHS ? Math.clamp(step.amount(), -MAX_MONTHS, MAX_MONTHS) : step.amount(),
                step.unit());
        Temporals.refuseYearZero(start.toLocalDate());
        Temporals.refuseYearZero(sum.toLocalDate());
        if (sum.getYear() >= 0 && sum.getYear() <= Temporals.MAX_YEAR) {
            return sum;
        }
        context.reportInvalidData(ErrorCode.DATETIME_FUNCTION_OVERFLOW, "datetime");
        return null;
    }

    private static @Nullable Duration addToTime(Duration start, Interval step, EvaluationContext context) {
        Duration sum = start.plus(Temporals.toTime(step.amount()));
        if (sum.abs().compareTo(Temporals.MAX_TIME) <= 0) {
            return sum;
        }
        context.reportInvalidData(ErrorCode.DATETIME_FUNCTION_OVERFLOW, "time");
        return null;
    }

    /** The sum of a string and an interval is a string, which shows a time of day and a fraction only if needed. */
    private static @Nullable String addToText(
            Object value, SqlType source, Interval step, boolean isWholeDays, EvaluationContext context) {
        TemporalParser.Result<LocalDateTime> start = TemporalConversions.parseAndReport(value, source, context);
        if (start == null || ZeroDates.isZero(start.value())) {
            return null;
        }
        LocalDateTime sum = addToDateTime(start.value(), step, context);
        return TemporalOperands.formatResult(sum != null && isWholeDays && !start.hasTime() ? sum.toLocalDate() : sum);
    }
}
