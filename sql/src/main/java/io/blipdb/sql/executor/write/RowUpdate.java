package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The SET clause of UPDATE or ON DUPLICATE KEY UPDATE for one table. */
public record RowUpdate(TableWriter writer, Assignments assignments, List<ColumnWriter> updateTimeColumns) {
    public RowUpdate(TableWriter writer, Assignments assignments) {
        this(writer, assignments, writer.getRules().findUpdateTimeColumns(assignments.columns()));
    }

    /** Returns a copy of {@code oldRow} with the assigned values. */
    @Nullable
    Object[] evaluateRow(StoredRow oldRow, @Nullable Object[] frame, WriteContext context) {
        @Nullable Object[] newRow = oldRow.values().clone();
        assignments.assignValues(frame, newRow, context);
        return newRow;
    }

    /** Completes and writes {@code newRow}. Returns false if it equals {@code oldRow} or IGNORE skipped it. */
    boolean writeRow(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context) {
        if (areRowsEqual(oldRow.values(), newRow)) {
            return false;
        }
        for (ColumnWriter column : updateTimeColumns) {
            newRow[column.getPosition()] = column.computeUpdateTime(newRow, context);
        }
        return context.tryWrite(() -> {
            writer.getRules().completeUpdatedRow(oldRow.values(), newRow, context);
            writer.updateRow(oldRow, newRow, context);
        });
    }

    /** Strings are compared by their characters, but documents by value, so that 7 equals 7.0. */
    private static boolean areRowsEqual(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        for (int position = 0; position < oldRow.length; position++) {
            if (!Objects.deepEquals(oldRow[position], newRow[position])
                    && !(oldRow[position] instanceof JsonValue oldDocument
                            && newRow[position] instanceof JsonValue newDocument
                            && Values.compare(SqlType.JSON, oldDocument, newDocument) == 0)) {
                return false;
            }
        }
        return true;
    }
}
