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
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;

/** Converts the operands of a comparison. Filters and index probes share it, so both select the same rows. */
public final class ComparisonOperands {
    private ComparisonOperands() {}

    /** Returns {@code operand}, which is compared with a value of {@code otherType}, in the comparison's family. */
    public static Expression convertOperand(Expression operand, SqlType otherType, SqlType comparisonType) {
        if (comparisonType.hasDate() && !operand.type().isTemporal()) {
            return convertToDate(operand, otherType, comparisonType, isStringConstant(operand));
        }
        if (comparisonType.kind() == TypeKind.JSON) {
            return Derivation.of(SqlType.JSON).apply(JsonOperands.asScalar(operand), (value, _) -> value);
        }
        if (comparisonType.kind() == TypeKind.TIME && !operand.type().isTemporal()) {
            // Unlike a DATETIME constant or a placeholder, a TIME constant is rounded to the column's precision.
            boolean isPlaceholder = operand instanceof ParameterValue parameter && parameter.isPlaceholder();
            return convertToTime(operand, isPlaceholder ? comparisonType : otherType);
        }
        boolean isYear = otherType.kind() == TypeKind.YEAR
                && operand.variability().isFixedInStatement()
                && (operand.type().isInteger() || operand.type().family() == TypeFamily.STRING);
        return Coercions.coerceFamily(isYear ? expandYear(operand) : operand, comparisonType);
    }

    /** Prepares an operand of BETWEEN, IN or CASE, which unlike {@code =} take an invalid date for the zero date. */
    public static Expression tolerateInvalidDate(Expression operand, Expression other) {
        return other.type().hasDate() && isStringConstant(operand)
                ? convertToDate(operand, other.type(), Coercions.getComparisonType(other, operand), false)
                : operand;
    }

    private static boolean isStringConstant(Expression operand) {
        return operand.type().isString() && operand.variability().isFixedInStatement();
    }

    private static Expression expandYear(Expression operand) {
        return Derivation.of(operand.type().isInteger() ? operand.type() : SqlType.BIGINT)
                .apply(
                        Operand.asBits(operand),
                        (year, _) ->
                                year > 0 && year < 100 ? Temporals.expandTwoDigitYear(year.intValue()) : (long) year);
    }

    /** An invalid time sorts as its text would: a blank one before all times, and any other after them. */
    private static Expression convertToTime(Expression operand, SqlType columnType) {
        Expression time = Casts.createCast(operand, columnType, false);
        Duration afterAll = Temporals.MAX_TIME.plusSeconds(1);
        Operand<String> text = Operand.asString(operand, Collation.DEFAULT);
        Expression ifBlank =
                Derivation.of(columnType).apply(text, (value, _) -> value.isBlank() ? afterAll.negated() : null);
        Expression ifInvalid = Derivation.of(columnType).apply(text, (_, _) -> afterAll);
        return CachedValue.cacheIfFixed(Conditionals.createCoalesce(List.of(ifBlank, time, ifInvalid)));
    }

    /** An invalid value is an error if {@code rejectsInvalid}, and otherwise compares as the zero date. */
    private static Expression convertToDate(
            Expression operand, SqlType otherType, SqlType comparisonType, boolean rejectsInvalid) {
        SqlType source = operand.type();
        return CachedValue.cacheIfFixed(Derivation.of(comparisonType)
                .withInheritedNullability()
                .apply(Operand.asValue(operand), (value, context) -> {
                    TemporalParser.Result<LocalDateTime> parsed =
                            TemporalConversions.parseDateTime(value, source, context);
                    if (parsed != null
                            && !(rejectsInvalid && TemporalConversions.isForbiddenZero(parsed.value(), context))) {
                        return Conversions.fromDateTime(parsed.value(), comparisonType, context);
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
