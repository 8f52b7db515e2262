package io.blipdb.sql.expression.operator;

import com.google.common.math.LongMath;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.NumericConversions;
import org.jspecify.annotations.Nullable;

/** An arithmetic operator on 64-bit integers. A result near the limits is recomputed exactly, to detect overflow. */
record IntegerOperation(
        NumericOperator operator, boolean isLeftUnsigned, boolean isRightUnsigned, boolean isResultUnsigned)
        implements Derivation.Binary<Long, Long> {
    @Override
    public @Nullable Object apply(Long left, Long right, EvaluationContext context) {
        if ((left >= 0 || !isLeftUnsigned) && (right > 0 || (right < 0 ? !isRightUnsigned : !operator.isDivision()))) {
            long result = switch (operator) {
                case ADD -> LongMath.saturatedAdd(left, right);
                case SUBTRACT -> LongMath.saturatedSubtract(left, right);
                case MULTIPLY -> LongMath.saturatedMultiply(left, right);
                case DIVIDE, INTEGER_DIVIDE -> left / right;
                case MODULO -> left % right;
            };
            if (result != Long.MAX_VALUE && result > (isResultUnsigned ? -1 : Long.MIN_VALUE)) {
                return result;
            }
        }
        return operator.applyExactly(
                NumericConversions.toDecimal(left, isLeftUnsigned),
                NumericConversions.toDecimal(right, isRightUnsigned),
                isResultUnsigned ? SqlType.BIGINT_UNSIGNED : SqlType.BIGINT,
                context);
    }
}
