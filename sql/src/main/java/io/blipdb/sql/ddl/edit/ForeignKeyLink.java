package io.blipdb.sql.ddl.edit;

import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.ColumnChanges;
import io.blipdb.sql.ddl.table.ForeignKeyRules;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;

/** A foreign key with the definitions that its two tables have after an edit. */
record ForeignKeyLink(ForeignKey key, Table child, Table parent) {
    void checkCollations() {
        ForeignKeyRules.checkCollations(key, child, parent);
    }

    /**
     * Checks that no child loses its parent while {@code source} becomes {@code target}. If the key {@code isAdded}, its
     * children are validated, but against the rows of the parent before the change.
     */
    void checkValuesKept(Table source, Table target, boolean isAdded) {
        ColumnChanges changes = new ColumnChanges(source, target.getColumns());
        if (child.getQualifiedName().equals(target.getQualifiedName()) && !isAdded) {
            for (String name : key.columnNames()) {
                if (isRewritten(name, target, changes)) {
                    throw new SqlException(ErrorCode.FK_COLUMN_CANNOT_CHANGE, name, key.name());
                }
            }
        }
        if (parent.getQualifiedName().equals(target.getQualifiedName())) {
            for (String name : key.parentColumnNames()) {
                if (isAdded && !changes.keepsColumn(name)) {
                    throw SqlException.unsupported(
                            "adding a foreign key and the key that it references in one statement");
                }
                if (isRewritten(name, target, changes)) {
                    throw new SqlException(
                            ErrorCode.FK_COLUMN_CANNOT_CHANGE_CHILD,
                            name,
                            key.name(),
                            child.getDatabaseName() + "." + child.getName());
                }
            }
        }
    }

    private static boolean isRewritten(String columnName, Table target, ColumnChanges changes) {
        return changes.needsNewValues(target.getColumns().get(target.findColumnPosition(columnName)));
    }
}
