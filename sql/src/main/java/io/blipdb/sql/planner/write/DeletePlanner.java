package io.blipdb.sql.planner.write;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.DeleteStatement;
import io.blipdb.sql.executor.write.DeleteStatement.Target;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
                delete.limit() != null
                        && !planner.hasNestedQuery()
                        && isReadWhileDeleting(
                                delete, targets.getFirst().writer().getTable()),
                delete.ignore(),
                returning);
    }

    /**
     * Returns whether a second search of {@code table} finds the rows that MySQL deletes next. MySQL applies the LIMIT to a
     * sort before it deletes a row, and does not select a row because a cascade has updated it.
     */
    private static boolean isReadWhileDeleting(Delete delete, Table table) {
        List<Integer> orderPositions = delete.orderBy().stream()
                .map(item -> item.expression() instanceof ExpressionNode.ColumnReference column
                        ? table.findColumnPosition(column.name())
                        : -1)
                .toList();
        return table.getPrimaryIndex().startsWithColumns(orderPositions)
                && table.getForeignKeys().stream()
                        .noneMatch(key -> key.onDelete() == ForeignKey.Action.SET_NULL
                                || key.onUpdate() == ForeignKey.Action.SET_NULL
                                || key.onUpdate() == ForeignKey.Action.CASCADE);
    }

    private static List<SourceTable> resolveTargets(Delete delete, List<SourceTable> tables, PlanningContext context) {
        List<TableReference> references =
                delete.tables().stream().flatMap(DeletePlanner::streamTables).toList();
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

    /** Returns the tables of {@code reference} in the order in which they are bound. */
    private static Stream<TableReference> streamTables(TableReference reference) {
        return reference instanceof TableReference.Join join
                ? Stream.concat(streamTables(join.left()), streamTables(join.right()))
                : Stream.of(reference);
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
