package io.blipdb.sql.executor;

import org.jspecify.annotations.Nullable;

/** The rows that a statement changes. Its expressions are evaluated on a frame from {@link #createFrame()}. */
public record PlannedRows(RowSource source, int frameSize) {
    /** Returns the frame for one execution. */
    public @Nullable Object[] createFrame() {
        return new @Nullable Object[frameSize];
    }
}
