package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.ForeignKey.Action;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Validates foreign keys against the definitions of their child and parent tables. */
public final class ForeignKeyRules {
    private ForeignKeyRules() {}

    /**
     * Checks that {@code parent} has an index that {@code foreignKey} of {@code child} can refer to. Text may differ in
     * its collation, because the two tables are converted one after the other.
     */
    public static void checkParent(ForeignKey foreignKey, Table child, Table parent) {
        for (int i = 0; i < foreignKey.columnNames().size(); i++) {
            String parentColumnName = foreignKey.parentColumnNames().get(i);
            if (parent.findColumnPosition(parentColumnName) < 0) {
                throw new SqlException(
                        ErrorCode.FK_NO_COLUMN_PARENT, parentColumnName, foreignKey.name(), parent.getName());
            }
            Column childColumn = getColumn(child, foreignKey.columnNames().get(i));
            SqlType parentType = getColumn(parent, parentColumnName).type();
            if (!areCompatible(childColumn.type(), parentType)
                    && !(isPlainText(childColumn.type()) && isPlainText(parentType))) {
                throw new SqlException(
                        ErrorCode.FK_INCOMPATIBLE_COLUMNS, childColumn.name(), parentColumnName, foreignKey.name());
            }
        }
        Side side = Side.find(parent, foreignKey.parentColumnNames());
        if (side == null) {
            throw new SqlException(ErrorCode.FK_NO_UNIQUE_INDEX_PARENT, foreignKey.name(), parent.getName());
        }
    }

    /** Checks what {@link #checkParent}, which must have passed, leaves open. */
    public static void checkCollations(ForeignKey foreignKey, Table child, Table parent) {
        for (int i = 0; i < foreignKey.columnNames().size(); i++) {
            Column childColumn = getColumn(child, foreignKey.columnNames().get(i));
            Column parentColumn =
                    getColumn(parent, foreignKey.parentColumnNames().get(i));
            if (!areCompatible(childColumn.type(), parentColumn.type())) {
                throw new SqlException(
                        ErrorCode.FK_INCOMPATIBLE_COLUMNS, childColumn.name(), parentColumn.name(), foreignKey.name());
            }
        }
    }

    /** Returns {@code foreignKey} with the names that its parent columns have in {@code newParent}. */
    public static ForeignKey followParent(ForeignKey foreignKey, String childName, Table oldParent, Table newParent) {
        Map<Integer, Column> newColumns = Maps.uniqueIndex(newParent.getColumns(), Column::slot);
        List<String> columnNames = new ArrayList<>();
        for (String oldName : foreignKey.parentColumnNames()) {
            Column column = newColumns.get(getColumn(oldParent, oldName).slot());
            if (column == null) {
                throw new SqlException(ErrorCode.FK_COLUMN_CANNOT_DROP_CHILD, oldName, foreignKey.name(), childName);
            }
            columnNames.add(column.name());
        }
        if (Side.find(newParent, columnNames) == null) {
            throw createDroppedIndexError(oldParent, foreignKey.parentColumnNames());
        }
        return foreignKey.withParent(newParent.getQualifiedName(), columnNames);
    }

    static void checkChild(Table child) {
        for (ForeignKey foreignKey : child.getForeignKeys()) {
            Identifiers.checkConstraintName(foreignKey.name());

            boolean setsNull = foreignKey.onDelete() == Action.SET_NULL || foreignKey.onUpdate() == Action.SET_NULL;
            for (String name : foreignKey.columnNames()) {
                if (setsNull && !getColumn(child, name).nullable()) {
                    throw new SqlException(ErrorCode.FK_COLUMN_NOT_NULL, name, foreignKey.name());
                }
                if (setsNull || foreignKey.onUpdate() == Action.CASCADE) {
                    checkAssignableColumn(child, foreignKey, name);
                }
            }
        }
    }

    private static SqlException createDroppedIndexError(Table oldTable, List<String> columnNames) {
        return new SqlException(
                ErrorCode.DROP_INDEX_FK,
                requireNonNull(Side.find(oldTable, columnNames))
                        .index()
                        .getIndex()
                        .name());
    }

    private static void checkAssignableColumn(Table child, ForeignKey foreignKey, String name) {
        if (getColumn(child, name).isGenerated()) {
            String clause = foreignKey.onDelete() == Action.SET_NULL
                    ? "ON DELETE SET NULL"
                    : "ON UPDATE " + foreignKey.onUpdate().getSqlName();
            throw new SqlException(ErrorCode.WRONG_FK_OPTION_FOR_GENERATED_COLUMN, clause);
        }
        for (CheckConstraint check : child.getChecks()) {
            if (TableExpressions.findColumnNames(check.expression()).contains(name)) {
                throw new SqlException(
                        ErrorCode.CHECK_CONSTRAINT_CLAUSE_USING_FK_REFER_ACTION_COLUMN,
                        name,
                        check.name(),
                        foreignKey.name());
            }
        }
    }

    private static Column getColumn(Table table, String name) {
        return table.getColumns().get(table.findColumnPosition(name));
    }

    private static boolean isPlainText(SqlType type) {
        return type.isString()
                && !type.hasMembers()
                && type.collation() != Collation.BINARY
                && !type.collation().belongsToType();
    }

    /** A value of either type must be a valid key value of the other. */
    private static boolean areCompatible(SqlType child, SqlType parent) {
        if (child.isString() && parent.isString() && !child.hasMembers() && !parent.hasMembers()) {
            return child.collation() == parent.collation();
        }
        return child.isInteger()
                ? child.kind() == parent.kind() && child.unsigned() == parent.unsigned()
                : child.equals(parent);
    }
}
