package io.blipdb.sql.parser.tree;

import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change of ALTER TABLE. */
public sealed interface AlterAction {
    /** AFTER {@code afterColumn}, or FIRST if that is null. */
    record ColumnPosition(@Nullable String afterColumn) {}

    record AddColumn(ColumnDefinition column, @Nullable ColumnPosition position) implements AlterAction {}

    /** Adds an index, foreign key or check. */
    record AddConstraint(TableElement constraint) implements AlterAction {}

    /** CHANGE, or MODIFY with {@code oldName} equal to the name of {@code column}. */
    record ChangeColumn(
            String oldName,
            ColumnDefinition column,
            @Nullable ColumnPosition position) implements AlterAction {}

    record RenameColumn(String oldName, String newName) implements AlterAction {}

    /** SET DEFAULT, or DROP DEFAULT if {@code defaultValue} is null. */
    record SetColumnDefault(String name, @Nullable StoredExpression defaultValue, boolean expressionDefault)
            implements AlterAction {}

    record SetColumnVisibility(String name, boolean visible) implements AlterAction {}

    record DropColumn(String name) implements AlterAction {}

    /** DROP INDEX, or DROP PRIMARY KEY with the name PRIMARY. */
    record DropIndex(String name) implements AlterAction {}

    record RenameIndex(String oldName, String newName) implements AlterAction {}

    record SetIndexVisibility(String name, boolean visible) implements AlterAction {}

    record DropForeignKey(String name) implements AlterAction {}

    record DropCheck(String name) implements AlterAction {}

    /** Drops the unique index, foreign key or check that has {@code name}. */
    record DropConstraint(String name) implements AlterAction {}

    record SetCheckEnforcement(String name, boolean enforced) implements AlterAction {}

    record RenameTo(TableName newName) implements AlterAction {}

    record SetOptions(TableOptions options) implements AlterAction {}

    record ConvertCharacterSet(
            String characterSet, @Nullable String collation) implements AlterAction {}

    /** A change of the partitions, or REMOVE PARTITIONING if {@code partitioning} is null. */
    record Repartition(@Nullable Partitioning partitioning) implements AlterAction {}

    /** What IF EXISTS or IF NOT EXISTS looks for. */
    enum ObjectKind {
        COLUMN,
        INDEX,
        FOREIGN_KEY,
        CONSTRAINT
    }

    /** Applies {@code actions} only if the existence of the object {@code name} equals {@code mustExist}. */
    record Conditional(ObjectKind kind, String name, boolean mustExist, List<AlterAction> actions)
            implements AlterAction {}

    /** FORCE. */
    record Force() implements AlterAction {}

    /** LOCK=SHARED or LOCK=EXCLUSIVE. */
    record RequireLock(boolean exclusive) implements AlterAction {}

    /** The ALGORITHM clause; {@code name} is in upper case. */
    record RequireAlgorithm(String name) implements AlterAction {}
}
