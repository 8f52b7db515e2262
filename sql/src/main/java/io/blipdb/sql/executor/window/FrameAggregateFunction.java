package io.blipdb.sql.executor.window;

import io.blipdb.sql.function.aggregate.Accumulator;
import io.blipdb.sql.function.aggregate.Aggregate;
import io.blipdb.sql.function.aggregate.InvertibleAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over each row's frame. When the frame's start moves, the aggregate is recomputed unless rows can be
 * removed from it.
 *
 * @param isDeterministic whether evaluating the arguments again on a row gives the same values
 */
public record FrameAggregateFunction(Aggregate aggregate, WindowFrame frame, boolean isDeterministic)
        implements WindowFunction {
    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        int[] starts = frame.computeStarts(partition);
        int[] ends = frame.computeEnds(partition);
        Accumulator accumulator = aggregate.createAccumulator();
        int previousStart = 0;
        int previousEnd = 0;
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            int start = starts[rowIndex];
            int end = Math.max(start, ends[rowIndex]);
            if (rowIndex > 0 && start == previousStart && end == previousEnd) {
                results[rowIndex] = results[rowIndex - 1];
                continue;
            }
            if (isDeterministic && start < previousEnd && accumulator instanceof InvertibleAccumulator invertible) {
                partition.removeRows(previousStart, start, invertible);
            } else if (start > previousStart) {
                accumulator = aggregate.createAccumulator();
                previousEnd = start;
            }
            results[rowIndex] = partition.accumulateRows(previousEnd, end, accumulator);
            previousStart = start;
            previousEnd = end;
        }
    }
}
