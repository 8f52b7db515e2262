package io.blipdb.sql.executor.window;

import io.blipdb.sql.function.aggregate.Accumulator;
import io.blipdb.sql.function.aggregate.Aggregate;
import org.jspecify.annotations.Nullable;

/** An aggregate over each row's frame. It is incremental while the start of the frame does not move. */
public record FrameAggregateFunction(Aggregate aggregate, WindowFrame frame) implements WindowFunction {
    @Override
    public void computeResults(Partition partition, @Nullable Object[] results) {
        int[] starts = frame.computeStarts(partition);
        int[] ends = frame.computeEnds(partition);
        Accumulator accumulator = aggregate.createAccumulator();
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            int start = starts[rowIndex];
            if (rowIndex == 0 || start != starts[rowIndex - 1]) {
                accumulator = aggregate.createAccumulator();
                results[rowIndex] = partition.accumulateRows(start, ends[rowIndex], accumulator);
            } else if (ends[rowIndex] == ends[rowIndex - 1]) {
                results[rowIndex] = results[rowIndex - 1];
            } else {
                results[rowIndex] =
                        partition.accumulateRows(Math.max(start, ends[rowIndex - 1]), ends[rowIndex], accumulator);
            }
        }
    }
}
