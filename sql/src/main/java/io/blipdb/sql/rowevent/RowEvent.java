package io.blipdb.sql.rowevent;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes of one kind to the rows of one table. An image has one cell for each of its columns; see {@link CellConverter}.
 *
 * @param hasDdlFlag whether MariaDB has marked the transaction as DDL, as it does for an INSERT into a sequence
 * @param beforeColumns empty for an insert
 * @param afterColumns empty for a delete
 */
public record RowEvent(
        TableMap table,
        Kind kind,
        boolean isFromMariaDb,
        boolean hasDdlFlag,
        boolean checksForeignKeys,
        BitSet beforeColumns,
        BitSet afterColumns,
        List<Change> changes) {
    public enum Kind {
        INSERT,
        UPDATE,
        DELETE
    }

    public record Change(
            @Nullable Object[] before, @Nullable Object[] after) {}

    public RowEvent withDdlFlag() {
        return new RowEvent(table, kind, isFromMariaDb, true, checksForeignKeys, beforeColumns, afterColumns, changes);
    }
}
