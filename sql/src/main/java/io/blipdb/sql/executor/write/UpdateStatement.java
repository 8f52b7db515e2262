package io.blipdb.sql.executor.write;

import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A planned UPDATE. It computes all new rows before it writes one, so that neither the scan nor a subquery sees the
 * statement's own changes.
 *
 * @param assignsWhileWriting whether it only finds the rows first, so that stored programs see the earlier ones written
 */
public record UpdateStatement(
        PlannedRows rows, List<Target> targets, boolean joined, boolean ignore, boolean assignsWhileWriting)
        implements ExecutableStatement {
    /** A table that the SET clause changes; {@code autoIncrement} is null unless that column is assigned. */
    public record Target(
            TargetSlots source, RowUpdate update, @Nullable AutoIncrementColumn autoIncrement) {
        public Table getTable() {
            return update.writer().getTable();
        }

        public boolean assignsPrimaryKey() {
            return assignsKey(getTable().getPrimaryIndex());
        }

        public boolean assignsKey(Index index) {
            List<Integer> keyPositions = index.getColumnPositions();
            return update.assignments().columns().stream()
                    .anyMatch(column -> keyPositions.contains(column.getPosition()));
        }
    }

    /** With {@code assignsWhileWriting}, {@code newRow} is first the frame from which the row is computed. */
    private record RowChange(
            Target target, StoredRow oldRow, @Nullable Object[] newRow) {}

    @Override
    public Kind getKind() {
        return Kind.WRITE;
    }

    @Override
    public boolean locksTargetRows() {
        return true;
    }

    @Override
    public void execute(StatementContext statement, ResultSink sink) {
        WriteContext context = new WriteContext(statement, ignore);
        List<RowChange> changes = collectChanges(context);
        long changedCount = 0;
        for (Target target : targets) {
            target.update().writer().requireCurrentSchema(context);
            changedCount += writeChanges(target, changes, context);
        }
        reportCounts(changes.size(), changedCount, statement, sink);
    }

    static void reportCounts(long matchedCount, long changedCount, StatementContext context, ResultSink sink) {
        sink.setUpdateResult(
                changedCount,
                matchedCount,
                0,
                "Rows matched: " + matchedCount + "  Changed: " + changedCount + "  Warnings: "
                        + context.getWarningCount());
    }

    private List<RowChange> collectChanges(WriteContext context) {
        List<RowChange> changes = new ArrayList<>();
        MatchedRows matchedRows = joined ? new MatchedRows() : null;
        @Nullable Object[] frame = rows.createFrame();
        rows.source().produceRows(frame, context.getStatement(), () -> {
            for (Target target : targets) {
                byte[] key = target.source().getKey(frame);
                if (key != null && (matchedRows == null || matchedRows.addRow(target.source(), key))) {
                    context.startRow(RowOrigin.UPDATE, changes.size() + 1L);
                    StoredRow oldRow = target.source().bufferRow(frame, context.getStatement());
                    // A join keeps an outer row in the frame while it reads inner ones, so assignments must not
                    // overwrite it.
                    @Nullable Object[] assignedFrame = joined || assignsWhileWriting ? frame.clone() : frame;
                    changes.add(new RowChange(
                            target,
                            oldRow,
                            assignsWhileWriting
                                    ? assignedFrame
                                    : target.update().evaluateRow(oldRow, assignedFrame, context)));
                }
            }
            return true;
        });
        return changes;
    }

    private long writeChanges(Target target, List<RowChange> changes, WriteContext context) {
        IdGenerator ids =
                target.autoIncrement() == null ? null : new IdGenerator(target.autoIncrement(), context.getStatement());

        long changedCount = 0;
        for (int index = 0; index < changes.size(); index++) {
            RowChange collected = changes.get(index);
            if (!collected.target().source().equals(target.source())) {
                continue;
            }
            context.startRow(RowOrigin.UPDATE, index + 1L);
            RowChange change = assignsWhileWriting
                    ? new RowChange(
                            target,
                            collected.oldRow(),
                            target.update().evaluateRow(collected.oldRow(), collected.newRow(), context))
                    : targets.size() > 1 ? refreshChange(collected, context) : collected;
            if (target.update().writeRow(change.oldRow(), change.newRow(), context)) {
                changedCount++;
                if (ids != null) {
                    ids.recordRow(change.newRow());
                }
            }
        }
        if (ids != null) {
            ids.publishValues();
        }
        return changedCount;
    }

    /** Applies the assigned values to the row as the writes and cascades of other targets have left it. */
    private static RowChange refreshChange(RowChange change, WriteContext context) {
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
