package io.blipdb.sql.catalog;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** The error of a missing table, with the name that the catalog lacks. */
public final class MissingTableException extends SqlException {
    private static final long serialVersionUID = 1;

    private final String database;
    private final String table;

    private MissingTableException(QualifiedName name, ErrorCode code, Object... arguments) {
        super(code, arguments);
        this.database = name.database();
        this.table = name.name();
    }

    /** Returns error 1109 in information_schema, and elsewhere 1146 or, unless {@code hasDatabase}, 1049. */
    static MissingTableException createError(QualifiedName name, boolean hasDatabase) {
        String database = Database.normalizeName(name.database());
        if (database.equals(Database.INFORMATION_SCHEMA)) {
            return new MissingTableException(name, ErrorCode.UNKNOWN_TABLE, Ascii.toUpperCase(name.name()), database);
        }
        return hasDatabase
                ? new MissingTableException(name, ErrorCode.NO_SUCH_TABLE, database, name.name())
                : new MissingTableException(name, ErrorCode.BAD_DB_ERROR, database);
    }

    public QualifiedName getTableName() {
        return new QualifiedName(database, table);
    }
}
