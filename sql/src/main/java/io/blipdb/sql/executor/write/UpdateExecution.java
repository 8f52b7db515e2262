package io.blipdb.sql.executor.write;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.write.UpdateStatement.Target;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One execution of an {@link UpdateStatement}. */
final class UpdateExecution {
    /** With ROWS_FIRST, {@code newRow} is first the frame from which the row is computed. */
    private record RowChange(
            Target target, StoredRow oldRow, @Nullable Object[] newRow) {}

    private final UpdateStatement plan;
    private final WriteContext context;
    private final List<RowChange> changes = new ArrayList<>();
    private long matchedCount;
    private long changedCount;
    private @Nullable IdGenerator ids;

    UpdateExecution(UpdateStatement plan, WriteContext context) {
        this.plan = plan;
        this.context = context;
    }

    void updateRows(ResultSink sink) {
        try {
            findAndWriteChanges();
        } catch (SqlException failure) {
            if (plan.joined()
                    && matchedCount > 1
                    && context.getStatement().keepsRowsAfterError()
                    && !failure.isTransient()) {
                // What remains of the statement depends on the order of MySQL's join.
                throw SqlException.unsupported(
                        "a multi-table UPDATE that fails in a function or trigger with a handler, here with error "
                                + failure.getNumber());
            }
            throw failure;
        }
        plan.reportCounts(matchedCount, changedCount, context.getStatement(), sink);
    }

    private void findAndWriteChanges() {
        if (plan.order() == EvaluationOrder.ROW_BY_ROW) {
            writeTarget(plan.targets().getFirst(), () -> findChanges(this::writeChange));
        } else {
            context.runAndComplete(() -> findChanges(changes::add), () -> {
                for (Target target : plan.targets()) {
                    writeTarget(target, () -> writeCollectedChanges(target));
                }
            });
        }
    }

    private void findChanges(Consumer<RowChange> consumer) {
        // An update can move a row to a part of the index that is yet to be scanned.
        MatchedRows matchedRows =
                plan.joined() || plan.order() == EvaluationOrder.ROW_BY_ROW ? new MatchedRows() : null;
        boolean defersValues = plan.order() == EvaluationOrder.ROWS_FIRST;
        @Nullable Object[] frame = plan.rows().createFrame();
        plan.rows().source().produceRows(frame, context.getStatement(), () -> {
            for (Target target : plan.targets()) {
                byte[] key = target.source().getKey(frame);
                if (key != null && (matchedRows == null || matchedRows.addRow(target.source(), key))) {
                    context.startRow(RowOrigin.UPDATE, ++matchedCount);
                    StoredRow oldRow = target.source().bufferRow(frame, context.getStatement());
                    // A join keeps an outer row in the frame while it reads inner ones, so assignments must not
                    // overwrite it.
                    @Nullable Object[] assignedFrame = plan.joined() || defersValues ? frame.clone() : frame;
                    consumer.accept(new RowChange(
                            target,
                            oldRow,
                            defersValues
                                    ? assignedFrame
                                    : target.update().evaluateRow(oldRow, assignedFrame, context)));
                }
            }
            return true;
        });
    }

    private void writeTarget(Target target, Runnable writer) {
        target.update().writer().requireCurrentSchema(context);
        if (target.autoIncrement() == null) {
            ids = null;
            writer.run();
        } else {
            ids = new IdGenerator(target.autoIncrement(), context.getStatement());
            context.runAndComplete(writer, ids::publishValues);
        }
    }

    private void writeCollectedChanges(Target target) {
        for (int index = 0; index < changes.size(); index++) {
            RowChange collected = changes.get(index);
            if (collected.target().source().equals(target.source())) {
                context.startRow(RowOrigin.UPDATE, index + 1L);
                writeChange(
                        plan.order() == EvaluationOrder.ROWS_FIRST
                                ? new RowChange(
                                        target,
                                        collected.oldRow(),
                                        target.update().evaluateRow(collected.oldRow(), collected.newRow(), context))
                                : plan.targets().size() > 1 ? refreshChange(collected) : collected);
            }
        }
    }

    private void writeChange(RowChange change) {
        if (change.target().update().writeRow(change.oldRow(), change.newRow(), context)) {
            changedCount++;
            if (ids != null) {
                ids.recordRow(change.newRow());
            }
        }
    }

    /** Applies the assigned values to the row as the writes and cascades of other targets have left it. */
    private RowChange refreshChange(RowChange change) {
        RowUpdate update = change.target().update();
        StoredRow current = update.writer().lockRow(change.oldRow().key(), context);
        if (current == null) {
            // A cascade has changed the row's primary key. Skipping the row would lose its assignments.
            throw new SqlException(
                    ErrorCode.KEY_NOT_FOUND, update.writer().getTable().getName());
        }
        @Nullable Object[] newRow = current.values().clone();
        for (ColumnWriter column : update.assignments().columns()) {
            newRow[column.getPosition()] = change.newRow()[column.getPosition()];
        }
        return new RowChange(change.target(), current, newRow);
    }
}
