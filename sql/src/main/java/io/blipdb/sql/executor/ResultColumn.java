package io.blipdb.sql.executor;

import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * Describes one column of a result set.
 *
 * @param origin the table column that is selected, or null for a computed value
 */
public record ResultColumn(
        String name,
        SqlType type,
        boolean nullable,
        @Nullable Origin origin) {
    /**
     * The names and key flags that the protocol's column definition carries.
     *
     * @param isMerged whether the column is selected from a view or derived table that MySQL does not materialize
     * @param isComputed whether a view or derived table computes the column, other than by MIN or MAX
     */
    public record Origin(
            String databaseName,
            String tableAlias,
            String tableName,
            String columnName,
            boolean primaryKey,
            boolean uniqueKey,
            boolean multipleKey,
            boolean autoIncrement,
            boolean isMerged,
            boolean isComputed) {}

    /** Creates a nullable computed column. */
    public ResultColumn(String name, SqlType type) {
        this(name, type, true, null);
    }

    /** Returns whether this is a copy of a table column, whose display format MySQL keeps in a TEXT or BLOB. */
    public boolean isColumnCopy() {
        return origin != null && !origin.isComputed;
    }

    /** Describes this column as one of {@code view}, whose users must not learn the names in its definition. */
    public ResultColumn asColumnOf(QualifiedName view) {
        return origin == null
                ? this
                : new ResultColumn(
                        name,
                        type,
                        nullable,
                        new Origin(
                                view.database(),
                                view.name(),
                                view.name(),
                                name,
                                origin.primaryKey,
                                origin.uniqueKey,
                                origin.multipleKey,
                                origin.autoIncrement,
                                origin.isMerged,
                                origin.isComputed));
    }
}
