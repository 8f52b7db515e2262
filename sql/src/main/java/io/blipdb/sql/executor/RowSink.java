package io.blipdb.sql.executor;

/** A {@link ResultSink} for a statement that is known to return rows. */
@FunctionalInterface
public interface RowSink extends ResultSink {
    @Override
    default void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
        throw new IllegalStateException("Expected a result set, but the statement reported an update result");
    }
}
