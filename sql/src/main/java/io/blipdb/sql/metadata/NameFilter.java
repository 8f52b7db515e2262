package io.blipdb.sql.metadata;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import org.jspecify.annotations.Nullable;

/** Restricts a listing to one database or one table. A null component matches every name. */
record NameFilter(@Nullable String database, @Nullable String table) {
    static final NameFilter ALL = new NameFilter(null, null);

    boolean matchesName(QualifiedName name) {
        return (database == null || name.database().equals(database))
                && (table == null
                        || name.name().equals(table)
                        || (Database.isSystemName(name.database())
                                && name.name().equalsIgnoreCase(table)));
    }

    /** A temporary table appears only in a listing that names it. */
    @Nullable
    Table findTemporaryTable(Catalog catalog) {
        return database == null || table == null
                ? null
                : catalog.findTemporaryTable(new QualifiedName(database, table));
    }
}
