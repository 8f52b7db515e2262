package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriterPlanningContext;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The SET clause of UPDATE or ON DUPLICATE KEY UPDATE for one table. */
public record RowUpdate(
        TableWriter writer, RowTriggers triggers, Assignments assignments, List<ColumnWriter> updateTimeColumns) {
    public RowUpdate(TableWriter writer, Assignments assignments, WriterPlanningContext context) {
        this(
                writer,
                RowTriggers.planTriggers(writer.getTable(), List.of("UPDATE"), context),
                assignments,
                writer.getRules().findUpdateTimeColumns(assignments.columns()));
    }

    /** Returns a copy of {@code oldRow} with the assigned values. */
    @Nullable
    Object[] evaluateRow(StoredRow oldRow, @Nullable Object[] frame, WriteContext context) {
        @Nullable Object[] newRow = oldRow.values().clone();
        context.setDefersNullChecks(triggers.hasTrigger(TriggerEvent.BEFORE_UPDATE));
        assignments.assignValues(frame, newRow, context);
        context.setDefersNullChecks(false);
        return newRow;
    }

    /** Completes and writes {@code newRow}. Returns false if it equals {@code oldRow} or IGNORE skipped it. */
    boolean writeRow(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context) {
        boolean isChanged = !areRowsEqual(oldRow.values(), newRow);
        if (isChanged) {
            for (ColumnWriter column : updateTimeColumns) {
                newRow[column.getPosition()] = column.computeUpdateTime(newRow, context);
            }
        }
        if (!triggers.isEmpty() || context.getStatement().hasRunPrograms()) {
            return writeBetweenTriggers(oldRow, newRow, context);
        }
        return isChanged && storeRow(oldRow, newRow, context);
    }

    /** The triggers also fire for a row that does not change. */
    private boolean writeBetweenTriggers(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context) {
        if (triggers.hasTrigger(TriggerEvent.BEFORE_UPDATE)) {
            context.setDefersNullChecks(true);
            writer.getRules().prepareForTriggers(newRow, context);
            String nullColumn = triggers.fireTriggers(TriggerEvent.BEFORE_UPDATE, oldRow.values(), newRow, context);
            if (nullColumn != null) {
                throw context.createAssignedNullError(nullColumn);
            }
            writer.getRules().checkNullability(newRow, context);
            writer.getRules().restoreGeneratedValues(oldRow.values(), newRow);
        }
        // A cascade from a write of a stored program may have changed or deleted the row since it was read.
        StoredRow current = writer.lockRow(oldRow.key(), context);
        if (current == null) {
            return false;
        }
        for (int position = 0; position < newRow.length; position++) {
            if (Objects.deepEquals(oldRow.values()[position], newRow[position])) {
                newRow[position] = current.values()[position];
            }
        }
        boolean isChanged = !areRowsEqual(current.values(), newRow);
        if (isChanged && !storeRow(current, newRow, context)) {
            return false;
        }
        triggers.fireTriggers(TriggerEvent.AFTER_UPDATE, oldRow.values(), newRow, context);
        return isChanged;
    }

    private boolean storeRow(StoredRow oldRow, @Nullable Object[] newRow, WriteContext context) {
        return context.tryWrite(() -> {
            writer.getRules().completeUpdatedRow(oldRow.values(), newRow, context);
            context.writeAtomically(() -> writer.updateRow(oldRow, newRow, context));
        });
    }

    /** Strings are compared by their characters, but documents by value, so that 7 equals 7.0. */
    static boolean areRowsEqual(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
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
