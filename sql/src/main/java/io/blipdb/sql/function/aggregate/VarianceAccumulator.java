package io.blipdb.sql.function.aggregate;

import com.google.common.math.StatsAccumulator;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The variance or standard deviation of a population or sample. */
record VarianceAccumulator(Operand<Double> operand, boolean isSample, boolean isDeviation, StatsAccumulator statistics)
        implements Accumulator {
    static Aggregate createAggregate(Call call) {
        Operand<Double> operand = call.asDouble(0);
        return new Aggregate(
                SqlType.DOUBLE,
                true,
                () -> new VarianceAccumulator(
                        operand, call.name().endsWith("_samp"), call.name().startsWith("std"), new StatsAccumulator()));
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        Double value = operand.evaluate(row, context);
        if (value != null) {
            statistics.add(value);
        }
        return 0;
    }

    @Override
    public @Nullable Object getResult(EvaluationContext context) {
        if (statistics.count() < (isSample ? 2 : 1)) {
            return null;
        }
        double variance = isSample ? statistics.sampleVariance() : statistics.populationVariance();
        if (!Double.isFinite(variance) || !Double.isFinite(statistics.mean())) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "DOUBLE", "variance");
        }
        return isDeviation ? Math.sqrt(variance) : variance;
    }
}
