package io.blipdb.sql.executor.write;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.binder.table.ReplicatedExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.TableWriters;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriterPlanningContext;
import io.blipdb.sql.rowevent.CellConverter;
import io.blipdb.sql.rowevent.RowEvent;
import io.blipdb.sql.rowevent.TableMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The local table of a source's table. Cascades run here, because InnoDB does not log them. */
final class RowEventTarget {
    private final TableMap tableMap;
    private final Table table;
    private final TableWriter writer;
    private final boolean isSequence;
    private final @Nullable AutoIncrementColumn autoIncrement;

    /** The local position of each column of the source. */
    private final int[] positions;

    private final List<CellConverter> sourceColumns;

    /** The source's indexes of the columns that {@link #requireEqualVirtualValues} compares; null until it needs them. */
    private @Nullable BitSet comparedVirtualColumns;

    RowEventTarget(TableMap tableMap, WriterPlanningContext planning) {
        this.tableMap = tableMap;
        table = planning.getCatalog().getTable(new QualifiedName(tableMap.getDatabase(), tableMap.getTable()));
        for (Privilege privilege : List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)) {
            planning.requirePrivilege(RequiredPrivilege.ofTable(privilege, table.getDatabaseName(), table.getName()));
        }
        writer = TableWriters.createWriter(table, planning);
        isSequence = SequenceState.isSequence(table);
        autoIncrement = AutoIncrementColumn.find(table);
        List<Column> columns = table.getColumns();
        positions = IntStream.range(0, columns.size())
                .filter(position -> !columns.get(position).isHidden())
                .toArray();
        if (positions.length != tableMap.getColumnCount() && !endsWithHashColumns()) {
            throw new SqlException(
                    ErrorCode.REPLICA_CONVERSION_FAILED,
                    "Table %s has %d columns here, but %d on the source"
                            .formatted(table.getQualifiedName(), positions.length, tableMap.getColumnCount()));
        }
        sourceColumns = IntStream.range(0, positions.length)
                .mapToObj(index -> {
                    Column column = columns.get(positions[index]);
                    return tableMap.createConverter(index, column.name(), column.type());
                })
                .toList();
    }

    /** MariaDB ends a row with a hidden BIGINT for each long unique key, which holds the hash of the key's value. */
    private boolean endsWithHashColumns() {
        long longKeyCount = table.getIndexes().stream()
                .filter(index -> IndexPart.isLongKey(index.parts(), table.getColumns()))
                .count();
        return tableMap.getColumnCount() == positions.length + longKeyCount
                && IntStream.range(positions.length, tableMap.getColumnCount()).allMatch(tableMap::isBigint);
    }

    boolean matchesTableMap(TableMap other) {
        return tableMap.matchesDefinition(other);
    }

    @Nullable
    AutoIncrementColumn findAutoIncrementColumn() {
        return autoIncrement;
    }

    void requireCurrentSchema(WriteContext context) {
        writer.requireCurrentSchema(context);
    }

    void applyEvent(RowEvent event, @Nullable IdGenerator ids, WriteContext context) {
        BitSet beforeColumns = event.beforeColumns().get(0, positions.length);
        BitSet afterColumns = event.afterColumns().get(0, positions.length);
        // MariaDB logs a REPLACE like an UPDATE, so an omitted column may have kept its value or got its default.
        if (event.isFromMariaDb()
                && event.kind() != RowEvent.Kind.DELETE
                && afterColumns.cardinality() < positions.length) {
            throw SqlException.unsupported(
                    "a row image of MariaDB that omits columns of %s; set binlog_row_image = FULL on the source, and load a new dump"
                            .formatted(table.getQualifiedName()));
        }
        for (RowEvent.Change change : event.changes()) {
            context.getStatement().countKeyedRow();
            // MariaDB logs the new state of a sequence as an insert. Its empty before-image matches the only row.
            StoredRow oldRow = event.kind() == RowEvent.Kind.INSERT && !isSequence
                    ? null
                    : lockRow(beforeColumns, change.before(), context);
            if (oldRow != null && event.kind() == RowEvent.Kind.DELETE) {
                writer.deleteRow(oldRow, context);
                continue;
            }
            context.startRow(oldRow == null ? WriteContext.RowOrigin.SINGLE_INSERT : WriteContext.RowOrigin.UPDATE, 1);
            @Nullable
            Object[] row = oldRow == null ? createEmptyRow() : oldRow.values().clone();
            copyImage(afterColumns, change.after(), row);
            if (oldRow == null) {
                fillDefaults(afterColumns, row, context);
            } else if (isSequence && isOutdatedRefill(event, oldRow.values(), row)) {
                continue;
            }
            @Nullable Object[] image = event.isFromMariaDb() ? row.clone() : null;
            // The source computed its stored values under the settings of a session, such as its time zone.
            writer.getRules()
                    .completeRow(
                            row,
                            context,
                            column -> isStored(column.getColumn())
                                    && (oldRow != null || containsColumn(afterColumns, column.getPosition())));
            if (image != null) {
                requireEqualVirtualValues(row, image, oldRow != null);
            }
            if (oldRow != null) {
                writer.updateRow(oldRow, row, context);
            } else {
                KeyConflict conflict = writer.insertRow(row, context);
                if (conflict != null) {
                    throw conflict.createError(table, row, context.getStatement());
                }
            }
            if (ids != null) {
                ids.recordRow(row);
            }
        }
    }

    /** MariaDB logs the refill of a sequence's cache when its statement or transaction ends, which can follow a later refill. */
    private static boolean isOutdatedRefill(RowEvent event, @Nullable Object[] oldRow, @Nullable Object[] newRow) {
        SequenceState oldState = SequenceState.ofRow(oldRow);
        SequenceState newState = SequenceState.ofRow(newRow);
        return event.isFromMariaDb()
                && event.kind() == RowEvent.Kind.INSERT
                && !event.hasDdlFlag()
                && newState.hasOptionsOf(oldState)
                && oldState.isAfter(newState);
    }

    /**
     * MariaDB logs the values of virtual columns, and some of its functions give other results than MySQL's. A logged value
     * can precede a trigger's change, so only the columns that can differ are compared.
     */
    private void requireEqualVirtualValues(@Nullable Object[] row, @Nullable Object[] image, boolean isUpdate) {
        if (comparedVirtualColumns == null) {
            comparedVirtualColumns = IntStream.range(0, positions.length)
                    .filter(index -> needsComparison(table.getColumns().get(positions[index])))
                    .collect(BitSet::new, BitSet::set, BitSet::or);
        }
        for (int index = comparedVirtualColumns.nextSetBit(0);
                index >= 0;
                index = comparedVirtualColumns.nextSetBit(index + 1)) {
            int position = positions[index];
            if (!sourceColumns.get(index).matchesComputedValue(row[position], image[position])) {
                throw SqlException.withMessage(
                        ErrorCode.REPLICA_CONVERSION_FAILED,
                        "Virtual column %s.%s gets another value here than on the source; %s"
                                .formatted(
                                        table.getQualifiedName(),
                                        table.getColumns().get(position).name(),
                                        isUpdate
                                                ? "the logged value can be stale after a multi-table UPDATE with a trigger, so compare the source's row: if it agrees, make the transaction's changes here and skip it, and otherwise change the expression here"
                                                : "change its expression here"));
            }
        }
    }

    private boolean needsComparison(Column column) {
        return isVirtual(column)
                && !ReplicatedExpressions.isComputedAsInMariaDb(column, table)
                && !ReplicatedExpressions.isFloatingPointArithmetic(column, table);
    }

    private static boolean isVirtual(Column column) {
        return column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL;
    }

    private @Nullable Object[] createEmptyRow() {
        return new Object[table.getColumns().size()];
    }

    private void copyImage(BitSet columns, @Nullable Object[] cells, @Nullable Object[] row) {
        int cellIndex = 0;
        for (int index = columns.nextSetBit(0); index >= 0; index = columns.nextSetBit(index + 1)) {
            Column column = table.getColumns().get(positions[index]);
            row[positions[index]] = sourceColumns.get(index).convertCell(cells[cellIndex++]);
            if (row[positions[index]] == null && !column.nullable() && !column.isGenerated()) {
                throw new SqlException(ErrorCode.BAD_NULL_ERROR, column.name());
            }
        }
    }

    /** Fills the hidden row id, and the columns that a minimal image omits. */
    private void fillDefaults(BitSet columns, @Nullable Object[] row, WriteContext context) {
        for (ColumnWriter column : writer.getRules().getColumns()) {
            if (!containsColumn(columns, column.getPosition())
                    && !column.getColumn().isGenerated()
                    && !column.getColumn().source().isDropped()) {
                row[column.getPosition()] = column.computeDefault(row, context);
            }
        }
    }

    private StoredRow lockRow(BitSet columns, @Nullable Object[] cells, WriteContext context) {
        @Nullable Object[] image = createEmptyRow();
        copyImage(columns, cells, image);
        StoredRow row = containsAll(columns, table.getLayout().getPrimaryLayout())
                ? writer.lockRow(table.getLayout().encodePrimaryKey(image), context)
                : searchRow(columns, image, context);
        if (row == null) {
            throw new SqlException(ErrorCode.KEY_NOT_FOUND, table.getQualifiedName());
        }
        Column differing = findDifferingColumn(row.values(), columns, image);
        if (differing != null) {
            throw SqlException.withMessage(
                    ErrorCode.KEY_NOT_FOUND,
                    "Column %s.%s has another value here than the source's row had before the change"
                            .formatted(table.getQualifiedName(), differing.name()));
        }
        return row;
    }

    private boolean containsAll(BitSet columns, IndexLayout index) {
        return index.getIndex().getColumnPositions().stream().allMatch(position -> containsColumn(columns, position));
    }

    private boolean containsColumn(BitSet columns, int position) {
        int sourceIndex = Arrays.binarySearch(positions, position);
        return sourceIndex >= 0 && columns.get(sourceIndex);
    }

    private static boolean isStored(Column column) {
        return column.source().kind() == ValueSource.Kind.GENERATED_STORED;
    }

    /** Without a primary key, any row that equals the image is the right one. One that a dump has rounded is the second choice. */
    private @Nullable StoredRow searchRow(BitSet columns, @Nullable Object[] image, WriteContext context) {
        IndexLayout index = table.getLayout().getSecondaryLayouts().stream()
                .filter(candidate -> containsAll(columns, candidate)
                        && candidate.getIndex().getColumnPositions().stream()
                                .noneMatch(position ->
                                        table.getColumns().get(position).isGenerated()))
                .findFirst()
                .orElse(null);
        @Nullable
        Object[] values = index == null
                ? new Object[0]
                : index.getIndex().getColumnPositions().stream()
                        .map(position -> image[position])
                        .toArray();
        byte[] prefix =
                (index == null ? table.getLayout().getPrimaryLayout() : index).encodePrefix(values, values.length);
        byte[] matchingKey = null;
        try (Cursor cursor = context.getTransaction()
                .scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            while (cursor.next()) {
                context.getStatement().countKeyedRow();
                byte[] key = index == null ? cursor.getKey() : index.getPrimaryKey(cursor.getKey(), cursor.getValue());
                byte[] value = index == null
                        ? cursor.getValue()
                        : context.getTransaction().getUncertified(key);
                if (value == null) {
                    continue;
                }
                @Nullable Object[] row = table.getLayout().decodeRow(value);
                if (equalsImage(row, columns, image)) {
                    return writer.lockRow(key, context);
                }
                if (matchingKey == null && findDifferingColumn(row, columns, image) == null) {
                    matchingKey = key;
                }
            }
        }
        return matchingKey == null ? null : writer.lockRow(matchingKey, context);
    }

    /** Generated values are not compared, because the load of a dump computes them anew. */
    private @Nullable Column findDifferingColumn(@Nullable Object[] row, BitSet columns, @Nullable Object[] image) {
        for (int index = columns.nextSetBit(0); index >= 0; index = columns.nextSetBit(index + 1)) {
            int position = positions[index];
            Column column = table.getColumns().get(position);
            if (!column.isGenerated() && !sourceColumns.get(index).matchesValue(row[position], image[position])) {
                return column;
            }
        }
        return null;
    }

    private boolean equalsImage(@Nullable Object[] row, BitSet columns, @Nullable Object[] image) {
        return columns.stream()
                .map(index -> positions[index])
                .allMatch(position -> table.getColumns().get(position).isGenerated()
                        || Objects.deepEquals(row[position], image[position]));
    }
}
