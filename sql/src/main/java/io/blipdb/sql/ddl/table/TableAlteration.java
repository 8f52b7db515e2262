package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Booleans;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddConstraint;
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
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Applies the actions of ALTER TABLE in MySQL's order, whatever theirs: dropped constraints, columns, changed indexes,
 * and then new constraints. Names refer to the table before the statement.
 */
public final class TableAlteration {
    private final TableDraft draft;
    private final ConstraintDrafts constraints;
    private final Set<Integer> renamedPositions = new HashSet<>();

    private TableAlteration(TableDraft draft) {
        this.draft = draft;
        this.constraints = draft.constraints;
    }

    /** Returns {@code source} after all {@code actions} except RENAME TO, which also affects other tables. */
    public static TableDraft applyActions(Table source, List<AlterAction> actions, EvaluationContext context) {
        TableDraft draft = TableDraft.of(source);
        TableAlteration alteration = new TableAlteration(draft);
        CollationOptions collations = new CollationOptions(actions);
        actions.forEach(alteration::applyOptionsOrDrop);
        draft.setCollation(requireNonNullElse(
                collations.getTableCollation(), source.getDefinition().collation()));
        new ColumnAlteration(source, draft, collations.getConversionCollation(), context).applyActions(actions);
        alteration.renameIndexes(actions);
        actions.forEach(alteration::setConstraintState);
        for (AlterAction action : actions) {
            if (action instanceof AddConstraint(TableElement constraint)) {
                draft.addElement(constraint, context);
            } else if (action instanceof AlterAction.Repartition(Partitioning partitioning)) {
                draft.applyPartitioning(partitioning, context);
            } else if (action instanceof SetOptions(TableOptions options)) {
                draft.reportEngineSubstitution(options, context);
            }
        }
        for (ForeignKey key : draft.constraints.foreignKeys) {
            if (!draft.constraints.isIndexed(key.columnNames())) {
                throw new SqlException(ErrorCode.DROP_INDEX_FK, findIndexName(source, key));
            }
        }
        return draft;
    }

    /** Returns the name of the index that {@code key} has in {@code source}, or else the name of {@code key}. */
    private static String findIndexName(Table source, ForeignKey key) {
        ForeignKey original = source.getForeignKeys().stream()
                .filter(old -> old.name().equals(key.name()))
                .findFirst()
                .orElse(key);
        Side side = Side.find(source, original.columnNames());
        return side == null ? key.name() : side.index().getIndex().name();
    }

    /** Returns whether a column changes its type other than by widening it or by another collation. */
    public static boolean convertsValues(List<Column> oldColumns, List<Column> newColumns) {
        return oldColumns.stream()
                .anyMatch(old -> newColumns.stream()
                        .anyMatch(column -> column.slot() == old.slot()
                                && !StorageAssignment.isStoredAlike(
                                        old.type().withCollation(column.type().collation()), column.type())));
    }

    /** Existing rows would hold the zero date in a new NOT NULL column that has no default. */
    public static void rejectImplicitZeroDates(
            Table table, Table target, BooleanSupplier hasRows, EvaluationContext context) {
        if (!context.isStrict() || !context.hasSqlMode("NO_ZERO_DATE")) {
            return;
        }
        for (Column column : target.getColumns()) {
            SqlType type = column.type();
            if (column.slot() >= table.getDefinition().nextSlot()
                    && (type.kind() == TypeKind.DATE || type.kind() == TypeKind.DATETIME)
                    && !column.nullable()
                    && column.source().kind() == ValueSource.Kind.NONE
                    && hasRows.getAsBoolean()) {
                throw new SqlException(
                        ErrorCode.INCORRECT_TEMPORAL_VALUE_FOR_FIELD, type.getName(), "0000-00-00", column.name(), 1);
            }
        }
    }

    private void applyOptionsOrDrop(AlterAction action) {
        switch (action) {
            case SetOptions(TableOptions options) -> draft.applyOptions(options);
            case DropIndex(String name) ->
                constraints.indexes.remove(
                        getPosition(constraints.indexes, IndexDraft::name, name, ErrorCode.CANT_DROP_FIELD_OR_KEY));
            case DropForeignKey(String name) ->
                constraints.foreignKeys.remove(
                        getPosition(constraints.foreignKeys, ForeignKey::name, name, ErrorCode.CANT_DROP_FIELD_OR_KEY));
            case DropCheck(String name) -> constraints.checks.remove(getCheckPosition(name));
            case DropConstraint(String name) -> dropConstraint(name);
            default -> {}
        }
    }

    /** Renames all indexes at once, so that one can take the old name of another. */
    private void renameIndexes(List<AlterAction> actions) {
        List<IndexDraft> originals = List.copyOf(constraints.indexes);
        for (AlterAction action : actions) {
            if (action instanceof RenameIndex(String oldName, String newName)) {
                int position =
                        Identifiers.findByName(originals, IndexDraft::name, ConstraintDrafts.checkIndexName(oldName));
                if (position < 0 || !renamedPositions.add(position)) {
                    throw createUnknownIndexError(oldName);
                }
                IndexDraft index = originals.get(position);
                constraints.indexes.set(
                        position, index.withAttributes(ConstraintDrafts.checkIndexName(newName), index.visible()));
            }
        }
    }

    /** As in MySQL, ALTER INDEX cannot name a renamed index. */
    private void setConstraintState(AlterAction action) {
        if (action instanceof SetIndexVisibility(String name, boolean visible)) {
            int position = Identifiers.findByName(constraints.indexes, IndexDraft::name, name);
            if (position < 0 || renamedPositions.contains(position)) {
                throw createUnknownIndexError(name);
            }
            IndexDraft index = constraints.indexes.get(position);
            constraints.indexes.set(position, index.withVisibility(visible));
        } else if (action instanceof SetCheckEnforcement(String name, boolean enforced)) {
            CheckConstraint check = constraints.checks.remove(getCheckPosition(name));
            constraints.checks.add(check.withEnforcement(enforced));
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

    private SqlException createUnknownIndexError(String name) {
        return new SqlException(
                ErrorCode.KEY_DOES_NOT_EXITS, name, draft.getName().name());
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
