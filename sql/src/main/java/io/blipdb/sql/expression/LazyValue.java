package io.blipdb.sql.expression;

import org.jspecify.annotations.Nullable;

/**
 * A computed column of a merged view or derived table, which is evaluated at its first use in each row. The row holds
 * the expression's inputs, and a flag in {@code pendingSlot}, which the NULL row of an outer join lacks.
 */
public final class LazyValue {
    private final Expression expression;
    private final int pendingSlot;

    public LazyValue(Expression expression, int pendingSlot) {
        this.expression = expression;
        this.pendingSlot = pendingSlot;
    }

    /** Returns the slot that is not null until the value of the current row has been computed. */
    public int getPendingSlot() {
        return pendingSlot;
    }

    void computeIfPending(int valueSlot, @Nullable Object[] row, EvaluationContext context) {
        if (row[pendingSlot] != null) {
            row[valueSlot] = expression.evaluate(row, context);
            row[pendingSlot] = null;
        }
    }
}
