package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that folds the values of one operand, ignoring NULL.
 *
 * @param identity the state before the first value, or null if the aggregate of no values is NULL
 * @param finisher computes the result from the state and the number of values
 */
record Reduction<T>(
        Operand<T> operand,
        BinaryOperator<T> combiner,
        @Nullable T identity,
        BiFunction<T, Long, T> finisher) {
    Aggregate toAggregate(SqlType type) {
        return new Aggregate(type, identity == null, () -> new State());
    }

    private final class State implements Accumulator {
        private @Nullable T state = identity;
        private long valueCount;

        @Override
        public long addRow(@Nullable Object[] row, EvaluationContext context) {
            T value = operand.evaluate(row, context);
            if (value == null) {
                return 0;
            }
            state = state == null ? value : combiner.apply(state, value);
            return valueCount++ == 0 ? Values.estimateSizeBytes(value) : 0;
        }

        @Override
        public @Nullable Object getResult(EvaluationContext context) {
            return state == null ? null : finisher.apply(state, valueCount);
        }
    }
}
