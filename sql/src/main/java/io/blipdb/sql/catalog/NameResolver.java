package io.blipdb.sql.catalog;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableName;
import org.jspecify.annotations.Nullable;

/** Qualifies the names in a statement with the session's default database. */
public record NameResolver(@Nullable String defaultDatabase) {
    /** Returns {@code name}, or the default database if it is null. Throws error 1046 if there is neither. */
    public String resolveDatabase(@Nullable String name) {
        String database = name != null ? name : defaultDatabase;
        if (database == null) {
            throw new SqlException(ErrorCode.NO_DB_ERROR);
        }
        return Database.normalizeName(database);
    }

    public QualifiedName resolveTable(TableName name) {
        return new QualifiedName(resolveDatabase(name.database()), name.name());
    }
}
