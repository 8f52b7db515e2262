package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.planner.binder.PlannedRows;
import io.blipdb.sql.planner.optimizer.SourceTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A planned DELETE. It finds all rows before it deletes one, so that joins and subqueries see none of its changes. */
record DeleteStatement(PlannedRows rows, List<Target> targets, boolean joined, boolean ignore)
        implements ExecutableStatement {
    record Target(SourceTable source, TableWriter writer) {}

    private record Deletion(TableWriter writer, StoredRow row) {}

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
        for (Target target : targets) {
            target.writer().requireCurrentSchema(context);
        }
        long deletedCount = 0;
        for (Deletion deletion : collectDeletions(statement)) {
            TableWriter writer = deletion.writer();
            // A cascade of this statement may have changed or deleted the row since it was read.
            StoredRow row = targets.size() > 1 || writer.cascadesToItself()
                    ? writer.lockRow(deletion.row().key(), context)
                    : deletion.row();
            if (row != null && context.tryWrite(() -> writer.deleteRow(row, context))) {
                deletedCount++;
            }
        }
        sink.setUpdateResult(deletedCount, deletedCount, 0, "");
    }

    private List<Deletion> collectDeletions(StatementContext context) {
        List<Deletion> deletions = new ArrayList<>();
        MatchedRows matchedRows = joined ? new MatchedRows() : null;
        @Nullable Object[] frame = rows.createFrame();
        rows.source().produceRows(frame, context, () -> {
            for (Target target : targets) {
                byte[] key = target.source().getKey(frame);
                if (key != null && (matchedRows == null || matchedRows.addRow(target.source(), key))) {
                    deletions.add(
                            new Deletion(target.writer(), TargetTables.bufferRow(target.source(), frame, context)));
                }
            }
            return true;
        });
        return deletions;
    }
}
