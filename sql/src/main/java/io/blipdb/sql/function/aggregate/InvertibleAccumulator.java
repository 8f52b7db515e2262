package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** An accumulator from which rows can be removed exactly, so that a sliding window frame needs no recomputation. */
public interface InvertibleAccumulator extends Accumulator {
    /** Undoes {@link #addRow} for the same {@code row}. */
    void removeRow(@Nullable Object[] row, EvaluationContext context);
}
