package io.blipdb.sql.function.temporal;

import com.google.common.collect.Comparators;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.FractionScales;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.TemporalConversions;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions that build, add or subtract TIME values. */
public final class TimeFunctions {
    private static final int MAX_TEXT_LENGTH = 29;
    private static final BigDecimal SECONDS_PER_MINUTE = BigDecimal.valueOf(60);

    private static final Pattern NONZERO_DATE_AND_HOUR = Pattern.compile("^[^T1-9]*+[1-9][^T]*+T\\d");

    private TimeFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("time", 1, call -> Casts.createCast(call.get(0), SqlType.ofTime(getMaxScale(call)), false));
        registry.define(
                "timestamp",
                1,
                2,
                call -> Derivation.of(SqlType.ofDateTime(
                                Math.max(FractionScales.getDateOrTimeScale(call.get(0)), getMaxScale(call))))
                        .apply(
                                Operand.asDateTimeUnlessPartial(call.get(0)),
                                asAmount(call.withDefault(1, Duration.ZERO)),
                                TimeFunctions::addTime));
        registry.define("addtime", 2, call -> bindAddition(call, asAmount(call)));
        registry.define("subtime", 2, call -> bindAddition(call, asAmount(call).map((time, _) -> time.negated())));
        registry.define("timediff", 2, TimeFunctions::bindDifference);
        registry.define(
                "time_to_sec",
                1,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(call.asTime(0), (time, _) -> Temporals.toMicros(time) / Temporals.MICROS_PER_SECOND));
        registry.define(
                "sec_to_time",
                1,
                call -> deriveTime(call, 0)
                        .apply(
                                call.asDecimal(0),
                                (seconds, context) -> TemporalConversions.clampTime(
                                        Temporals.toTime(TemporalOperands.toMicros(seconds)), context)));
        registry.define(
                "maketime",
                3,
                call -> deriveTime(call, 2)
                        .apply(call.asLong(0), call.asLong(1), call.asDecimal(2), TimeFunctions::createTime));
    }

    /** A value with a date is no amount, although a temporal constant gives its time of day. */
    private static Operand<Duration> asAmount(Call call) {
        if (ParameterValue.isPlaceholder(call.get(1)) && call.getType(1).hasDate()) {
            // Unless the result has a date, MySQL takes the day of the month of a DATE as a number of days.
            boolean takesDays = call.getType(1).kind() == TypeKind.DATE
                    && !call.name().equals("timestamp")
                    && !call.getType(0).hasDate();
            return Operand.asDateTimeOrZero(call.get(1))
                    .map((date, _) -> takesDays ? Duration.ofDays(PartialDates.getDay(date.toLocalDate())) : null);
        }
        return call.getType(1).isTemporal() && !(call.get(1) instanceof RowValue)
                ? call.asTime(1)
                : TemporalOperands.asDateTimeOrTime(call.get(1))
                        .map((value, _) -> value instanceof Duration time ? time : null);
    }

    private static Expression bindDifference(Call call) {
        boolean hasOneDate =
                (call.getType(0).kind() == TypeKind.DATE) != (call.getType(1).kind() == TypeKind.DATE);
        int scale = getMaxScale(call);
        Expression[] operands = {call.get(0), call.get(1)};
        for (int index = 0; index < operands.length; index++) {
            // Beside a value with a date, MySQL reads text as a date, so a T can precede its time of day.
            if (call.getType(index).family() == TypeFamily.STRING
                    && call.getType(1 - index).hasDate()) {
                scale = Math.max(scale, FractionScales.getDateOrTimeScale(operands[index]));
                operands[index] = ParameterValue.normalizeIsoText(operands[index], NONZERO_DATE_AND_HOUR.asPredicate());
            }
        }
        return Derivation.of(SqlType.ofTime(scale))
                .apply(
                        TemporalOperands.asDateTimeOrTimeOrZero(operands[0]),
                        TemporalOperands.asDateTimeOrTimeOrZero(operands[1]),
                        (end, start, context) -> hasOneDate ? null : subtractTimes(end, start, context));
    }

    private static Expression bindAddition(Call call, Operand<Duration> amount) {
        Operand<Object> start = asStart(call.get(0));
        if (call.getType(0).isTemporal()) {
            int scale = ParameterValue.isPlaceholder(call.get(1)) ? SqlType.MAX_TEMPORAL_SCALE : getMaxScale(call);
            return Derivation.of(SqlType.of(call.getType(0).hasDate() ? TypeKind.DATETIME : TypeKind.TIME, 0, scale))
                    .apply(start, amount, TimeFunctions::addTime);
        }
        return call.deriveText(MAX_TEXT_LENGTH)
                .apply(
                        start,
                        amount,
                        (value, time, context) -> TemporalOperands.formatResult(addTime(value, time, context)));
    }

    /** MySQL takes a placeholder as a TIME, and keeps its date only for some readers of the sum. */
    private static Operand<Object> asStart(Expression argument) {
        Operand<Object> start = TemporalOperands.asDateTimeOrTime(argument);
        return !ParameterValue.isPlaceholder(argument)
                ? start
                : start.map((value, _) -> {
                    if (value instanceof LocalDateTime) {
                        throw RefusedOperands.TIME_ADDED_TO_DATE_PARAMETER.createError();
                    }
                    return value;
                });
    }

    private static @Nullable Object addTime(Object start, Duration amount, EvaluationContext context) {
        if (start instanceof LocalDateTime dateTime) {
            return IntervalArithmetic.addToDateTime(
                    dateTime, new Interval(Temporals.toMicros(amount), ChronoUnit.MICROS), context);
        }
        return TemporalConversions.clampTime(amount.plus((Duration) start), context);
    }

    private static @Nullable Duration subtractTimes(Object end, Object start, EvaluationContext context) {
        if (end instanceof LocalDateTime to && start instanceof LocalDateTime from) {
            if (!from.toLocalDate().equals(to.toLocalDate())) {
                Temporals.refuseYearZero(Comparators.min(from, to).toLocalDate());
            }
            return TemporalConversions.clampTime(Temporals.toTime(ChronoUnit.MICROS.between(from, to)), context);
        }
        return end instanceof Duration to && start instanceof Duration from
                ? TemporalConversions.clampTime(to.minus(from), context)
                : null;
    }

    private static @Nullable Duration createTime(
            long hours, long minutes, BigDecimal seconds, EvaluationContext context) {
        if (minutes < 0 || minutes > 59 || seconds.signum() < 0 || seconds.compareTo(SECONDS_PER_MINUTE) >= 0) {
            return null;
        }
        Duration magnitude = Duration.ofHours(Math.clamp(hours, Integer.MIN_VALUE, Integer.MAX_VALUE))
                .abs()
                .plusMinutes(minutes)
                .plus(Temporals.toTime(TemporalOperands.toMicros(seconds)));
        return TemporalConversions.clampTime(hours < 0 ? magnitude.negated() : magnitude, context);
    }

    private static Derivation deriveTime(Call call, int secondsIndex) {
        return Derivation.of(SqlType.ofTime(Temporals.getFractionScale(call.getType(secondsIndex))));
    }

    private static int getMaxScale(Call call) {
        return call.arguments().stream()
                .mapToInt(FractionScales::getScale)
                .max()
                .orElse(0);
    }
}
