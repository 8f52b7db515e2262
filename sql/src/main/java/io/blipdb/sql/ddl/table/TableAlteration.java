package io.blipdb.sql.ddl.table;

import com.google.common.primitives.Booleans;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddConstraint;
import io.blipdb.sql.parser.tree.AlterAction.ConvertCharacterSet;
import io.blipdb.sql.parser.tree.AlterAction.DropCheck;
import io.blipdb.sql.parser.tree.AlterAction.DropConstraint;
import io.blipdb.sql.parser.tree.AlterAction.DropForeignKey;
import io.blipdb.sql.parser.tree.AlterAction.DropIndex;
import io.blipdb.sql.parser.tree.AlterAction.RenameIndex;
import io.blipdb.sql.parser.tree.AlterAction.SetCheckEnforcement;
import io.blipdb.sql.parser.tree.AlterAction.SetIndexVisibility;
import io.blipdb.sql.parser.tree.AlterAction.SetOptions;
import io.blipdb.sql.parser.tree.Partitioning;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableOptions;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Applies the actions of ALTER TABLE as MySQL does: to existing constraints, then to columns, then new constraints. */
public final class TableAlteration {
    private final TableDraft draft;
    private final ConstraintDrafts constraints;

    private TableAlteration(TableDraft draft) {
        this.draft = draft;
        this.constraints = draft.constraints;
    }

    /** Returns {@code source} after all {@code actions} except RENAME TO, which also affects other tables. */
    public static TableDraft applyActions(Table source, List<AlterAction> actions, EvaluationContext context) {
        TableDraft draft = TableDraft.of(source);
        actions.forEach(new TableAlteration(draft)::alterExistingObject);
        new ColumnAlteration(source, draft, context).applyActions(actions);
        for (AlterAction action : actions) {
            if (action instanceof AddConstraint(TableElement constraint)) {
                draft.addElement(constraint, context);
            } else if (action instanceof AlterAction.Repartition(Partitioning partitioning)) {
                draft.applyPartitioning(partitioning, context);
            } else if (action instanceof SetOptions(TableOptions options)) {
                draft.reportEngineSubstitution(options, context);
            }
        }
        for (AlterAction action : actions) {
            if (action instanceof DropIndex(String name) && !draft.constraints.areForeignKeysIndexed()) {
                throw new SqlException(ErrorCode.DROP_INDEX_FK, name);
            }
        }
        return draft;
    }

    /** Returns whether a column changes its type other than by widening it or by another collation. */
    public static boolean convertsValues(List<Column> oldColumns, List<Column> newColumns) {
        return oldColumns.stream()
                .anyMatch(old -> newColumns.stream()
                        .anyMatch(column -> column.slot() == old.slot()
                                && !StorageAssignment.isStoredAlike(
                                        old.type().withCollation(column.type().collation()), column.type())));
    }

    private void alterExistingObject(AlterAction action) {
        switch (action) {
            case SetOptions(TableOptions options) -> draft.applyOptions(options);
            case ConvertCharacterSet convert ->
                draft.applyOptions(new TableOptions(null, convert.characterSet(), convert.collation(), null, null));
            case DropIndex(String name) ->
                constraints.indexes.remove(
                        getPosition(constraints.indexes, IndexDraft::name, name, ErrorCode.CANT_DROP_FIELD_OR_KEY));
            case DropForeignKey(String name) ->
                constraints.foreignKeys.remove(
                        getPosition(constraints.foreignKeys, ForeignKey::name, name, ErrorCode.CANT_DROP_FIELD_OR_KEY));
            case DropCheck(String name) -> constraints.checks.remove(getCheckPosition(name));
            case DropConstraint(String name) -> dropConstraint(name);
            case RenameIndex(String oldName, String newName) ->
                replaceIndex(
                        ConstraintDrafts.checkIndexName(oldName),
                        index -> index.withAttributes(ConstraintDrafts.checkIndexName(newName), index.visible()));
            case SetIndexVisibility(String name, boolean visible) ->
                replaceIndex(name, index -> index.withAttributes(index.name(), visible));
            case SetCheckEnforcement(String name, boolean enforced) -> {
                CheckConstraint check = constraints.checks.remove(getCheckPosition(name));
                constraints.checks.add(
                        new CheckConstraint(check.name(), check.expression(), enforced, check.partitionScheme()));
            }
            default -> {}
        }
    }

    private void dropConstraint(String name) {
        int droppedCount = Booleans.countTrue(
                constraints.indexes.removeIf(
                        index -> index.unique() && index.name().equalsIgnoreCase(name)),
                constraints.foreignKeys.removeIf(key -> key.name().equalsIgnoreCase(name)),
                constraints.checks.removeIf(check -> check.name().equalsIgnoreCase(name)));
        if (droppedCount == 0) {
            throw new SqlException(ErrorCode.CONSTRAINT_NOT_FOUND, name);
        }
        if (droppedCount > 1) {
            throw new SqlException(ErrorCode.MULTIPLE_CONSTRAINTS_WITH_SAME_NAME, name, "DROP");
        }
    }

    private void replaceIndex(String name, UnaryOperator<IndexDraft> replacement) {
        int position = Identifiers.findByName(constraints.indexes, IndexDraft::name, name);
        if (position < 0) {
            throw new SqlException(
                    ErrorCode.KEY_DOES_NOT_EXITS, name, draft.getName().name());
        }
        constraints.indexes.set(position, replacement.apply(constraints.indexes.get(position)));
    }

    private int getCheckPosition(String name) {
        return getPosition(constraints.checks, CheckConstraint::name, name, ErrorCode.CHECK_CONSTRAINT_NOT_FOUND);
    }

    private static <T> int getPosition(
            List<T> elements, Function<T, String> getName, String name, ErrorCode notFoundError) {
        int position = Identifiers.findByName(elements, getName, name);
        if (position < 0) {
            throw new SqlException(notFoundError, name);
        }
        return position;
    }
}
