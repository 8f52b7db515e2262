package io.blipdb.sql.executor.write;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.expression.SessionAccess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A planned DELETE. Unless it goes row by row, it finds all rows before it deletes one, so that joins and subqueries see none of its changes. */
public record DeleteStatement(
        PlannedRows rows,
        List<Target> targets,
        boolean joined,
        CascadedRowAction cascadedRowAction,
        RowLimit limit,
        boolean ignore,
        ReturningClause returning,
        boolean hasTargetList,
        boolean hasSubqueries,
        EvaluationOrder order)
        implements ExecutableStatement {
    public record Target(TargetSlots source, TableWriter writer, RowTriggers triggers) {}

    /** What the statement does at a selected row that one of its cascades has deleted. */
    public enum CascadedRowAction {
        SKIP,
        /** Searches again for another row, so that the cascaded one does not count towards the LIMIT. */
        REPLACE,
        /**
         * Fails if the LIMIT excludes a matching row, because a second search could find other rows than the first. To
         * tell that, the first search returns one row beyond the limit.
         */
        REFUSE
    }

    /** Rows beyond this size in all are read a second time, so that a deletion needs no memory for their values. */
    private static final long MAX_BUFFERED_VALUE_BYTES = 32 << 10;

    private static final long BUFFERED_KEY_BYTES = 80;

    private record Deletion(
            Target target, byte[] key, @Nullable StoredRow row) {}

    @Override
    public Kind getKind() {
        return Kind.WRITE;
    }

    @Override
    public boolean locksTargetRows() {
        return true;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return returning.columns();
    }

    @Override
    public void execute(StatementContext statement, ResultSink sink) {
        WriteContext context = new WriteContext(statement, ignore);
        for (Target target : targets) {
            target.writer().requireCurrentSchema(context);
        }
        if (order == EvaluationOrder.ROW_BY_ROW) {
            long[] deletedCount = {0};
            findDeletions(statement, deletion -> {
                StoredRow row = readCurrentRow(deletion, context);
                deletedCount[0] += row != null && deleteRow(deletion.target(), row, context, sink) ? 1 : 0;
            });
            sink.setUpdateResult(deletedCount[0], deletedCount[0], 0, "");
        } else {
            List<Deletion> deletions = new ArrayList<>();
            context.runAndComplete(
                    () -> findDeletions(statement, deletions::add), () -> deleteRows(deletions, context, sink));
        }
        if (hasTargetList || hasSubqueries) {
            // MySQL runs a multi-table DELETE as a query without result rows.
            statement.setFoundRows(hasTargetList ? 0 : SessionAccess.UNKNOWN_ROW_COUNT);
        }
    }

    private boolean deleteRow(Target target, StoredRow row, WriteContext context, ResultSink sink) {
        boolean isDeleted = target.triggers().deleteRow(target.writer(), row, context);
        if (isDeleted) {
            returning.addRow(row.values(), rows.frameSize(), context.getStatement(), sink);
        }
        return isDeleted;
    }

    private void deleteRows(List<Deletion> selectedRows, WriteContext context, ResultSink sink) {
        StatementContext statement = context.getStatement();
        long deletedCount = 0;
        Set<ByteBuffer> ignoredKeys = new HashSet<>();
        List<Deletion> deletions = selectedRows;
        boolean refusesCascadedRow = cascadedRowAction == CascadedRowAction.REFUSE
                && deletions.size() > limit.evaluateEnd(rows.createFrame(), statement);
        if (refusesCascadedRow) {
            deletions.removeLast();
        }
        while (!deletions.isEmpty()) {
            int cascadedCount = 0;
            for (Deletion deletion : deletions) {
                StoredRow row = readCurrentRow(deletion, context);
                if (row == null) {
                    cascadedCount++;
                } else if (deleteRow(deletion.target(), row, context, sink)) {
                    deletedCount++;
                } else {
                    ignoredKeys.add(ByteBuffer.wrap(deletion.key()));
                }
            }
            if (refusesCascadedRow && cascadedCount > 0) {
                throw SqlException.unsupported("DELETE with a LIMIT whose own cascade deletes a selected row and can"
                        + " change which rows match; select the keys first, and delete by key");
            }
            deletions = cascadedRowAction == CascadedRowAction.REPLACE && cascadedCount > 0
                    ? collectDeletions(statement).stream()
                            .filter(deletion -> !ignoredKeys.contains(ByteBuffer.wrap(deletion.key())))
                            .limit(cascadedCount)
                            .toList()
                    : List.of();
        }
        sink.setUpdateResult(deletedCount, deletedCount, 0, "");
    }

    private @Nullable StoredRow readCurrentRow(Deletion deletion, WriteContext context) {
        TableWriter writer = deletion.target().writer();
        if (targets.size() > 1
                || !deletion.target().triggers().isEmpty()
                || context.getStatement().hasRunPrograms()
                || writer.cascadesToItself()) {
            // A cascade of this statement may have changed or deleted the row since it was read.
            return writer.lockRow(deletion.key(), context);
        }
        if (deletion.row() != null) {
            return deletion.row();
        }
        context.getStatement().countKeyedRow();
        byte[] value = TargetSlots.readLockedValue(deletion.key(), context.getStatement());
        return new StoredRow(deletion.key(), writer.getTable().getLayout().decodeRow(value));
    }

    private List<Deletion> collectDeletions(StatementContext context) {
        List<Deletion> deletions = new ArrayList<>();
        findDeletions(context, deletions::add);
        return deletions;
    }

    private void findDeletions(StatementContext context, Consumer<Deletion> consumer) {
        long[] valueBytes = {0};
        MatchedRows matchedRows = joined ? new MatchedRows() : null;
        @Nullable Object[] frame = rows.createFrame();
        rows.source().produceRows(frame, context, () -> {
            for (Target target : targets) {
                byte[] key = target.source().getKey(frame);
                if (key != null && (matchedRows == null || matchedRows.addRow(target.source(), key))) {
                    byte[] value = target.source().getStoredValue(frame);
                    valueBytes[0] += value == null ? 0 : value.length;
                    StoredRow row = value == null
                                    || valueBytes[0] > MAX_BUFFERED_VALUE_BYTES
                                    || context.isForced(Fallback.ROW_REREAD)
                            ? null
                            : target.source().bufferRow(frame, context);
                    context.getMemoryAccount().reserve(BUFFERED_KEY_BYTES + key.length);
                    consumer.accept(new Deletion(target, key, row));
                }
            }
            return true;
        });
    }
}
