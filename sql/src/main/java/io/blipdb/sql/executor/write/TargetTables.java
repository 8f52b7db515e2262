package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.TableWriters;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.binder.RowSourcePlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the write statements share in handling the tables that they change. */
final class TargetTables {
    private static final long BUFFERED_ROW_BYTES = 128;
    private static final long BUFFERED_VALUE_BYTES = 48;

    private TargetTables() {}

    static boolean isJoin(List<TableReference> references) {
        return references.size() > 1 || references.getFirst() instanceof TableReference.Join;
    }

    /** Makes {@code source} a target of an UPDATE or DELETE, which needs {@code privilege}, and returns its writer. */
    static TableWriter markTarget(
            SourceTable source, Privilege privilege, RowSourcePlanner planner, PlanningContext context) {
        Table table = source.getTable();
        if (table == null) {
            throw source.getDatabaseName() == null
                    ? new SqlException(ErrorCode.NON_UPDATABLE_TABLE, source.getAlias(), privilege)
                    : createViewError();
        }
        planner.requirePrivilege(privilege, source);
        planner.markTarget(source);
        TableWriter writer = TableWriters.createWriter(table, context);
        UpdatableView view = source.getView();
        if (view != null && privilege == Privilege.UPDATE) {
            writer.getRules().addCheckOption(view);
        }
        return writer;
    }

    static SqlException createViewError() {
        return SqlException.unsupported(
                "writing to a system table, a joined view, or a view that combines rows or has a subquery");
    }

    /** Reads a row that the statement's scan has already locked and certified. */
    static byte[] readLockedValue(byte[] key, StatementContext context) {
        byte[] value = requireNonNull(context.getTransaction().getUncertified(key));
        context.chargeStoredRow(value.length);
        return value;
    }

    /** Decodes the current row of {@code source}, and charges the statement for keeping it. */
    static StoredRow bufferRow(SourceTable source, @Nullable Object[] frame, StatementContext context) {
        byte[] key = requireNonNull(source.getKey(frame));
        byte[] value = source.getStoredValue(frame);
        if (value == null) {
            // The scan has read only the start of this large row.
            value = readLockedValue(key, context);
        }
        @Nullable Object[] row = requireNonNull(source.getTable()).getLayout().decodeRow(value);
        context.getMemoryAccount().reserve(BUFFERED_ROW_BYTES + value.length + BUFFERED_VALUE_BYTES * row.length);
        return new StoredRow(key, row);
    }
}
