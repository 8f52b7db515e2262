package io.blipdb.sql.expression;

import org.jspecify.annotations.Nullable;

/** The computation of a derived expression. */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluate(@Nullable Object[] row, EvaluationContext context);
}
