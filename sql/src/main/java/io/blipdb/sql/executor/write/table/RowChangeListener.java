package io.blipdb.sql.executor.write.table;

import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Applies the writes of one table to a pending schema change. Immutable. */
public interface RowChangeListener {
    /**
     * Handles a row that was just written, in the same transaction. If it throws, the caller must undo that write.
     *
     * @param oldRow all columns before the write, or null for an insertion
     * @param newRow all columns after the write, or null for a deletion
     */
    void onRowChange(
            StatementContext context, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow);

    /** Returns whether an update of only this column must be reported, which rules out a guarded delta. */
    boolean observesColumn(int columnPosition);
}
