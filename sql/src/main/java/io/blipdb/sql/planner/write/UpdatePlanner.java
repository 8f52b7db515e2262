package io.blipdb.sql.planner.write;

import com.google.common.collect.Lists;
import io.blipdb.replication.LockMode;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.write.Assignments;
import io.blipdb.sql.executor.write.AutoIncrementColumn;
import io.blipdb.sql.executor.write.DeltaUpdateStatement;
import io.blipdb.sql.executor.write.EvaluationOrder;
import io.blipdb.sql.executor.write.RowUpdate;
import io.blipdb.sql.executor.write.UpdateFoundRows;
import io.blipdb.sql.executor.write.UpdateStatement;
import io.blipdb.sql.executor.write.UpdateStatement.Target;
import io.blipdb.sql.executor.write.delta.DeltaDetector;
import io.blipdb.sql.executor.write.delta.DeltaTemplate;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.parser.tree.WriteStatement.Assignment;
import io.blipdb.sql.parser.tree.WriteStatement.Update;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import io.blipdb.sql.routine.ProgramUses;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Plans UPDATE of one or several tables. */
final class UpdatePlanner {
    private UpdatePlanner() {}

    static ExecutableStatement planUpdate(Update update, PlanningContext context) {
        boolean joined = TargetTables.isJoin(update.tables());
        if (joined && (!update.orderBy().isEmpty() || update.limit() != null)) {
            throw new SqlException(
                    ErrorCode.WRONG_USAGE, "UPDATE", update.orderBy().isEmpty() ? "LIMIT" : "ORDER BY");
        }
        RowSourcePlanner planner = new RowSourcePlanner(update, context, update.with(), update.tables());
        AssignmentBinder binder = new AssignmentBinder(planner, context.getParameterDerivation());

        Map<SourceTable, List<Assignment>> assignmentsByTable = new LinkedHashMap<>();
        for (Assignment assignment : update.assignments()) {
            assignmentsByTable
                    .computeIfAbsent(planner.resolveColumn(assignment.column()).table(), _ -> new ArrayList<>())
                    .add(assignment);
        }
        ProgramUses uses = context.getProgramUses();
        long viewCallCount = uses.countFunctionCalls();
        List<Target> targets = new ArrayList<>();
        assignmentsByTable.forEach(
                (source, assignments) -> targets.add(planTarget(source, assignments, binder, context)));
        targets.stream().filter(Target::assignsPrimaryKey).forEach(target -> requireOnlyTargetOfTable(target, targets));
        long assignedCallCount = uses.countFunctionCalls() - viewCallCount;
        boolean assignmentsReadTarget = uses.countReads(targets.getFirst().getTable(), ProgramUses.Part.values()) > 1;
        PlannedRows rows = planner.plan(update.where(), update.orderBy(), update.limit());
        if (!joined
                && update.where() != null
                && planner.assignsVariables()
                && selectsRowsFirst(update, targets.getFirst(), planner)) {
            rows = planner.materializeRows(rows);
        }
        EvaluationOrder order = new EvaluationOrders(context, Lists.transform(targets, Target::getTable), true)
                .chooseForUpdate(
                        joined,
                        assignmentsReadTarget,
                        uses.countFunctionCalls() > assignedCallCount,
                        () -> selectsRowsFirst(update, targets.getFirst(), planner));
        boolean isView = planner.getTables().getFirst().getView() != null;
        var foundRows = new UpdateFoundRows(update, targets.getFirst().getTable(), joined, isView);
        var statement = new UpdateStatement(rows, List.copyOf(targets), joined, update.ignore(), order, foundRows);
        return joined || context.usesPrograms() || isView ? statement : addDeltaForm(statement, update, context);
    }

    /**
     * Returns whether MySQL selects all rows of a single-table {@code update} before it evaluates an assignment, which a user
     * variable can observe. It does so for ORDER BY, and if the statement changes the index that it reads.
     */
    private static boolean selectsRowsFirst(Update update, Target target, RowSourcePlanner planner) {
        Predicate<Index> isChanged =
                index -> target.assignsKey(index) || target.update().triggers().mayAssignKey(index);
        return !update.orderBy().isEmpty()
                || isChanged.test(target.getTable().getPrimaryIndex())
                || target.getTable().getIndexes().stream()
                        .filter(index ->
                                planner.restrictsIndex(planner.getTables().getFirst(), index))
                        .limit(1)
                        .anyMatch(isChanged);
    }

    /** Rows are found again by primary key, so another alias would miss those whose key {@code target} changes. */
    private static void requireOnlyTargetOfTable(Target target, List<Target> targets) {
        for (Target other : targets) {
            if (!other.source().equals(target.source())
                    && other.getTable()
                            .getQualifiedName()
                            .equals(target.getTable().getQualifiedName())) {
                throw new SqlException(
                        ErrorCode.MULTI_UPDATE_KEY_CONFLICT,
                        target.source().alias(),
                        other.source().alias());
            }
        }
    }

    private static Target planTarget(
            SourceTable source, List<Assignment> assignments, AssignmentBinder binder, PlanningContext context) {
        TableWriter writer = TargetTables.markTarget(source, Privilege.UPDATE, binder.planner(), context);
        List<ColumnWriter> columns = assignments.stream()
                .map(assignment -> writer.getRules()
                        .getColumns()
                        .get(binder.planner().resolveColumn(assignment.column()).position()))
                .toList();
        // MySQL updates the first table of a join as it reads it, and computes the others from their old rows.
        boolean isFirstTable = source.equals(binder.planner().getTables().getFirst());
        Assignments bound = binder.bindAssignments(
                columns,
                Lists.transform(assignments, Assignment::value),
                isFirstTable ? source.getOffset() : Assignments.NOT_VISIBLE);
        boolean assignsAutoIncrement =
                columns.stream().anyMatch(column -> column.getColumn().isAutoIncrement());
        var update = new RowUpdate(writer, bound, context);
        return new Target(
                TargetTables.getSlots(source),
                update,
                assignsAutoIncrement || update.triggers().hasTrigger(TriggerEvent.BEFORE_UPDATE)
                        ? AutoIncrementColumn.find(writer.getTable())
                        : null);
    }

    private static ExecutableStatement addDeltaForm(UpdateStatement statement, Update update, PlanningContext context) {
        RowUpdate rowUpdate = statement.targets().getFirst().update();
        DeltaTemplate delta =
                DeltaDetector.detectDelta(update, rowUpdate.writer(), rowUpdate.updateTimeColumns(), context);
        if (delta == null) {
            return statement;
        }
        RowSourcePlanner planner = new RowSourcePlanner(update, context, null, update.tables());
        SourceTable source = planner.getTables().getFirst();
        planner.markTarget(source, LockMode.PLAIN);
        return new DeltaUpdateStatement(
                rowUpdate.writer(),
                planner.plan(delta.getRowCondition(), List.of(), null),
                TargetTables.getSlots(source),
                delta,
                statement);
    }
}
