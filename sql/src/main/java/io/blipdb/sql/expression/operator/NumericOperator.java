package io.blipdb.sql.expression.operator;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.type.Decimals;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators on exact and on floating-point numbers. Overflow is an error. */
enum NumericOperator {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    INTEGER_DIVIDE("DIV"),
    MODULO("%");

    private final String symbol;

    NumericOperator(String symbol) {
        this.symbol = symbol;
    }

    boolean isDivision() {
        return this == DIVIDE || this == INTEGER_DIVIDE || this == MODULO;
    }

    @Nullable
    Object applyToDoubles(double left, double right, EvaluationContext context) {
        if (right == 0 && isDivision()) {
            reportDivisionByZero(context);
            return null;
        }
        double result = switch (this) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE, INTEGER_DIVIDE -> left / right;
            case MODULO -> left % right;
        };
        if (!Double.isFinite(result)) {
            throw createOverflowError("DOUBLE", left, right);
        }
        return result;
    }

    /** Returns the result in the representation of {@code resultType}, which is BIGINT or DECIMAL. */
    @Nullable
    Object applyExactly(BigDecimal left, BigDecimal right, SqlType resultType, EvaluationContext context) {
        if (right.signum() == 0 && isDivision()) {
            reportDivisionByZero(context);
            return null;
        }
        BigDecimal result = switch (this) {
            case ADD -> Decimals.add(left, right);
            case SUBTRACT -> Decimals.removeZeroFraction(left.subtract(right));
            case MULTIPLY -> Decimals.removeZeroFraction(Decimals.limitScale(left.multiply(right)));
            case DIVIDE -> Decimals.divide(left, right);
            case INTEGER_DIVIDE -> left.divide(right, 0, RoundingMode.DOWN);
            case MODULO ->
                Decimals.removeZeroFraction(
                        left.subtract(left.divide(right, 0, RoundingMode.DOWN).multiply(right)));
        };
        if (!resultType.isInteger()) {
            if (result.precision() - result.scale() > Decimals.MAX_INTERMEDIATE_DIGITS) {
                throw createOverflowError("DECIMAL", left, right);
            }
            return result;
        }
        if (!(resultType.unsigned() ? NumericRange.BIGINT_UNSIGNED : NumericRange.BIGINT).contains(result)) {
            throw createOverflowError(Ascii.toUpperCase(resultType.toString()), left, right);
        }
        return result.longValue();
    }

    private static void reportDivisionByZero(EvaluationContext context) {
        if (context.hasSqlMode("ERROR_FOR_DIVISION_BY_ZERO")) {
            context.reportInvalidData(ErrorCode.DIVISION_BY_ZERO);
        }
    }

    private SqlException createOverflowError(String typeName, Object left, Object right) {
        return new SqlException(ErrorCode.DATA_OUT_OF_RANGE, typeName, "(" + left + " " + symbol + " " + right + ")");
    }
}
