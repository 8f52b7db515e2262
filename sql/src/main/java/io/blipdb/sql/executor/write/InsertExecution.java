package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Savepoint;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of an {@link InsertStatement}: resolves duplicates and counts rows as MySQL does. */
final class InsertExecution {
    private static final long MAX_ID_BLOCK_SIZE = 65_535;

    private final InsertStatement plan;
    private final TableWriter writer;
    private final @Nullable IdGenerator ids;
    private final WriteContext context;
    private final ResultSink sink;
    private final @Nullable Object[] frame;
    private long insertedCount;
    private long deletedCount;
    private long updatedCount;
    private long unchangedCount;
    private long firstGeneratedId;
    private long lastWrittenId;

    InsertExecution(InsertStatement plan, @Nullable IdGenerator ids, StatementContext statement, ResultSink sink) {
        this.plan = plan;
        this.sink = sink;
        this.writer = plan.writer();
        this.ids = ids;
        this.context = new WriteContext(statement, plan.duplicateHandling() == DuplicateHandling.IGNORE);
        this.frame = AttachedRow.createFrame(plan.frameSize());
    }

    void insertRows() {
        StatementContext statement = context.getStatement();

        writer.requireCurrentSchema(context);
        InsertSource.Rows rows = plan.source().openRows(frame, context);
        for (long rowNumber = 1; rowNumber <= rows.rowCount(); rowNumber++) {
            statement.countKeyedRow();
            context.startRow(rows.origin(), rowNumber);
            @Nullable
            Object[] row =
                    plan.triggers().hasTrigger(TriggerEvent.BEFORE_INSERT) ? buildTriggeredRow(rows) : buildRow(rows);
            context.tryWrite(() -> insertRow(row, rows));
        }
        if (ids != null) {
            ids.publishValues();
        }
        if (firstGeneratedId != 0 && plan.setsLastInsertId()) {
            statement.setGeneratedId(firstGeneratedId);
        }
        long affectedCount = insertedCount + deletedCount + 2 * updatedCount;
        long insertId = rows.origin() == RowOrigin.FILE ? 0 : firstGeneratedId != 0 ? firstGeneratedId : lastWrittenId;
        sink.setUpdateResult(affectedCount, affectedCount + unchangedCount, insertId, formatInformation(rows));
    }

    /** Without a VALUES list, MySQL takes ids in blocks of 1, 2, 4 and so on, and skips the rest of the last. */
    private long countIds(long rowCount) {
        return plan.source() instanceof ValuesSource
                ? rowCount
                : Math.min(
                        2 * Long.highestOneBit(rowCount) - 1,
                        Math.ceilDiv(rowCount, MAX_ID_BLOCK_SIZE) * MAX_ID_BLOCK_SIZE);
    }

    private @Nullable Object[] buildRow(InsertSource.Rows rows) {
        @Nullable Object[] row = plan.defaults().buildRow(rows.reader(), context);
        if (context.getRowNumber() == 1) {
            plan.defaults().reportMissingDefaults(context.getStatement());
        }
        return row;
    }

    /** The effects of the triggers stay even if IGNORE then skips the row. */
    private @Nullable Object[] buildTriggeredRow(InsertSource.Rows rows) {
        context.setDefersNullChecks(true);
        @Nullable Object[] row = plan.defaults().buildRow(rows.reader(), context);
        plan.defaults().clearMissingDefaults(row);
        AutoIncrementColumn idColumn = plan.autoIncrement();
        boolean lacksId = idColumn != null && row[idColumn.position()] == null;
        writer.getRules().prepareForTriggers(row, context);
        plan.triggers().fireTriggers(TriggerEvent.BEFORE_INSERT, null, row, context);
        if (lacksId && Long.valueOf(0).equals(row[requireNonNull(idColumn).position()])) {
            // Under NO_AUTO_VALUE_ON_ZERO, the 0 that stands for the missing id would be stored.
            row[idColumn.position()] = null;
        }
        plan.defaults().restoreMissingDefaults(row, context);
        writer.getRules().checkNullability(row, context);
        return row;
    }

