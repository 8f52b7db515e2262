package io.blipdb.sql.planner.write;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.EvaluationOrder;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.QueryBody.Select;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.routine.ProgramUses;
import io.blipdb.sql.routine.ProgramUses.Part;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link EvaluationOrder} that MySQL has for a bound statement. Where that depends on MySQL's plan and a stored
 * program could observe it, the statement is refused.
 */
final class EvaluationOrders {
    private final ProgramUses uses;
    private final Catalog catalog;
    private final List<Table> targets;
    private final boolean cascades;

    /** {@code cascades} tells whether rows of {@code targets} are updated or deleted. */
    EvaluationOrders(PlanningContext context, List<Table> targets, boolean cascades) {
        this.uses = context.getProgramUses();
        this.catalog = context.getCatalog();
        this.targets = targets;
        this.cascades = cascades;
    }

    EvaluationOrder chooseForInsert(Query query) {
        Table target = targets.getFirst();
        if (query.body() instanceof QueryBody.SetOperation) {
            return EvaluationOrder.VALUES_FIRST;
        }
        if ((query.body() instanceof Select select && select.buffersResult())
                || uses.countReads(target, Part.EVALUATION, Part.SUBQUERY) > 0) {
            // MySQL buffers the rows, but not the values that it takes for constants.
            if (uses.selectConstants(catalog).observesWrites(targets, cascades, catalog, Part.EVALUATION)) {
                throw createError("INSERT ... SELECT from its target or with SQL_BUFFER_RESULT");
            }
            return EvaluationOrder.VALUES_FIRST;
        }
        String construct = uses.countReads(target, Part.DERIVED_TABLE) > 0
                ? "its target in a derived table or view"
                : findPlanDependentClause(query);
        if (!observesWrites()) {
            return construct == null && !uses.cascadesToReadTable(targets, cascades, catalog)
                    ? EvaluationOrder.UNOBSERVED
                    : EvaluationOrder.VALUES_FIRST;
        }
        if (construct != null) {
            throw createError("INSERT ... SELECT with " + construct);
        }
        requireStableScan();
        return EvaluationOrder.ROW_BY_ROW;
    }

    /** @param assignmentsReadTarget whether a subquery of an assignment reads the target */
    EvaluationOrder chooseForUpdate(
            boolean isJoined,
            boolean assignmentsReadTarget,
            boolean hasFunctionInCondition,
            BooleanSupplier findsRowsFirst) {
        if (!uses.hasPrograms()) {
            return EvaluationOrder.VALUES_FIRST;
        }
        if (isJoined || assignmentsReadTarget) {
            refuseIfObserved(isJoined ? "a multi-table UPDATE" : "an UPDATE that reads its target in a subquery");
            return EvaluationOrder.VALUES_FIRST;
        }
        requireIndependentSubqueries();
        return hasFunctionInCondition && !findsRowsFirst.getAsBoolean() ? chooseForScan() : EvaluationOrder.ROWS_FIRST;
    }

    EvaluationOrder chooseForDelete(boolean isJoined, boolean isOrdered) {
        if (uses.countFunctionCalls() == 0) {
            return EvaluationOrder.ROWS_FIRST;
        }
        if (isJoined || isOrdered) {
            refuseIfObserved(isJoined ? "a multi-table DELETE" : "DELETE with ORDER BY");
            return EvaluationOrder.ROWS_FIRST;
        }
        return chooseForScan();
    }

    /** Chooses for a statement on one table that has a stored function in its condition. */
    private EvaluationOrder chooseForScan() {
        if (uses.countReads(targets.getFirst(), Part.values()) > 1) {
            refuseIfObserved("a write that reads its target in a subquery");
            return EvaluationOrder.ROWS_FIRST;
        }
        if (!observesWrites() && uses.cascadesToReadTable(targets, cascades, catalog)) {
            return EvaluationOrder.ROWS_FIRST;
        }
        requireStableScan();
        return EvaluationOrder.ROW_BY_ROW;
    }

    /** How often MySQL evaluates these depends on its plan. */
    private void requireIndependentSubqueries() {
        if (uses.observesWrites(targets, cascades, catalog, Part.SUBQUERY, Part.DERIVED_TABLE)) {
            throw createError("a subquery, derived table or view");
        }
    }

    private void requireStableScan() {
        requireIndependentSubqueries();
        if (uses.cascadesToReadTable(targets, cascades, catalog)) {
            throw createError("a write whose cascades can change a table that it reads");
        }
    }

    private boolean observesWrites() {
        return uses.observesWrites(targets, cascades, catalog, Part.EVALUATION, Part.SUBQUERY, Part.DERIVED_TABLE);
    }

    private void refuseIfObserved(String statement) {
        if (observesWrites()) {
            throw createError(statement);
        }
    }

    /** Returns what MySQL executes with or without a temporary table, depending on its plan. */
    private static @Nullable String findPlanDependentClause(Query query) {
        if (!(query.body() instanceof Select select)) {
            return "a parenthesized query or VALUES";
        }
        if (select.distinct() || !select.groupBy().isEmpty()) {
            return "DISTINCT or GROUP BY";
        }
        if (!query.orderBy().isEmpty() && !select.from().isEmpty() && TargetTables.isJoin(select.from())) {
            return "a join and ORDER BY";
        }
        boolean hasWindow = select.items().stream()
                .anyMatch(item -> item instanceof SelectItem.SingleColumn column
                        && ExpressionNodes.containsMatch(
                                column.expression(), ExpressionNode.WindowCall.class::isInstance));
        return hasWindow ? "a window function" : null;
    }

    private static SqlException createError(String statement) {
        return SqlException.unsupported(
                statement + ", whose stored functions or user variables depend on its own writes or triggers;"
                        + " select the rows into a temporary table first");
    }
}
