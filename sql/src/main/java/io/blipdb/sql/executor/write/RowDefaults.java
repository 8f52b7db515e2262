package io.blipdb.sql.executor.write;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The defaults of the columns that an INSERT does not list. */
public final class RowDefaults {
    private final @Nullable Object[] constantValues;
    private final List<ColumnWriter> computedColumns;
    private final List<ColumnWriter> columnsWithoutDefault;

    public RowDefaults(List<ColumnWriter> allColumns, List<ColumnWriter> listedColumns) {
        constantValues = new Object[allColumns.size()];
        for (ColumnWriter column : allColumns) {
            constantValues[column.getPosition()] = column.getConstantDefault();
        }
        List<ColumnWriter> omittedColumns = new ArrayList<>(allColumns);
        omittedColumns.removeAll(listedColumns);
        computedColumns =
                omittedColumns.stream().filter(ColumnWriter::hasComputedDefault).toList();
        columnsWithoutDefault =
                omittedColumns.stream().filter(ColumnWriter::lacksDefault).toList();
    }

    /** Reports each omitted column that has no default. MySQL does so once per statement, not per row. */
    void reportMissingDefaults(StatementContext context) {
        for (ColumnWriter column : columnsWithoutDefault) {
            context.reportInvalidData(
                    ErrorCode.NO_DEFAULT_FOR_FIELD, column.getColumn().name());
        }
    }

    /** Makes the omitted columns without a default NULL, as BEFORE triggers see them. */
    void clearMissingDefaults(@Nullable Object[] row) {
        columnsWithoutDefault.forEach(column -> row[column.getPosition()] = null);
    }

    /** Like {@link #reportMissingDefaults}, for those of {@code row} that no trigger has filled. They get their implicit defaults. */
    void restoreMissingDefaults(@Nullable Object[] row, WriteContext context) {
        for (ColumnWriter column : columnsWithoutDefault) {
            if (row[column.getPosition()] == null) {
                row[column.getPosition()] = column.computeDefault(row, context);
            }
        }
    }

    /** Returns the next row of {@code reader}, with its defaults. */
    @Nullable
    Object[] buildRow(InsertSource.RowReader reader, WriteContext context) {
        @Nullable Object[] row = constantValues.clone();
        reader.readRow(row);
        for (ColumnWriter column : computedColumns) {
            row[column.getPosition()] = column.computeDefault(row, context);
        }
        return row;
    }
}
