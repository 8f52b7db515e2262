package io.blipdb.sql.executor;

import io.blipdb.sql.type.codec.CellSelection;
import org.jspecify.annotations.Nullable;

/** Receives the result of one execution. The result is complete when {@link ExecutableStatement#execute} returns. */
public interface ResultSink {
    /** Adds a row with one value per result column. The caller reuses {@code values} after the call. */
    void addRow(@Nullable Object[] values);

    /** Adds a row whose result columns are {@code cells} of the stored {@code row}. */
    default void addStoredRow(byte[] row, CellSelection cells) {
        addRow(cells.decodeValues(row));
    }

    /**
     * Sets the result of a statement that has no result set. Without this call, all counts are zero.
     *
     * @param affectedRowCount the changed rows
     * @param foundRowCount the count that a client with CLIENT_FOUND_ROWS receives instead
     * @param insertId the value for the OK packet, or 0
     * @param information text such as "Rows matched: 1  Changed: 1  Warnings: 0", or an empty string
     */
    void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information);
}
