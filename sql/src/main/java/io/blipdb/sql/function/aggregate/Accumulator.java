package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate for one group. */
public interface Accumulator {
    /** Evaluates the arguments on {@code row} and adds them. Returns the bytes newly retained, for memory limits. */
    long addRow(@Nullable Object[] row, EvaluationContext context);

    /** Returns the result so far. More rows may be added afterwards, as a running window frame does. */
    @Nullable
    Object getResult(EvaluationContext context);
}
