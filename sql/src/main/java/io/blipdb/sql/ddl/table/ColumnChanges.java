package io.blipdb.sql.ddl.table;

import com.google.common.collect.Maps;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells which values and expressions of a table stay valid under its new columns. Columns correspond by slot. */
public final class ColumnChanges {
    private final Table source;
    private final List<Column> columns;
    private final Map<Integer, Column> oldColumnsBySlot;
    private final Map<String, Boolean> keptResultsByText = new HashMap<>();

    public ColumnChanges(Table source, List<Column> columns) {
        this.source = source;
        this.columns = columns;
        this.oldColumnsBySlot = Maps.uniqueIndex(source.getColumns(), Column::slot);
    }

    /** Returns whether each existing row needs its own converted or computed value for {@code column}. */
    public boolean needsNewValues(Column column) {
        Column oldColumn = oldColumnsBySlot.get(column.slot());
        ValueSource valueSource = column.source();
        if (oldColumn == null) {
            return valueSource.kind() != ValueSource.Kind.NONE
                    && valueSource.kind() != ValueSource.Kind.CONSTANT
                    && !valueSource.isCurrentTimestamp(column.type());
        }
        String text = valueSource.expression();
        return !StorageAssignment.isStoredAlike(oldColumn.type(), column.type())
                || (column.isAutoIncrement() && !oldColumn.isAutoIncrement())
                || (column.isGenerated()
                        && !(oldColumn.isGenerated()
                                && text != null
                                && text.equals(oldColumn.source().expression())
                                && keepsResult(text)));
    }

    /** Returns the value that {@code column} gets in existing rows if it is added, and is not computed. */
    public @Nullable Object getMissingValue(Column column) {
        return StorageAssignment.assignMissingValue(source, column).decodeMissingValue();
    }

    /** Returns whether {@code text}, an expression of the source table, has the same operands under the new columns. */
    public boolean keepsResult(String text) {
        Boolean kept = keptResultsByText.get(text);
        if (kept == null) {
            kept = TableExpressions.findColumnNames(text).stream().allMatch(this::keepsColumn);
            keptResultsByText.put(text, kept);
        }
        return kept;
    }

    /** Returns whether {@code name} denotes the same column, with the same values, before and after the change. */
    public boolean keepsColumn(String name) {
        int oldPosition = source.findColumnPosition(name);
        int position = Identifiers.findByName(columns, Column::name, name);
        if (oldPosition < 0 || position < 0) {
            return false;
        }
        Column oldColumn = source.getColumns().get(oldPosition);
        Column column = columns.get(position);
        return oldColumn.slot() == column.slot()
                && Objects.equals(
                        oldColumn.type().zerofillWidth(), column.type().zerofillWidth())
                && !needsNewValues(column);
    }
}
