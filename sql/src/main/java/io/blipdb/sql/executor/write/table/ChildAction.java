package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey.Action;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.CascadePath;
import io.blipdb.sql.executor.write.constraint.ParentCheck;
import io.blipdb.sql.type.Values;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parent side of a foreign key. It reads the range of the children in a locking mode, so a child that another node
 * inserts concurrently is a conflict at every isolation level.
 */
final class ChildAction {
    private final ResolvedForeignKey foreignKey;
    private final Side parent;
    private final Side child;
    private final TableWriters writers;
    private final Supplier<Set<Integer>> affectedPositions = Suppliers.memoize(this::findAffectedPositions);

    ChildAction(ResolvedForeignKey foreignKey, TableWriters writers) {
        this.foreignKey = foreignKey;
        this.parent = requireNonNull(foreignKey.parent());
        this.child = foreignKey.child();
        this.writers = writers;
    }

    /**
     * Returns the child's key columns and the generated columns that depend on them. As in InnoDB, the other generated
     * columns keep the values that they got under the time zone of their writer.
     */
    private Set<Integer> findAffectedPositions() {
        Table table = child.table();
        Set<Integer> positions = new HashSet<>(child.columnPositions());
        for (int position = 0; position < table.getColumns().size(); position++) {
            Column column = table.getColumns().get(position);
            if (column.isGenerated()
                    && TableExpressions.findColumnNames(
                                    requireNonNull(column.source().expression()))
                            .stream()
                            .map(table::findColumnPosition)
                            .anyMatch(positions::contains)) {
                positions.add(position);
            }
        }
        return positions;
    }

    /** Applies ON UPDATE, or ON DELETE if {@code newRow} is null, to the children of {@code oldRow}. */
    void applyAction(
            @Nullable Object[] oldRow, @Nullable Object @Nullable [] newRow, WriteContext context, CascadePath path) {
        @Nullable Object[] oldKey = ParentCheck.extractKey(parent, oldRow);
        @Nullable Object[] newKey = newRow == null ? null : ParentCheck.extractKey(parent, newRow);
        if (Arrays.deepEquals(oldKey, newKey) || Arrays.asList(oldKey).contains(null) || !context.checksForeignKeys()) {
            return;
        }
        Action action = newKey == null
                ? foreignKey.definition().onDelete()
                : foreignKey.definition().onUpdate();
        byte[] prefix = encodeChildPrefix(oldKey);
        try (Cursor cursor = context.getTransaction()
                .scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.EXISTENCE, LockMode.SHARED)) {
            while (cursor.next()) {
                context.getStatement().countKeyedRow();
                if (!action.writesChildren()) {
                    throw createError();
                }
                StoredRow row = getChildWriter()
                        .lockRow(child.index().getPrimaryKey(cursor.getKey(), cursor.getValue()), context);
                // The cascade of an earlier child may have deleted or detached this one.
                if (row != null
                        && Arrays.equals(prefix, encodeChildPrefix(ParentCheck.extractKey(child, row.values())))) {
                    writeChild(
                            row,
                            action,
                            newKey,
                            context,
                            path.descendFrom(parent.table(), foreignKey.definition(), newKey != null));
                }
            }
        }
    }

    private void writeChild(
            StoredRow row,
            Action action,
            @Nullable Object @Nullable [] newKey,
            WriteContext context,
            CascadePath path) {
        TableWriter writer = getChildWriter();
        writer.requireCurrentSchema(context);
        if (action == Action.CASCADE && newKey == null) {
            writer.deleteRow(row, context, path);
            return;
        }
        // As in InnoDB, an update that cascades back to an updated table is restricted, which rules out cycles.
        if (path.updatedTables().contains(child.table())) {
            throw createError();
        }
        @Nullable Object[] updated = row.values().clone();
        for (int index = 0; index < child.columnPositions().size(); index++) {
            int position = child.columnPositions().get(index);
            updated[position] =
                    adaptValue(action == Action.SET_NULL || newKey == null ? null : newKey[index], index, context);
        }
        writer.getRules()
                .completeRow(
                        updated, context, column -> !affectedPositions.get().contains(column.getPosition()));
        writer.updateRow(row, updated, context, path);
    }

    /** A value that the child column cannot hold restricts the update in every sql_mode. */
    private @Nullable Object adaptValue(@Nullable Object value, int keyIndex, WriteContext context) {
        ColumnWriter writer = getChildWriter()
                .getRules()
                .getColumns()
                .get(child.columnPositions().get(keyIndex));
        Column column = writer.getColumn();
        boolean storable = switch (value) {
            case null -> column.nullable();
            case String text ->
                column.type().hasMembers()
                        || Values.countCharacters(text) <= column.type().length();
            case byte[] bytes -> bytes.length <= column.type().length();
            default -> true;
        };
        if (!storable) {
            throw createError();
        }
        return writer.convertValue(
                value,
                parent.table()
                        .getColumns()
                        .get(parent.columnPositions().get(keyIndex))
                        .type(),
                context);
    }

    private byte[] encodeChildPrefix(@Nullable Object[] key) {
        return child.index().encodePrefix(key, key.length);
    }

    private TableWriter getChildWriter() {
        return writers.getWriter(child.table());
    }

    private SqlException createError() {
        return new SqlException(ErrorCode.ROW_IS_REFERENCED_2, foreignKey.formatForError());
    }
}
