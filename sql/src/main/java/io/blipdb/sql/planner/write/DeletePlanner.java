package io.blipdb.sql.planner.write;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.DeleteStatement;
import io.blipdb.sql.executor.write.DeleteStatement.Target;
import io.blipdb.sql.executor.write.ReturningClause;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.ArrayList;
import java.util.List;

/** Plans DELETE from one or several tables. */
final class DeletePlanner {
    private DeletePlanner() {}

    static DeleteStatement planDelete(Delete delete, PlanningContext context) {
        RowSourcePlanner planner = new RowSourcePlanner(context, delete.with(), delete.tables());
        List<SourceTable> sources = delete.targets().isEmpty()
                ? planner.getTables()
                : resolveTargets(delete.targets(), planner.getTables());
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
                delete.ignore(),
                returning);
    }

    private static List<SourceTable> resolveTargets(List<TableName> names, List<SourceTable> tables) {
        List<SourceTable> targets = new ArrayList<>();
        for (TableName name : names) {
            SourceTable target = tables.stream()
                    .filter(table -> table.matchesName(name))
                    .findFirst()
                    .orElseThrow(() -> new SqlException(ErrorCode.UNKNOWN_TABLE, name.name(), "MULTI DELETE"));
            if (targets.contains(target)) {
                throw new SqlException(ErrorCode.NONUNIQ_TABLE, name.name());
            }
            targets.add(target);
        }
        return targets;
    }
}
