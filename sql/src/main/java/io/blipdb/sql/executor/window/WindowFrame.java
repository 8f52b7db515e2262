package io.blipdb.sql.executor.window;

/** The rows of a partition that a window function sees for each row. */
public record WindowFrame(FrameBound start, FrameBound end) {
    int[] computeStarts(Partition partition) {
        return start.computeIndexes(partition, false);
    }

    /** Returns the exclusive end of each row's frame. */
    int[] computeEnds(Partition partition) {
        return end.computeIndexes(partition, true);
    }
}
