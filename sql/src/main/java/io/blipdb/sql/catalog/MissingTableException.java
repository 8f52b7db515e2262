package io.blipdb.sql.catalog;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** Error 1146, with the name that the catalog lacks. */
public final class MissingTableException extends SqlException {
    private static final long serialVersionUID = 1;

    private final String database;
    private final String table;

    MissingTableException(String database, String table) {
        super(ErrorCode.NO_SUCH_TABLE, database, table);
        this.database = database;
        this.table = table;
    }

    public QualifiedName getTableName() {
        return new QualifiedName(database, table);
    }
}
