package io.blipdb.sql.executor.write;

import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.WriteContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A planned UPDATE. Without stored programs it computes all new rows before it writes one, so that no subquery sees its changes. */
public record UpdateStatement(
        PlannedRows rows,
        List<Target> targets,
        boolean joined,
        boolean ignore,
        EvaluationOrder order,
        UpdateFoundRows foundRows)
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
        new UpdateExecution(this, new WriteContext(statement, ignore)).updateRows(sink);
    }

    void reportCounts(long matchedCount, long changedCount, StatementContext context, ResultSink sink) {
        foundRows.setFoundRows(matchedCount, context);
        sink.setUpdateResult(
                changedCount,
                matchedCount,
                0,
                "Rows matched: " + matchedCount + "  Changed: " + changedCount + "  Warnings: "
                        + context.getWarningCount());
    }
}
