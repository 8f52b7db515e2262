package io.blipdb.sql.expression.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.IrregularDate;
import io.blipdb.sql.type.convert.NumericConversions;
import io.blipdb.sql.type.convert.RepeatedTime;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Objects;

/** Converts the operands of a comparison. Filters and index probes share it, so both select the same rows. */
public final class ComparisonOperands {
    private ComparisonOperands() {}

    /**
     * Returns {@code operand}, which is compared with {@code other}, in the comparison's family. Beside a TIMESTAMP column,
     * its value can be a {@link RepeatedTime}.
     */
    public static Expression convertOperand(Expression operand, Expression other, SqlType comparisonType) {
        if (ColumnConstants.isConverted(operand, other)) {
            return includeRepeatedTime(ColumnConstants.convertConstant(operand, other.type(), comparisonType), operand);
        }
        if (comparisonType.hasDate() && operand.type().kind() == TypeKind.YEAR) {
            // A year is the date with a zero month and day.
            return Derivation.of(comparisonType)
                    .withInheritedNullability()
                    .apply(
                            Operand.asBits(operand),
                            (year, _) -> Objects.requireNonNull(IrregularDate.ofFields(year.intValue(), 0, 0))
                                    .toComparedValue(other.type()));
        }
        if (comparisonType.hasDate() && !operand.type().isTemporal()) {
            return convertToDate(operand, other.type(), comparisonType, isStringConstant(operand));
        }
        if (comparisonType.kind() == TypeKind.JSON) {
            return Derivation.of(SqlType.JSON).apply(JsonOperands.asScalar(operand), (value, _) -> value);
        }
        if (comparisonType.isScaledFloat()) {
            return Derivation.of(SqlType.DOUBLE)
                    .withInheritedNullability()
                    .apply(
                            Operand.asDouble(operand),
                            (value, _) -> NumericConversions.roundFraction(value, comparisonType.scale()));
        }
        return includeRepeatedTime(Coercions.coerceFamily(operand, comparisonType), operand);
    }

    /** Extends {@code converted} to both occurrences of the local time {@code operand}, a number or temporal value. */
    private static Expression includeRepeatedTime(Expression converted, Expression operand) {
        if (converted.type().kind() != TypeKind.TIMESTAMP || operand.type().kind() == TypeKind.TIMESTAMP) {
            return converted;
        }
        boolean canReadClock = operand.type().isTemporal() && operand.variability() == Variability.STATEMENT;
        return CachedValue.cacheIfFixed(Derivation.of(converted.type())
                .withInheritedNullability()
                .apply(Operand.asValue(converted), (instant, context) -> {
                    RepeatedTime repeated =
                            RepeatedTime.findOccurrences((Instant) instant, instant, context.getTimeZone());
                    // NOW() remains the current instant, so that a deadline does not expire an hour early.
                    return repeated == null || (canReadClock && repeated.isInOverlap(context.getStatementTime()))
                            ? instant
                            : repeated;
                }));
    }

    /**
     * Keeps {@code operand} from being stored in the type of {@code other}: only {@code =} and its like do so on both
     * sides.
     */
    public static Expression keepOwnType(Expression operand, Expression other) {
        return ColumnConstants.isConverted(operand, other)
                ? Derivation.of(operand.type())
                        .withInheritedNullability()
                        .withVariability(Variability.ROW)
                        .build(List.of(operand), operand::evaluate)
                : operand;
    }

    /**
     * Prepares an operand of BETWEEN, IN or CASE. Unlike {@code =}, they take an invalid date for the zero date,
     * compare a TIME column with the whole of a date, and do not round to the scale of a FLOAT.
     */
    public static Expression prepareListedOperand(Expression operand, Expression other) {
        if (operand.type().isNumeric()
                && (operand.type().isScaledFloat() || other.type().isScaledFloat())) {
            return Coercions.coerceTo(operand, SqlType.DOUBLE);
        }
        if (other.type().kind() == TypeKind.TIME && operand.type().hasDate()) {
            return keepOwnType(operand, other);
        }
        if (other.type().kind() == TypeKind.DATE && operand.type().isString()) {
            return convertToLenientDateTime(operand, other.type());
        }
        return other.type().hasDate() && isStringConstant(operand)
                ? convertToDate(operand, other.type(), Coercions.getComparisonType(other, operand), false)
                : operand;
    }

    /** An invalid {@code operand} becomes the zero date, with a warning that names {@code otherType}. */
    static Expression convertToLenientDateTime(Expression operand, SqlType otherType) {
        return convertToDate(operand, otherType, SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE), false);
    }

    /**
     * IN and CASE read a string as a time if the tested {@code operand} is one, whereas {@code =} compares the text.
     */
    static Expression convertTextToTime(Expression candidate, Expression operand) {
        return operand.type().kind() == TypeKind.TIME && candidate.type().isString()
                ? Derivation.of(SqlType.ofTime(SqlType.MAX_TEMPORAL_SCALE))
                        .apply(
                                Operand.asValue(candidate),
                                (value, context) -> Objects.requireNonNullElse(
                                        value instanceof String text && TemporalParser.isDateTime(text)
                                                ? null
                                                : TemporalConversions.toTime(value, candidate.type(), context),
                                        Temporals.MAX_TIME.plusNanos(1)))
                : candidate;
    }

    private static boolean isStringConstant(Expression operand) {
        return operand.type().isString() && operand.variability().isFixedInStatement();
    }

    /** An invalid value is an error if {@code rejectsInvalid}, and otherwise compares as the zero date. */
    private static Expression convertToDate(
            Expression operand, SqlType otherType, SqlType comparisonType, boolean rejectsInvalid) {
        SqlType source = operand.type();
        // Unlike a literal, a placeholder can be a zero date or one outside the calendar under every SQL mode.
        boolean ignoresSqlMode =
                rejectsInvalid && operand instanceof ParameterValue parameter && parameter.isPlaceholder();
        return CachedValue.cacheIfFixed(Derivation.of(comparisonType)
                .withInheritedNullability()
                .apply(Operand.asValue(operand), (value, context) -> {
                    TemporalParser.Result<LocalDateTime> parsed =
                            TemporalConversions.parseDateTime(value, source, context);
                    if (parsed != null
                            && !(rejectsInvalid
                                    && !ignoresSqlMode
                                    && TemporalConversions.isForbiddenZero(parsed.value(), context))) {
                        Object converted = Conversions.fromDateTime(parsed.value(), value, comparisonType, context);
                        RepeatedTime repeated = converted instanceof Instant instant
                                ? RepeatedTime.findOccurrences(instant, value, context.getTimeZone())
                                : null;
                        return repeated == null ? converted : repeated;
                    }
                    IrregularDate irregular = TemporalConversions.parseIrregularDate(value, source, context);
                    if (irregular != null && (ignoresSqlMode || irregular.isAllowed(context))) {
                        return Conversions.fromDateTime(
                                irregular.toComparedValue(
                                        comparisonType.kind() == TypeKind.TIMESTAMP ? comparisonType : otherType),
                                comparisonType,
                                context);
                    }
                    String text = Conversions.toUnquotedText(value, source, context);
                    context.reportInvalidData(ErrorCode.INCORRECT_TEMPORAL_VALUE, otherType.getName(), text);
                    if (rejectsInvalid) {
                        throw new SqlException(ErrorCode.WRONG_VALUE, otherType.kind(), text);
                    }
                    return Values.getImplicitDefault(comparisonType);
                }));
    }
}
