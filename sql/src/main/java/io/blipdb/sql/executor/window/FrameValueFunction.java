package io.blipdb.sql.executor.window;

import io.blipdb.sql.expression.Expression;
import org.jspecify.annotations.Nullable;

/** NTH_VALUE and FIRST_VALUE, or LAST_VALUE if {@code position} is null. */
public record FrameValueFunction(Expression value, @Nullable Expression position, WindowFrame frame)
        implements WindowFunction {
    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        int[] starts = frame.computeStarts(partition);
        int[] ends = frame.computeEnds(partition);
        long offset = position == null ? 0 : partition.evaluateCount(position, 1, "nth_value") - 1;
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            long target = position == null ? ends[rowIndex] - 1L : starts[rowIndex] + offset;
            if (target >= starts[rowIndex] && target < ends[rowIndex]) {
                results[rowIndex] = partition.evaluateAt((int) target, value);
            }
        }
    }
}
