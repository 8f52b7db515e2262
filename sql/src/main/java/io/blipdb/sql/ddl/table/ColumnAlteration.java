package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddColumn;
import io.blipdb.sql.parser.tree.AlterAction.ChangeColumn;
import io.blipdb.sql.parser.tree.AlterAction.ColumnPosition;
import io.blipdb.sql.parser.tree.AlterAction.DropColumn;
import io.blipdb.sql.parser.tree.AlterAction.RenameColumn;
import io.blipdb.sql.parser.tree.AlterAction.SetColumnDefault;
import io.blipdb.sql.parser.tree.AlterAction.SetColumnVisibility;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the column actions of one ALTER TABLE. They all name columns as they were before the statement. */
final class ColumnAlteration {
    private final Table source;
    private final TableDraft draft;
    private final @Nullable Collation conversionCollation;
    private final EvaluationContext context;
    private final Set<Integer> redefinedSlots = new HashSet<>();
    private final Set<String> redefinedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    /** {@code conversionCollation} is that of CONVERT TO CHARACTER SET, or null. */
    ColumnAlteration(
            Table source, TableDraft draft, @Nullable Collation conversionCollation, EvaluationContext context) {
        this.conversionCollation = conversionCollation;
        this.source = source;
        this.draft = draft;
        this.context = context;
    }

    void applyActions(List<AlterAction> actions) {
        for (AlterAction action : actions) {
            switch (action) {
                case DropColumn(String name) -> dropColumn(markRedefined(name));
                case ChangeColumn change ->
                    replaceColumn(
                            markRedefined(change.oldName()),
                            column -> redefineColumn(column, draft.createColumn(change.column(), context)));
                case RenameColumn rename ->
                    replaceColumn(markRedefined(rename.oldName()), column -> column.withName(rename.newName()));
                default -> {}
            }
        }
        for (AlterAction action : actions) {
            switch (action) {
                case AddColumn add -> addColumn(add);
                case ChangeColumn change -> moveColumn(findOriginalColumn(change.oldName()), change.position());
                case SetColumnDefault set -> replaceColumn(set.name(), column -> setDefault(column, set));
                case SetColumnVisibility set ->
                    replaceColumn(set.name(), column -> column.withVisibility(set.visible()));
                default -> {}
            }
        }
        if (draft.columns.isEmpty()) {
            throw new SqlException(ErrorCode.CANT_REMOVE_ALL_FIELDS);
        }
        if (conversionCollation != null) {
            draft.columns.replaceAll(column -> convertCharacterSet(column, conversionCollation));
        }
        draft.columns.replaceAll(column -> findSourceColumn(column) != null
                ? column
                : column.withSlot(column.slot(), ColumnFactory.computeMissingValue(column, context)));
        updateReferences();
    }

