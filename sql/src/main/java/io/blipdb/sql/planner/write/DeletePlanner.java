package io.blipdb.sql.planner.write;

import com.google.common.base.Suppliers;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.write.DeleteStatement;
import io.blipdb.sql.executor.write.DeleteStatement.CascadedRowAction;
import io.blipdb.sql.executor.write.DeleteStatement.Target;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.RowTriggers;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.query.QueryBinder;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Plans DELETE from one or several tables. */
final class DeletePlanner {
    private DeletePlanner() {}

    static DeleteStatement planDelete(Delete delete, PlanningContext context) {
        RowSourcePlanner planner = new RowSourcePlanner(delete, context, delete.with(), delete.tables());
        List<SourceTable> sources =
                delete.targets().isEmpty() ? planner.getTables() : resolveTargets(delete, planner.getTables(), context);
        List<Target> targets = sources.stream()
                .map(source -> {
                    TableWriter writer = TargetTables.markTarget(source, Privilege.DELETE, planner, context);
                    if (!delete.targets().isEmpty() && source.getView() == null) {
                        TargetTables.requireColumnRead(writer.getTable(), List.of(), context);
                    }
                    return new Target(
                            TargetTables.getSlots(source),
                            writer,
                            RowTriggers.planTriggers(writer.getTable(), List.of("DELETE"), context));
                })
                .toList();
        ReturningClause returning = TargetTables.bindReturning(delete.returning(), sources.getFirst(), planner);
        Supplier<CascadedRowAction> action = Suppliers.memoize(() -> chooseCascadedRowAction(
                delete, sources.getFirst(), targets.getFirst().writer(), planner, context));
        PlannedRows rows = planner.plan(
                delete.where(),
                delete.orderBy(),
                delete.limit(),
                limit -> action.get() == CascadedRowAction.REFUSE ? limit.addRow() : limit);
        return new DeleteStatement(
                rows,
                targets,
                TargetTables.isJoin(delete.tables()),
                action.get(),
                delete.limit() == null ? RowLimit.UNLIMITED : QueryBinder.bindLimit(delete.limit(), context),
                delete.ignore(),
                returning,
                !delete.targets().isEmpty(),
                planner.hasSubqueries(),
                new EvaluationOrders(
                                context,
                                targets.stream()
                                        .map(target -> target.writer().getTable())
                                        .toList(),
                                true)
                        .chooseForDelete(
                                TargetTables.isJoin(delete.tables()),
                                !delete.orderBy().isEmpty()));
    }

    private static CascadedRowAction chooseCascadedRowAction(
            Delete delete, SourceTable source, TableWriter writer, RowSourcePlanner planner, PlanningContext context) {
        if (delete.limit() == null || !writer.cascadesToItself()) {
            return CascadedRowAction.SKIP;
        }
        List<Table> childTables = delete.with() == null && source.getView() == null
                ? new ChildRowSubqueries(writer, context)
                        .streamChildTables(delete.where())
                        .toList()
                : List.of();
        boolean isSearchRepeatable = !planner.assignsVariables()
                && planner.areSubqueriesRepeatable(writer::mayChangeTable, childTables)
                && ((StoredRelation) source.getRelation())
                        .listReadColumnNames().stream().noneMatch(name -> mayBeUpdatedByCascade(name, writer, context));
        return isSearchRepeatable ? CascadedRowAction.REPLACE : CascadedRowAction.REFUSE;
    }

    private static boolean mayBeUpdatedByCascade(String columnName, TableWriter writer, PlanningContext context) {
        Table table = writer.getTable();
        boolean isGenerated = findColumn(table, columnName).isGenerated();
        return table.getForeignKeys().stream()
                .filter(key -> isGenerated || key.columnNames().contains(columnName))
                .anyMatch(key -> maySetNull(key, writer, context));
    }

    /** The only update that a deletion causes is SET NULL, which an ON UPDATE action can pass on from a nullable column. */
    private static boolean maySetNull(ForeignKey key, TableWriter writer, PlanningContext context) {
        Table parent = context.getCatalog().findTable(key.parentName());
        if (parent == null || !writer.mayChangeTable(parent)) {
            return false;
        }
        boolean followsUpdates =
                key.onUpdate() == ForeignKey.Action.SET_NULL || key.onUpdate() == ForeignKey.Action.CASCADE;
        return key.onDelete() == ForeignKey.Action.SET_NULL
                || (followsUpdates
                        && key.parentColumnNames().stream()
                                .anyMatch(name -> findColumn(parent, name).nullable()));
    }

    private static Column findColumn(Table table, String name) {
        return table.getColumns().get(table.findColumnPosition(name));
    }

    private static List<SourceTable> resolveTargets(Delete delete, List<SourceTable> tables, PlanningContext context) {
        List<TableReference> references =
                delete.tables().stream().flatMap(TableReference::streamTables).toList();
        List<SourceTable> targets = new ArrayList<>();
        for (TableName name : delete.targets()) {
            List<SourceTable> matches = IntStream.range(0, tables.size())
                    .filter(index -> isNamed(tables.get(index), references.get(index), name, context))
                    .mapToObj(tables::get)
                    .toList();
            if (matches.isEmpty()) {
                throw name.database() == null && context.getDefaultDatabase() == null
                        ? new SqlException(ErrorCode.NO_DB_ERROR)
                        : new SqlException(ErrorCode.UNKNOWN_TABLE, name.name(), "MULTI DELETE");
            }
            if (matches.size() > 1 || targets.contains(matches.getFirst())) {
                throw new SqlException(ErrorCode.NONUNIQ_TABLE, name.name());
            }
            targets.add(matches.getFirst());
        }
        return targets;
    }

    /** A target without a database is an alias, or else a table of the default database. */
    private static boolean isNamed(
            SourceTable table, TableReference reference, TableName target, PlanningContext context) {
        if (table.getDatabaseName() == null
                || !(reference instanceof TableReference.NamedTable named && named.alias() == null)) {
            return target.database() == null && table.matchesName(target);
        }
        String database = target.database() != null ? target.database() : context.getDefaultDatabase();
        return database != null && table.matchesName(new TableName(database, target.name()));
    }
}
