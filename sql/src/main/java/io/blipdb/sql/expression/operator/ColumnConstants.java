package io.blipdb.sql.expression.operator;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.ColumnAssigner;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.IrregularDate;
import io.blipdb.sql.type.convert.NumericConversions;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts a constant that is compared with a YEAR or temporal column. MySQL first stores the constant in the column's
 * type. If it does not fit, MySQL compares it with the column's number or text instead; here it then becomes a value
 * between two that the column can hold, so that an index still serves the comparison.
 */
final class ColumnConstants {
    private static final LocalDateTime FIRST_DATETIME = ZeroDates.DATETIME;
    private static final long DATETIME_RANGE_MICROS =
            ChronoUnit.MICROS.between(FIRST_DATETIME, LocalDateTime.of(Temporals.MAX_YEAR + 1, 1, 1, 0, 0));
    private static final long MAX_TIME_MICROS = Temporals.toMicros(Temporals.MAX_TIME);

    /** Below it, the order of the text of positive times is that of the times. */
    private static final long THREE_DIGIT_HOURS_MICROS = Temporals.toMicros(Duration.ofHours(100));

    private final SqlType source;
    private final SqlType columnType;

    private ColumnConstants(SqlType source, SqlType columnType) {
        this.source = source;
        this.columnType = columnType;
    }

    static boolean isConverted(Expression constant, Expression column) {
        if (!Coercions.isColumnAndConstant(column, constant)) {
            return false;
        }
        SqlType source = constant.type();
        return switch (column.type().kind()) {
            case YEAR, TIME -> source.kind() != column.type().kind() && source.kind() != TypeKind.JSON;
            case DATE, DATETIME, TIMESTAMP -> source.isNumeric();
            default -> false;
        };
    }

    static Expression convertConstant(Expression constant, SqlType columnType, SqlType comparisonType) {
        // A placeholder keeps all its fractional digits.
        boolean isExact =
                constant instanceof ParameterValue parameter && parameter.isPlaceholder() && columnType.isTemporal();
        ColumnConstants conversion = new ColumnConstants(constant.type(), isExact ? comparisonType : columnType);
        SqlType type = comparisonType.family() == constant.type().family() ? constant.type() : comparisonType;
        return CachedValue.cacheIfFixed(Derivation.of(type)
                .apply(Operand.asValue(constant), (value, context) -> switch (columnType.kind()) {
                    case YEAR ->
                        Conversions.convert(conversion.toYear(value, context), SqlType.WIDEST_DECIMAL, type, context);
                    case TIME ->
                        isExact && value instanceof String
                                ? TemporalConversions.toTime(value, constant.type(), context)
                                : conversion.toTime(value, context);
                    default -> Conversions.fromDateTime(conversion.toDateTime(value, context), type, context);
                }));
    }

    private BigDecimal toYear(Object value, EvaluationContext context) {
        if (source.isTemporal()) {
            return BigDecimal.valueOf(
                    PartialDates.getYear(requireNonNull(TemporalConversions.toDateTime(value, source, context))
                            .toLocalDate()));
        }
        BigDecimal number = NumericConversions.toDecimal(value, source, context);
        // The string '0' is the year 2000, unlike the number.
        Object year = number.signum() == 0 || !source.isString()
                ? storeValue(value, source, context)
                : storeValue(number, SqlType.WIDEST_DECIMAL, context);
        return year == null ? number : BigDecimal.valueOf((Long) year);
    }

    private Duration toTime(Object value, EvaluationContext context) {
        String text = Conversions.toUnquotedText(value, source, context);
        // A column stores midnight for some text that is no time.
        boolean isTime = !source.isString() || TemporalParser.parseTime(text, context.getTimeZone()) != null;
        if (isTime && storeValue(value, source, context) instanceof Duration time) {
            return time;
        }
        if (source.isNumeric()) {
            return Temporals.toTime(findFirstAbove(
                            -MAX_TIME_MICROS,
                            MAX_TIME_MICROS + 1,
                            micros -> exceedsNumber(Temporals.toTime(micros), columnType, value, context)))
                    .minusNanos(1);
        }
        long boundMicros = findFirstAbove(
                0,
                THREE_DIGIT_HOURS_MICROS,
                micros -> source.collation()
                                .compare(
                                        Conversions.toUnquotedText(Temporals.toTime(micros), columnType, context), text)
                        > 0);
        if (boundMicros == 0 || boundMicros == THREE_DIGIT_HOURS_MICROS) {
            boundMicros = boundMicros == 0 ? -MAX_TIME_MICROS : MAX_TIME_MICROS + 1;
        }
        return Temporals.toTime(boundMicros).minusNanos(1);
    }

    private LocalDateTime toDateTime(Object value, EvaluationContext context) {
        IrregularDate irregular = TemporalConversions.parseIrregularDate(value, source, context);
        if (irregular != null
                && columnType.kind() != TypeKind.TIMESTAMP
                && (!irregular.hasZeroPart() || irregular.isAllowed(context))) {
            return irregular.toComparedValue(columnType);
        }
        Object stored = storeValue(value, source, context);
        if (stored != null) {
            return requireNonNull(TemporalConversions.toDateTime(stored, columnType, context));
        }
        SqlType type = columnType.kind() == TypeKind.DATE ? columnType : SqlType.ofDateTime(columnType.scale());
        LocalDateTime partial =
                irregular == null || columnType.kind() == TypeKind.TIMESTAMP ? null : irregular.partialValue();
        if (partial != null
                && compareToNumber(Conversions.fromDateTime(partial, type, context), type, value, context) == 0) {
            return partial;
        }
        long boundMicros = findFirstAbove(
                0,
                DATETIME_RANGE_MICROS,
                micros -> exceedsNumber(
                        Conversions.fromDateTime(FIRST_DATETIME.plus(micros, ChronoUnit.MICROS), type, context),
                        type,
                        value,
                        context));
        return FIRST_DATETIME.plus(boundMicros, ChronoUnit.MICROS).minusNanos(1);
    }

    private boolean exceedsNumber(Object temporal, SqlType type, Object number, EvaluationContext context) {
        return compareToNumber(temporal, type, number, context) > 0;
    }

    private int compareToNumber(Object temporal, SqlType type, Object number, EvaluationContext context) {
        return NumericConversions.toDecimal(temporal, type, context)
                .compareTo(NumericConversions.toDecimal(number, source, context));
    }

    /** Returns null if the column cannot hold {@code value}. */
    private @Nullable Object storeValue(Object value, SqlType type, EvaluationContext context) {
        try {
            return new ColumnAssigner("", columnType)
                    .assign(
                            value,
                            type,
                            1,
                            new StrictEvaluationContext(context.getTimeZone(), context.getStatementTime(), _ -> false));
        } catch (SqlException _) {
            return null;
        }
    }

    /** Returns the first number from {@code start} that satisfies the monotonic {@code isAbove}, or {@code end}. */
    private static long findFirstAbove(long start, long end, LongPredicate isAbove) {
        long low = start;
        long high = end;
        while (low < high) {
            long middle = low + (high - low) / 2;
            if (isAbove.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
