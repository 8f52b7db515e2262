package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Savepoint;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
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

    private final InsertStatement plan;
    private final TableWriter writer;
    private final @Nullable IdGenerator ids;
    private final WriteContext context;
    private final ResultSink sink;
    private final @Nullable Object[] frame;
    private RowOrigin origin = RowOrigin.BULK_INSERT;

    /** The number of the source's rows, or 0 if they are streamed. */
    private long expectedCount;

    private long recordCount;
    private long insertedCount;
    private long deletedCount;
    private long updatedCount;
    private long unchangedCount;

    /** The unchanged rows whose assigned values a trigger has reverted. MySQL counts them as affected. */
    private long revertedCount;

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
        context.runAndComplete(this::insertSourceRows, () -> {
            if (ids != null) {
                ids.publishValues();
            }
        });
        if (firstGeneratedId != 0 && plan.setsLastInsertId()) {
            statement.setGeneratedId(firstGeneratedId);
        }
        long affectedCount = insertedCount + deletedCount + 2 * updatedCount + revertedCount;
        long insertId = origin == RowOrigin.FILE ? 0 : firstGeneratedId != 0 ? firstGeneratedId : lastWrittenId;
        sink.setUpdateResult(affectedCount, affectedCount + unchangedCount, insertId, formatInformation());
    }

    private void insertSourceRows() {
        if (plan.source() instanceof QuerySource query && query.isStreamed(context.getStatement())) {
            query.streamRows(frame, context, this::insertNextRow);
            return;
        }
        InsertSource.Rows rows = plan.source().openRows(frame, context);
        origin = rows.origin();
        expectedCount = rows.rowCount();
        while (recordCount < expectedCount) {
            insertNextRow(rows.reader());
        }
    }

    private void insertNextRow(InsertSource.RowReader reader) {
        context.getStatement().countKeyedRow();
        context.startRow(origin, ++recordCount);
        @Nullable
        Object @Nullable [] row =
                plan.triggers().hasTrigger(TriggerEvent.BEFORE_INSERT) ? buildTriggeredRow(reader) : buildRow(reader);
        if (row != null) {
            context.tryWrite(() -> insertRow(row));
        }
    }

    /** Without a VALUES list, MySQL takes ids in blocks of 1, 2, 4 and so on, and skips the rest of the last. */
    private long countIds(long rowCount) {
        return plan.source() instanceof ValuesSource
                ? rowCount
                : Math.min(
                        2 * Long.highestOneBit(rowCount) - 1,
                        Math.ceilDiv(rowCount, IdGenerator.MAX_BLOCK_SIZE) * IdGenerator.MAX_BLOCK_SIZE);
    }

    private @Nullable Object[] buildRow(InsertSource.RowReader reader) {
        @Nullable Object[] row = plan.defaults().buildRow(reader, context);
        if (context.getRowNumber() == 1) {
            plan.defaults().reportMissingDefaults(context.getStatement());
        }
        return row;
    }

    /** The effects of the triggers stay even if IGNORE then skips the row. Returns null if it has done so. */
    private @Nullable Object @Nullable [] buildTriggeredRow(InsertSource.RowReader reader) {
        context.setDefersNullChecks(true);
        @Nullable Object[] row = plan.defaults().buildRow(reader, context);
        plan.defaults().clearMissingDefaults(row);
        AutoIncrementColumn idColumn = plan.autoIncrement();
        boolean lacksId = idColumn != null && row[idColumn.position()] == null;
        writer.getRules().prepareForTriggers(row, context);
        String nullColumn = plan.triggers().fireTriggers(TriggerEvent.BEFORE_INSERT, null, row, context);
        boolean ignores = plan.duplicateHandling() == DuplicateHandling.IGNORE;
        if (nullColumn != null && ignores && origin == RowOrigin.SINGLE_INSERT) {
            // MySQL reports this warning to handlers, but not to its client.
            if (context.getStatement().isInProgram()) {
                context.getStatement()
                        .addWarning(ErrorCode.BAD_NULL_ERROR, ErrorCode.BAD_NULL_ERROR.formatMessage(nullColumn));
            }
            return null;
        }
        if (nullColumn != null && !(ignores && plan.source() instanceof QuerySource)) {
            throw context.createAssignedNullError(nullColumn);
        }
        if (lacksId && Long.valueOf(0).equals(row[requireNonNull(idColumn).position()])) {
            // Under NO_AUTO_VALUE_ON_ZERO, the 0 that stands for the missing id would be stored.
            row[idColumn.position()] = null;
        }
        plan.defaults().restoreMissingDefaults(row, context);
        writer.getRules().checkNullability(row, context);
        return row;
    }

    private void insertRow(@Nullable Object[] row) {
        writer.getRules().completeRow(row, context);
        long generatedId =
                ids == null ? 0 : ids.fillRow(row, expectedCount == 0 ? 0 : countIds(expectedCount) - recordCount + 1);
        RowUpdate update = plan.duplicateUpdate();
        boolean resolvesDuplicates = update != null || plan.duplicateHandling() == DuplicateHandling.REPLACE;
        while (true) {
            Savepoint savepoint = resolvesDuplicates || context.getStatement().keepsRowsAfterError()
                    ? context.getTransaction().createSavepoint()
                    : null;
            KeyConflict conflict = tryInsert(row, savepoint);
            if (conflict == null) {
                break;
            }
            if (ids != null && generatedId != 0) {
                ids.checkGeneratedValue(conflict);
            }
            if (savepoint != null) {
                context.getTransaction().rollbackTo(savepoint);
            }
            if (!resolvesDuplicates) {
                throw conflict.createError(writer.getTable(), row, context.getStatement());
            }
            StoredRow existing = writer.lockConflictingRow(conflict, context);
            if (update != null) {
                updateDuplicate(update, existing, row);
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

    private @Nullable KeyConflict tryInsert(@Nullable Object[] row, @Nullable Savepoint savepoint) {
        try {
            return writer.insertRow(row, context);
        } catch (SqlException failure) {
            if (savepoint != null) {
                context.getTransaction().rollbackTo(savepoint);
            }
            throw failure;
        }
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
            context.writeAtomically(() -> writer.updateRow(existing, row, context));
            deletedCount++;
        }
        return true;
    }

    private void updateDuplicate(RowUpdate update, StoredRow existing, @Nullable Object[] rejectedRow) {
        context.startRow(
                origin == RowOrigin.SINGLE_INSERT || plan.source() instanceof QuerySource
                        ? RowOrigin.NULL_REJECTING_UPDATE
                        : RowOrigin.UPDATE,
                context.getRowNumber());
        System.arraycopy(existing.values(), 0, frame, update.assignments().frameOffset(), rejectedRow.length);
        AttachedRow.INSERTED.attachTo(frame, rejectedRow);
        @Nullable Object[] newRow = update.evaluateRow(existing, frame, context);
        boolean isAssigned = !RowUpdate.areRowsEqual(existing.values(), newRow);
        if (update.writeRow(existing, newRow, context)) {
            updatedCount++;
            recordId(newRow);
            plan.returning().addRow(newRow, plan.frameSize(), context.getStatement(), sink);
        } else {
            plan.returning().addRow(existing.values(), plan.frameSize(), context.getStatement(), sink);
            unchangedCount++;
            if (isAssigned && RowUpdate.areRowsEqual(existing.values(), newRow)) {
                revertedCount++;
                recordId(newRow);
            }
        }
    }

    private void recordId(@Nullable Object[] row) {
        if (ids != null) {
            ids.recordRow(row);
            lastWrittenId = requireNonNull(plan.autoIncrement()).getValue(row);
        }
    }

    private String formatInformation() {
        if (origin == RowOrigin.SINGLE_INSERT) {
            return "";
        }
        long skippedCount = recordCount - insertedCount - updatedCount - revertedCount;
        long duplicateCount =
                plan.duplicateHandling() == DuplicateHandling.IGNORE ? skippedCount : deletedCount + updatedCount;
        String counts = origin == RowOrigin.FILE
                ? "  Deleted: " + deletedCount + "  Skipped: " + skippedCount
                : "  Duplicates: " + duplicateCount;
        return "Records: " + recordCount + counts + "  Warnings: "
                + context.getStatement().getWarningCount();
    }
}
