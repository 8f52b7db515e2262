package io.blipdb.sql.executor.window;

import io.blipdb.sql.expression.Expression;
import org.jspecify.annotations.Nullable;

/** LEAD if {@code forward}, and otherwise LAG. */
public record OffsetFunction(Expression value, Expression offset, Expression defaultValue, boolean forward)
        implements WindowFunction {
    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        long distance = partition.evaluateCount(offset, 0, forward ? "lead" : "lag");
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            long target = forward ? rowIndex + distance : rowIndex - distance;
            results[rowIndex] = target >= 0 && target < results.length
                    ? partition.evaluateAt((int) target, value)
                    : partition.evaluateAt(rowIndex, defaultValue);
        }
    }
}
