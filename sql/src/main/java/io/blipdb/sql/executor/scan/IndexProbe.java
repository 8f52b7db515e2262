package io.blipdb.sql.executor.scan;

import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.ComparisonOperands;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.NumericConversions;
import io.blipdb.sql.type.convert.RepeatedTime;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates the operand of {@code column <operator> operand} into a stored value, from which to build a key. */
public final class IndexProbe {
    /**
     * A stored value such that no other stored value lies between it and the operand.
     *
     * @param operandOrder zero if the operand equals {@code value}, negative if it is less, positive if it is greater
     * @param repeatedTime both occurrences, if the operand is a local time whose first occurrence is {@code value}
     */
    public record Bound(
            Object value, int operandOrder, @Nullable RepeatedTime repeatedTime) {
        Bound(Object value, int operandOrder) {
            this(value, operandOrder, null);
        }

        /** Returns the stored values that equal the operand. */
        List<Object> listEqualValues() {
            if (operandOrder != 0) {
                return List.of();
            }
            return repeatedTime == null ? List.of(value) : repeatedTime.listOccurrences();
        }
    }

    private final SqlType columnType;
    private final Expression operand;
    private final SqlType comparisonType;
    private final int maxValueCount;

    private IndexProbe(RowValue column, Expression operand, SqlType comparisonType) {
        this(column.type(), ComparisonOperands.convertOperand(operand, column, comparisonType), comparisonType, 1);
    }

    private IndexProbe(SqlType columnType, Expression operand, SqlType comparisonType, int maxValueCount) {
        this.columnType = columnType;
        this.operand = operand;
        this.comparisonType = comparisonType;
        this.maxValueCount = maxValueCount;
    }

    /** Returns null if the comparison does not follow the index order, as for a string column and a number. */
    public static @Nullable IndexProbe create(SqlType columnType, Expression operand, boolean isEquality) {
        RowValue column = new RowValue(0, columnType, true);
        if (columnType.family() == TypeFamily.INTEGER && operand.type().family() == TypeFamily.INTEGER) {
            return new IndexProbe(column, operand, SqlType.BIGINT);
        }
        SqlType comparisonType = Coercions.getComparisonType(column, operand);
        boolean followsIndexOrder = switch (columnType.family()) {
            case NULL, JSON -> false;
            // Distinct numbers of more than 15 digits can be equal as doubles.
            case INTEGER, DECIMAL ->
                comparisonType.isNumeric() && (comparisonType.kind() != TypeKind.DOUBLE || columnType.length() <= 15);
            case DATE -> comparisonType.kind() == TypeKind.DATE || comparisonType.kind() == TypeKind.DATETIME;
            case STRING ->
                comparisonType.collation() == columnType.collation()
                        && (!columnType.hasMembers() || (isEquality && columnType.kind() == TypeKind.ENUM));
            default -> comparisonType.family() == columnType.family();
        };
        return followsIndexOrder ? new IndexProbe(column, operand, comparisonType) : null;
    }

    /** Returns the probe for a {@link PointCondition} of a session whose time zone {@code hasOffsetTransitions}. */
    public IndexProbe adaptToTimeZone(boolean hasOffsetTransitions) {
        return hasOffsetTransitions && canBeRepeatedTime()
                ? new IndexProbe(columnType, operand, comparisonType, 2)
                : this;
    }

    boolean canBeRepeatedTime() {
        return columnType.kind() == TypeKind.TIMESTAMP && operand.variability().isFixedInStatement();
    }

    /** Returns how many stored values can equal the operand. */
    int getMaxValueCount() {
        return maxValueCount;
    }

    /** Returns null if the operand is NULL. */
    public @Nullable Bound evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = operand.evaluate(row, context);
        if (value == null) {
            return null;
        }
        if (columnType.family() == TypeFamily.INTEGER || columnType.family() == TypeFamily.DECIMAL) {
            return findNearestNumber(value, context);
        }
        if (columnType.kind() == TypeKind.DATE && value instanceof LocalDateTime dateTime) {
            return new Bound(dateTime.toLocalDate(), dateTime.toLocalTime().compareTo(LocalTime.MIDNIGHT));
        }
        if (value instanceof Double number && comparisonType.isScaledFloat()) {
            double nearest = NumericConversions.roundFraction(number, columnType.scale());
            double stored = columnType.kind() == TypeKind.FLOAT
                    ? (float) Math.clamp(nearest, -Float.MAX_VALUE, Float.MAX_VALUE)
                    : nearest;
            return new Bound(
                    stored, Double.compare(number, NumericConversions.roundFraction(stored, comparisonType.scale())));
        }
        if (columnType.kind() == TypeKind.ENUM) {
            String member = Members.fromNumber(columnType, Members.findIndex(columnType, (String) value) + 1L);
            return new Bound(member, columnType.collation().compare((String) value, member));
        }
        if (value instanceof RepeatedTime repeated) {
            RepeatedTime stored = repeated.truncateToMicros();
            return new Bound(stored.first(), stored.equals(repeated) ? 0 : 1, stored);
        }
        // A constant that the column cannot hold lies between two microseconds.
        Object stored = switch (value) {
            case LocalDateTime dateTime -> dateTime.truncatedTo(ChronoUnit.MICROS);
            case Instant instant -> instant.truncatedTo(ChronoUnit.MICROS);
            case Duration time -> Temporals.toTime(Temporals.toMicros(time));
            default -> value;
        };
        return new Bound(stored, stored.equals(value) ? 0 : 1);
    }

    private Bound findNearestNumber(Object value, EvaluationContext context) {
        boolean isInteger = columnType.family() == TypeFamily.INTEGER;
        if (isInteger
                && value instanceof Long number
                && NumericRange.containsInteger(
                        columnType, number, operand.type().unsigned())) {
            return new Bound(value, 0);
        }
        BigDecimal exact = NumericConversions.toDecimal(value, operand.type(), context);
        BigDecimal nearest = NumericRange.of(columnType).clamp(exact).setScale(columnType.scale(), RoundingMode.FLOOR);
        return new Bound(isInteger ? (Object) nearest.longValue() : nearest, exact.compareTo(nearest));
    }
}