    /** Returns {@code name}. A statement can drop, rename or redefine each column only once. */
    private String markRedefined(String name) {
        if (!redefinedNames.add(name)) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, name, source.getName());
        }
        return name;
    }

    private void addColumn(AddColumn action) {
        Column column = draft.createColumn(action.column(), context);
        draft.columns.add(column.withSlot(draft.allocateSlot(), null));
        moveColumn(draft.columns.size() - 1, action.position());
    }

    private void dropColumn(String name) {
        int position = findOriginalColumn(name);
        if (position < 0) {
            throw new SqlException(ErrorCode.CANT_DROP_FIELD_OR_KEY, name);
        }
        draft.columns.remove(position);
        draft.constraints.removeColumn(name);
    }

    private void moveColumn(int position, @Nullable ColumnPosition destination) {
        if (destination == null) {
            return;
        }
        Column column = draft.columns.remove(position);
        String predecessor = destination.afterColumn();
        int predecessorPosition =
                predecessor == null ? -1 : Identifiers.findByName(draft.columns, Column::name, predecessor);
        if (predecessor != null && predecessorPosition < 0) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, predecessor, source.getName());
        }
        draft.columns.add(predecessorPosition + 1, column);
    }

    private void replaceColumn(String name, UnaryOperator<Column> replacement) {
        int position = findOriginalColumn(name);
        if (position < 0) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, name, source.getName());
        }
        draft.columns.set(position, replacement.apply(draft.columns.get(position)));
    }

    private Column setDefault(Column column, SetColumnDefault action) {
        if (column.isGenerated() || column.isAutoIncrement()) {
            if (action.defaultValue() == null) {
                return column;
            }
            throw new SqlException(ErrorCode.INVALID_DEFAULT, column.name());
        }
        return column.withSource(
                action.defaultValue() == null
                        ? getDroppedSource(column)
                        : ColumnFactory.createDefault(
                                column, action.defaultValue(), action.expressionDefault(), context));
    }

    /** In MariaDB, a nullable column then defaults to NULL. */
    private ValueSource getDroppedSource(Column column) {
        return column.nullable() && !(context instanceof StatementContext statement && statement.isFromMariaDb())
                ? ValueSource.DROPPED
                : ValueSource.NONE;
    }

    private Column convertCharacterSet(Column column, Collation collation) {
        SqlType oldType = column.type();
        if (oldType.family() != TypeFamily.STRING || oldType.collation().belongsToType()) {
            return column;
        }
        SqlType type = oldType;
        Column stored = findSourceColumn(column);
        if (type.isLargeObject() && stored != null && stored.type().isLargeObject()) {
            long characterCount = stored.type().length()
                    / stored.type().collation().getCharacterSet().getMaxBytesPerCharacter();
            type = type.withLength(Math.max(
                    type.length(), characterCount * collation.getCharacterSet().getMaxBytesPerCharacter()));
        }
        for (String member : type.members()) {
            if (collation != Collation.BINARY
                    && !collation.getCharacterSet().replaceUnsupported(member).equals(member)) {
                throw SqlException.unsupported("converting column " + column.name() + ", which has a member outside "
                        + collation.getCharacterSet().getName());
            }
        }
        Column converted = column.withType(type.withCollation(collation), column.nullable())
                .withSlot(column.slot(), null);
        Object defaultValue = column.decodeConstantDefault();
        return defaultValue == null
                ? converted
                : converted.withSource(ColumnFactory.createConstantDefault(converted, defaultValue, oldType, context));
    }

    /** The missing value depends on the final type, so {@link TableDraft#build} assigns it. */
    private Column redefineColumn(Column oldColumn, Column newColumn) {
        redefinedSlots.add(oldColumn.slot());
        return newColumn.withSlot(oldColumn.slot(), null);
    }

    private void updateReferences() {
        for (Column column : source.getDeclaredColumns()) {
            int position = findOriginalColumn(column.name());
            if (position < 0 || !draft.columns.get(position).name().equalsIgnoreCase(column.name())) {
                checkUnreferenced(column.name());
            }
        }
        draft.constraints.indexes.replaceAll(index -> index.withColumns(index.columns().stream()
                .flatMap(part -> Stream.ofNullable(updateKeyPart(part)))
                .toList()));
        draft.constraints.indexes.removeIf(index -> index.columns().isEmpty());
        draft.replaceForeignKeys(key -> key.withChild(
                key.name(),
                key.columnNames().stream()
                        .map(name -> draft.columns.get(findOriginalColumn(name)).name())
                        .toList()));
        draft.replaceForeignKeys(key -> key.parentName().equals(draft.getName())
                ? key.withParent(
                        key.parentName(),
                        key.parentColumnNames().stream()
                                .map(name -> getParentColumnName(key, name))
                                .toList())
                : key);
    }

    /**
     * Returns {@code part} for the new columns, or null if it has lost its column. As in MySQL, a key part belongs to
     * the first column that had its name, or that the statement adds under that name.
     */
    private @Nullable IndexedColumn updateKeyPart(IndexedColumn part) {
        if (part.findExpression() != null) {
            return part;
        }
        int position = Identifiers.findByName(
                draft.columns,
                column -> requireNonNullElse(findSourceColumn(column), column).name(),
                part.name());
        if (position < 0) {
            return null;
        }
        Column column = draft.columns.get(position);
        SqlType type = column.type();
        int prefixLength = part.prefixLength();
        if (findSourceColumn(column) != null) {
            boolean fitsPrefix = type.isString() && !type.hasMembers() && prefixLength <= type.length();
            prefixLength = fitsPrefix ? prefixLength : 0;
        } else if (prefixLength == 0) {
            // An added column inherits the length of the key part, which only a string can exceed.
            SqlType oldType = source.getColumns()
                    .get(source.findColumnPosition(part.name()))
                    .type();
            if (oldType.isString() && !oldType.hasMembers() && !oldType.isLargeObject()) {
                prefixLength = (int) oldType.length();
            } else if (oldType.kind() != type.kind()) {
                throw new SqlException(ErrorCode.WRONG_SUB_KEY);
            }
        }
        return new IndexedColumn(column.name(), prefixLength, part.descending());
    }

    private String getParentColumnName(ForeignKey selfReference, String oldName) {
        int position = findOriginalColumn(oldName);
        if (position < 0) {
            throw new SqlException(
                    ErrorCode.FK_COLUMN_CANNOT_DROP_CHILD, oldName, selfReference.name(), source.getName());
        }
        return draft.columns.get(position).name();
    }

    /**
     * Expressions are stored as text, so the ones that the statement keeps must not refer to a name that it removes.
     */
    private void checkUnreferenced(String name) {
        for (Column column : draft.columns) {
            String text = column.source().expression();
            Column old = findSourceColumn(column);
            boolean kept = old != null
                    && !redefinedSlots.contains(column.slot())
                    && Objects.equals(old.source().expression(), text);
            if (text != null && kept && TableExpressions.findColumnNames(text).contains(name)) {
                throw new SqlException(ErrorCode.DEPENDENT_BY_GENERATED_COLUMN, name);
            }
        }
        if (draft.constraints.indexes.stream()
                .flatMap(index -> index.columns().stream())
                .map(IndexedColumn::findExpression)
                .anyMatch(text ->
                        text != null && TableExpressions.findColumnNames(text).contains(name))) {
            throw new SqlException(ErrorCode.DEPENDENT_BY_FUNCTIONAL_INDEX, name);
        }
        for (CheckConstraint check : draft.constraints.checks) {
            if (TableExpressions.findColumnNames(check.expression()).contains(name)) {
                throw new SqlException(ErrorCode.DEPENDENT_BY_CHECK_CONSTRAINT, check.name(), name);
            }
        }
    }

    /** Returns what {@code column} was before the statement, or null if the statement adds it. */
    private @Nullable Column findSourceColumn(Column column) {
        return Iterables.find(source.getColumns(), old -> old.slot() == column.slot(), null);
    }

    /** Returns the position in the draft of the column that the source table calls {@code name}, or -1. */
    private int findOriginalColumn(String name) {
        int position = source.findColumnPosition(name);
        return position < 0
                ? -1
                : Iterables.indexOf(
                        draft.columns,
                        column -> column.slot()
                                == source.getColumns().get(position).slot());
    }
}
