package io.blipdb.sql.ddl.online;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.MySqlCopies;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;

/** The error of a schema change that finds NULL in a NOT NULL column. */
public final class NullValues {
    private NullValues() {}

    /** Returns 1265 if MySQL needs a table copy to change {@code source} to {@code target}, and otherwise 1138. */
    public static SqlException createError(Table source, Table target, Column column) {
        SchemaChange change = source.getPendingChange();
        boolean validatesForeignKey =
                change != null && !change.validatedForeignKeys().isEmpty();
        return source.isTemporary() || MySqlCopies.copiesTable(source, target, List.of(), validatesForeignKey)
                ? new SqlException(ErrorCode.WARN_DATA_TRUNCATED, column.name(), 1)
                : new SqlException(ErrorCode.INVALID_USE_OF_NULL);
    }
}
