package io.blipdb.sql.session;

import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.codec.CellSelection;
import org.jspecify.annotations.Nullable;

/** Buffers a result set for a client. */
public interface RowOutput {
    void startResultSet(ResultDescription description);

    /** Buffers a row. The caller reuses {@code values}. */
    void addRow(@Nullable Object[] values);

    /** Buffers a row whose result columns are {@code cells} of the stored {@code row}. */
    default void addStoredRow(byte[] row, CellSelection cells) {
        addRow(cells.decodeValues(row));
    }

    /** Returns whether the buffer has to be sent before more rows are added. */
    boolean isOutputFull();
}
