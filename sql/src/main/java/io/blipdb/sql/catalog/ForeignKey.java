package io.blipdb.sql.catalog;

import java.util.List;

/**
 * A foreign key, stored with its child table. It refers to the parent by name, because with {@code foreign_key_checks =
 * 0} the parent may be created later, or dropped and created again.
 */
public record ForeignKey(
        String name,
        List<String> columnNames,
        QualifiedName parentName,
        List<String> parentColumnNames,
        Action onDelete,
        Action onUpdate) {
    /** What happens to child rows when their parent is deleted or its key changes. */
    public enum Action {
        NO_ACTION,
        RESTRICT,
        CASCADE,
        SET_NULL;

        public boolean writesChildren() {
            return this == CASCADE || this == SET_NULL;
        }

        public String getSqlName() {
            return name().replace('_', ' ');
        }
    }

    public ForeignKey {
        columnNames = List.copyOf(columnNames);
        parentColumnNames = List.copyOf(parentColumnNames);
    }

    public ForeignKey withChild(String newName, List<String> newColumnNames) {
        return new ForeignKey(newName, newColumnNames, parentName, parentColumnNames, onDelete, onUpdate);
    }

    public ForeignKey withParent(QualifiedName newParentName, List<String> newParentColumnNames) {
        return new ForeignKey(name, columnNames, newParentName, newParentColumnNames, onDelete, onUpdate);
    }

    /** Returns the CONSTRAINT clause as SHOW CREATE TABLE prints it for a child in {@code childDatabase}. */
    public String formatClause(String childDatabase) {
        return "CONSTRAINT " + SqlQuoting.quoteIdentifier(name)
                + " FOREIGN KEY " + SqlQuoting.quoteIdentifiers(columnNames)
                + " REFERENCES " + SqlQuoting.quoteName(parentName, childDatabase)
                + " " + SqlQuoting.quoteIdentifiers(parentColumnNames)
                + (onDelete == Action.NO_ACTION ? "" : " ON DELETE " + onDelete.getSqlName())
                + (onUpdate == Action.NO_ACTION ? "" : " ON UPDATE " + onUpdate.getSqlName());
    }
}
