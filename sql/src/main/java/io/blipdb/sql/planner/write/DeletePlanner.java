package io.blipdb.sql.planner.write;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.DeleteStatement;
import io.blipdb.sql.executor.write.DeleteStatement.CascadedRowAction;
import io.blipdb.sql.executor.write.DeleteStatement.Target;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
                    return new Target(TargetTables.getSlots(source), writer);
                })
                .toList();
        ReturningClause returning = TargetTables.bindReturning(delete.returning(), sources.getFirst(), planner);
        return new DeleteStatement(
                planner.plan(delete.where(), delete.orderBy(), delete.limit()),
                targets,
                TargetTables.isJoin(delete.tables()),
                chooseCascadedRowAction(
                        delete, sources.getFirst(), targets.getFirst().writer(), planner, context),
                delete.ignore(),
                returning);
    }

    /** Without a LIMIT every matching row is deleted, although MySQL also ends such a statement early after a sort. */
    private static CascadedRowAction chooseCascadedRowAction(
            Delete delete, SourceTable source, TableWriter writer, RowSourcePlanner planner, PlanningContext context) {
        if (delete.limit() == null || !writer.cascadesToItself()) {
            return CascadedRowAction.SKIP;
        }
        if (source.getView() == null
                && delete.orderBy().stream()
                        .anyMatch(item -> requiresSort(item.expression(), delete.where(), writer.getTable()))) {
            return CascadedRowAction.STOP;
        }
        return refillsLimit(delete, source, writer, planner, context)
                ? CascadedRowAction.REPLACE
                : CascadedRowAction.SKIP;
    }

    /** Returns whether every plan of MySQL sorts by {@code key}: no index has it, and {@code where} cannot make it constant. */
    private static boolean requiresSort(ExpressionNode key, @Nullable ExpressionNode where, Table table) {
        Set<Integer> positions = findColumnPositions(key, table);
        Set<Integer> indexedPositions = table.getIndexes().stream()
                .flatMap(index -> index.getColumnPositions().stream())
                .collect(Collectors.toSet());
        boolean mayBeIndexed = key instanceof ExpressionNode.ColumnReference
                ? indexedPositions.containsAll(positions)
                : indexedPositions.stream().map(table.getColumns()::get).anyMatch(Column::isGenerated);
        return !positions.isEmpty()
                && !mayBeIndexed
                && (where == null
                        || !ExpressionNodes.containsMatch(
                                where,
                                node -> testsEquality(node)
                                        && !Collections.disjoint(positions, findColumnPositions(node, table))));
    }

    private static boolean testsEquality(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Comparison comparison ->
                switch (comparison.operator()) {
                    case EQUAL, NULL_SAFE_EQUAL, NOT_EQUAL -> true;
                    default -> false;
                };
            case ExpressionNode.InList in -> in.values().size() == 1;
            // MySQL simplifies equal limits, and a subquery of one row, to an equality.
            case ExpressionNode.Between _, ExpressionNode.InSubquery _, ExpressionNode.QuantifiedComparison _ -> true;
            default -> node instanceof ExpressionNode.IsNull;
        };
    }

    /** Returns the positions of the columns that {@code node} reads outside its subqueries. */
    private static Set<Integer> findColumnPositions(ExpressionNode node, Table table) {
        return node instanceof ExpressionNode.ColumnReference column
                ? Set.of(table.findColumnPosition(column.name()))
                : ExpressionNodes.getChildren(node).stream()
                        .flatMap(child -> findColumnPositions(child, table).stream())
                        .collect(Collectors.toSet());
    }

    /** Returns whether a second search of {@code source} is certain to find the rows that MySQL deletes next. */
    private static boolean refillsLimit(
            Delete delete, SourceTable source, TableWriter writer, RowSourcePlanner planner, PlanningContext context) {
        Table table = writer.getTable();
        List<Integer> readPositions = ((StoredRelation) source.getRelation())
                .listReadColumnNames().stream().map(table::findColumnPosition).toList();
        return planner.areSubqueriesRepeatable(
                        writer::mayChangeTable,
                        delete.with() == null && source.getView() == null
                                ? new ChildRowSubqueries(writer, context)
                                        .streamChildTables(delete.where())
                                        .toList()
                                : List.of())
                && readPositions.stream().noneMatch(position -> mayBeUpdatedByCascade(table, position))
                && (delete.orderBy().isEmpty()
                        || (source.getView() == null && isOrderedWithoutSort(delete, table, readPositions)));
    }

    private static boolean mayBeUpdatedByCascade(Table table, int position) {
        Column column = table.getColumns().get(position);
        return table.getForeignKeys().stream()
                .filter(key -> key.onDelete() == ForeignKey.Action.SET_NULL
                        || key.onUpdate() == ForeignKey.Action.SET_NULL
                        || key.onUpdate() == ForeignKey.Action.CASCADE)
                .anyMatch(key -> column.isGenerated() || key.columnNames().contains(column.name()));
    }

    /**
     * MySQL needs no sort for the order of the primary key or its
     * reverse, unless the condition lets it choose another index.
     */
    private static boolean isOrderedWithoutSort(Delete delete, Table table, List<Integer> readPositions) {
        List<OrderItem> order = delete.orderBy();
        Index primary = table.getPrimaryIndex();
        List<Integer> orderPositions = order.stream()
                .map(item -> item.expression() instanceof ExpressionNode.ColumnReference column
                        ? table.findColumnPosition(column.name())
                        : -1)
                .toList();
        return primary.startsWithColumns(orderPositions)
                && IntStream.range(0, order.size())
                                .mapToObj(index -> order.get(index).descending()
                                        == primary.parts().get(index).descending())
                                .distinct()
                                .count()
                        == 1
                && (delete.where() == null
                        || table.getIndexes().stream()
                                .filter(index -> !index.isPrimary())
                                .map(index -> index.parts().getFirst().columnPosition())
                                .noneMatch(position -> readPositions.contains(position)
                                        || table.getColumns().get(position).isGenerated()));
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
