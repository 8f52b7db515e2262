package io.blipdb.sql.executor.write.table;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import java.util.stream.Stream;

/** The cascades that led to a write: how many there are, and the parent tables that they updated. */
record CascadePath(int depth, List<Table> updatedTables) {
    static final CascadePath EMPTY = new CascadePath(0, List.of());
    private static final int MAX_DEPTH = 15;

    CascadePath descendFrom(Table parent, boolean parentUpdated) {
        if (depth + 1 == MAX_DEPTH) {
            throw new SqlException(ErrorCode.FK_DEPTH_EXCEEDED, MAX_DEPTH);
        }
        return new CascadePath(
                depth + 1,
                parentUpdated
                        ? Stream.concat(updatedTables.stream(), Stream.of(parent))
                                .toList()
                        : updatedTables);
    }
}
