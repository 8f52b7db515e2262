package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.TemporalConversions;
import io.blipdb.sql.type.convert.TemporalParser;
import java.time.LocalDateTime;

/** Converts the operands of a comparison. Filters and index probes share it, so both select the same rows. */
public final class ComparisonOperands {
    private ComparisonOperands() {}

    /** Returns {@code operand}, which is compared with a value of {@code otherType}, in the comparison's family. */
    public static Expression convertOperand(Expression operand, SqlType otherType, SqlType comparisonType) {
        if (comparisonType.hasDate() && !operand.type().isTemporal()) {
            return convertToDate(operand, otherType, comparisonType);
        }
        if (comparisonType.kind() == TypeKind.JSON) {
            return Derivation.of(SqlType.JSON).apply(JsonOperands.asScalar(operand), (value, _) -> value);
        }
        if (comparisonType.kind() == TypeKind.TIME && !operand.type().isTemporal()) {
            // Unlike a DATETIME constant, a TIME constant is rounded to the precision of the column.
            return CachedValue.cacheIfFixed(Casts.createCast(operand, otherType, false));
        }
        boolean isYear = otherType.kind() == TypeKind.YEAR
                && operand.variability().isFixedInStatement()
                && operand.type().isInteger();
        return Coercions.coerceFamily(isYear ? expandYear(operand) : operand, comparisonType);
    }

    private static Expression expandYear(Expression operand) {
        return Derivation.of(operand.type())
                .apply(
                        Operand.asBits(operand),
                        (year, _) ->
                                year > 0 && year < 100 ? Temporals.expandTwoDigitYear(year.intValue()) : (long) year);
    }

    /** An invalid string constant is an error; any other invalid value compares as the zero date. */
    private static Expression convertToDate(Expression operand, SqlType otherType, SqlType comparisonType) {
        SqlType source = operand.type();
        boolean isStringConstant = source.isString() && operand.variability().isFixedInStatement();
        return CachedValue.cacheIfFixed(Derivation.of(comparisonType)
                .withInheritedNullability()
                .apply(Operand.asValue(operand), (value, context) -> {
                    TemporalParser.Result<LocalDateTime> parsed =
                            TemporalConversions.parseDateTime(value, source, context);
                    if (parsed != null
                            && !(isStringConstant && TemporalConversions.isForbiddenZero(parsed.value(), context))) {
                        return Conversions.fromDateTime(parsed.value(), comparisonType, context);
                    }
                    String text = Conversions.toUnquotedText(value, source, context);
                    context.reportInvalidData(ErrorCode.INCORRECT_TEMPORAL_VALUE, otherType.getName(), text);
                    if (isStringConstant) {
                        throw new SqlException(ErrorCode.WRONG_VALUE, otherType.kind(), text);
                    }
                    return Values.getImplicitDefault(comparisonType);
                }));
    }
}
