package io.blipdb.sql.executor;

/** Receives the rows of a {@link RowSource}. */
@FunctionalInterface
public interface RowConsumer {
    /** Processes the row that is now in the frame. Returns false to stop the iteration. */
    boolean acceptRow();
}
