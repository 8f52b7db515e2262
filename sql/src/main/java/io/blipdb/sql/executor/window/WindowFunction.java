package io.blipdb.sql.executor.window;

import org.jspecify.annotations.Nullable;

/** A window function with its arguments and frame. Immutable. */
public interface WindowFunction {
    /** Stores the value for each row of {@code partition} in {@code results}. */
    void computeResults(Partition partition, @Nullable Object[] results);
}