    private void insertRow(@Nullable Object[] row, InsertSource.Rows rows) {
        writer.getRules().completeRow(row, context);
        long generatedId = ids == null ? 0 : ids.fillRow(row, countIds(rows.rowCount()) - context.getRowNumber() + 1);
        RowUpdate update = plan.duplicateUpdate();
        boolean resolvesDuplicates = update != null || plan.duplicateHandling() == DuplicateHandling.REPLACE;
        while (true) {
            Savepoint savepoint = resolvesDuplicates ? context.getTransaction().createSavepoint() : null;
            KeyConflict conflict = writer.insertRow(row, context);
            if (conflict == null) {
                break;
            }
            if (ids != null && generatedId != 0) {
                ids.checkGeneratedValue(conflict);
            }
            if (savepoint == null) {
                throw conflict.createError(writer.getTable(), row, context.getStatement());
            }
            context.getTransaction().rollbackTo(savepoint);
            StoredRow existing = writer.lockConflictingRow(conflict, context);
            if (update != null) {
                updateDuplicate(update, existing, row, rows.origin());
                return;
            }
            if (replaceDuplicate(conflict, existing, row)) {
                break;
            }
        }
        insertedCount++;
        firstGeneratedId = firstGeneratedId == 0 ? generatedId : firstGeneratedId;
        recordId(row);
        plan.triggers().fireTriggers(TriggerEvent.AFTER_INSERT, null, row, context);
        plan.returning().addRow(row, plan.frameSize(), context.getStatement(), sink);
    }

    /**
     * Returns true if {@code row} took the place of {@code existing}, and false if that was only deleted. Like MySQL,
     * it updates in place if no other unique index can conflict and no foreign key or trigger would notice a deletion.
     */
    private boolean replaceDuplicate(KeyConflict conflict, StoredRow existing, @Nullable Object[] row) {
        writer.getRules().checkReplaceable(existing.values(), context);
        List<Index> indexes = writer.getTable().getIndexes();
        int nextIndex = indexes.indexOf(conflict.index().getIndex()) + 1;
        RowTriggers triggers = plan.triggers();
        if (writer.isReferenced()
                || triggers.hasTrigger(TriggerEvent.BEFORE_DELETE)
                || triggers.hasTrigger(TriggerEvent.AFTER_DELETE)
                || (nextIndex < indexes.size() && indexes.get(nextIndex).unique())) {
            var _ = triggers.deleteRow(writer, existing, context);
            deletedCount++;
            return false;
        }
        if (!Arrays.deepEquals(existing.values(), row)) {
            writer.updateRow(existing, row, context);
            deletedCount++;
        }
        return true;
    }

    private void updateDuplicate(
            RowUpdate update, StoredRow existing, @Nullable Object[] rejectedRow, RowOrigin origin) {
        context.startRow(
                origin == RowOrigin.SINGLE_INSERT || plan.source() instanceof QuerySource
                        ? RowOrigin.NULL_REJECTING_UPDATE
                        : RowOrigin.UPDATE,
                context.getRowNumber());
        System.arraycopy(existing.values(), 0, frame, update.assignments().frameOffset(), rejectedRow.length);
        AttachedRow.INSERTED.attachTo(frame, rejectedRow);
        @Nullable Object[] newRow = update.evaluateRow(existing, frame, context);
        if (update.writeRow(existing, newRow, context)) {
            updatedCount++;
            recordId(newRow);
            plan.returning().addRow(newRow, plan.frameSize(), context.getStatement(), sink);
        } else {
            plan.returning().addRow(existing.values(), plan.frameSize(), context.getStatement(), sink);
            unchangedCount++;
        }
    }

    private void recordId(@Nullable Object[] row) {
        if (ids != null) {
            ids.recordRow(row);
            lastWrittenId = requireNonNull(plan.autoIncrement()).getValue(row);
        }
    }

    private String formatInformation(InsertSource.Rows rows) {
        if (rows.origin() == RowOrigin.SINGLE_INSERT) {
            return "";
        }
        long skippedCount = rows.rowCount() - insertedCount - updatedCount;
        long duplicateCount =
                plan.duplicateHandling() == DuplicateHandling.IGNORE ? skippedCount : deletedCount + updatedCount;
        String counts = rows.origin() == RowOrigin.FILE
                ? "  Deleted: " + deletedCount + "  Skipped: " + skippedCount
                : "  Duplicates: " + duplicateCount;
        return "Records: " + rows.rowCount() + counts + "  Warnings: "
                + context.getStatement().getWarningCount();
    }
}
