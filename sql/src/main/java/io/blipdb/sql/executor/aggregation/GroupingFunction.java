package io.blipdb.sql.executor.aggregation;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** GROUPING(): one bit per argument, set in the rows where ROLLUP aggregates over that key. */
public record GroupingFunction(int[] keyIndexes, int levelSlot) implements Expression {
    @Override
    public SqlType type() {
        return SqlType.BIGINT;
    }

    @Override
    public boolean nullable() {
        return false;
    }

    @Override
    public Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        long level = (Long) requireNonNull(frame[levelSlot]);
        long bits = 0;
        for (int keyIndex : keyIndexes) {
            bits = (bits << 1) | (keyIndex >= level ? 1 : 0);
        }
        return bits;
    }
}
