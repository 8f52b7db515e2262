package io.blipdb.sql.executor.write.constraint;

import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cascades that led to a write: their number, the last foreign key, and the parent tables they update. */
public record CascadePath(int depth, @Nullable ForeignKey lastKey, List<Table> updatedTables) {
    public static final CascadePath EMPTY = new CascadePath(0, null, List.of());
    private static final int MAX_DEPTH = 15;

    public CascadePath descendFrom(Table parent, ForeignKey key, boolean parentUpdated) {
        if (depth + 1 == MAX_DEPTH) {
            throw new SqlException(ErrorCode.FK_DEPTH_EXCEEDED, MAX_DEPTH);
        }
        return new CascadePath(
                depth + 1,
                key,
                parentUpdated
                        ? Stream.concat(updatedTables.stream(), Stream.of(parent))
                                .toList()
                        : updatedTables);
    }
}
