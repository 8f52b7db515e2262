package io.blipdb.sql.planner.write;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.TargetSlots;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.TableWriters;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.OutputColumn;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.UpdatableView;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.List;

/** What the write planners share in handling the tables that they change. */
final class TargetTables {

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
        if (privilege == Privilege.UPDATE) {
            ((StoredRelation) source.getRelation()).enableSemiConsistentReads();
        }
        TableWriter writer = TableWriters.createWriter(table, context);
        UpdatableView view = source.getView();
        if (view != null && privilege == Privilege.UPDATE) {
            writer.getRules().addCheckOption(view.view(), view.condition(), table);
        }
        return writer;
    }

    /** Requires SELECT where MySQL does although no stored value is read. Without {@code columnNames}, any column suffices. */
    static void requireColumnRead(Table table, List<String> columnNames, PlanningContext context) {
        if (!table.isTemporary()) {
            context.requireColumnPrivileges(table.getQualifiedName(), () -> columnNames);
        }
    }

    static SqlException createViewError() {
        return SqlException.unsupported(
                "writing to a system table, a joined view, or a view that combines rows or has a subquery");
    }

    /** Returns the slots of {@code source}, which has been marked as a target. */
    static TargetSlots getSlots(SourceTable source) {
        StoredRelation relation = (StoredRelation) source.getRelation();
        return new TargetSlots(
                relation.getTable(),
                source.getAlias(),
                relation.getAccess().keySlot(),
                relation.getAccess().valueSlot());
    }

    static ReturningClause bindReturning(List<SelectItem> items, SourceTable target, RowSourcePlanner planner) {
        if (items.isEmpty()) {
            return ReturningClause.NONE;
        }
        List<OutputColumn> outputs = planner.bindSelectItems(items);
        return new ReturningClause(
                outputs.stream().map(output -> output.getColumn().description()).toList(),
                outputs.stream().map(OutputColumn::getExpression).toList(),
                target.getOffset());
    }
}
