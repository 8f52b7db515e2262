package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.Decimals;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** SUM or AVG of exact numbers. */
final class DecimalSumAccumulator implements InvertibleAccumulator {
    private final Operand<BigDecimal> operand;
    private final boolean isAverage;
    private final int zeroScale;
    private BigDecimal sum = BigDecimal.ZERO;
    private long valueCount;

    DecimalSumAccumulator(Operand<BigDecimal> operand, boolean isAverage, int zeroScale) {
        this.zeroScale = zeroScale;
        this.operand = operand;
        this.isAverage = isAverage;
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        BigDecimal value = operand.evaluate(row, context);
        if (value != null) {
            sum = Decimals.add(sum, value);
            valueCount++;
        }
        return 0;
    }

    @Override
    public void removeRow(@Nullable Object[] row, EvaluationContext context) {
        BigDecimal value = operand.evaluate(row, context);
        if (value != null) {
            sum = sum.subtract(value);
            valueCount--;
        }
    }

    @Override
    public @Nullable Object getResult(EvaluationContext context) {
        if (valueCount == 0) {
            return null;
        }
        return isAverage ? Decimals.divide(sum, BigDecimal.valueOf(valueCount)) : Decimals.padZero(sum, zeroScale);
    }
}
