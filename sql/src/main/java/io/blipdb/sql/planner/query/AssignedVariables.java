package io.blipdb.sql.planner.query;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.WriteStatement;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the user variables that a query block or write statement assigns between its rows. The assignments of its derived
 * tables do not count, because those tables are materialized before it reads their rows.
 */
final class AssignedVariables {
    private final Set<String> names = new HashSet<>();

    private AssignedVariables() {}

    static Set<String> findNames(QueryBody body) {
        AssignedVariables variables = new AssignedVariables();
        variables.visitQuery(body);
        return variables.names;
    }

    static Set<String> findNames(WriteStatement statement) {
        AssignedVariables variables = new AssignedVariables();
        variables.visitWrite(statement);
        return variables.names;
    }

    /** Returns the variables that {@code select} assigns after it has filtered its rows, or in the ORDER BY of its {@code query}. */
    static Set<String> findOutputNames(QueryBody.Select select, Query query) {
        AssignedVariables variables = new AssignedVariables();
        variables.visitOutputs(select);
        query.orderBy().forEach(item -> variables.visitExpression(item.expression()));
        return variables.names;
    }

    static SqlException createConditionError(String usage) {
        return SqlException.unsupported("a condition on a user variable that its query assigns, with " + usage
                + "; copy the variable with SET first, or use ROW_NUMBER()");
    }

    private void visitWrite(WriteStatement statement) {
        switch (statement) {
            case WriteStatement.Insert insert -> {
                insert.rows().forEach(row -> row.forEach(this::visitExpression));
                insert.onDuplicateKeyUpdate().forEach(assignment -> visitExpression(assignment.value()));
            }
            case WriteStatement.Update update -> {
                update.tables().forEach(this::visitTable);
                update.assignments().forEach(assignment -> visitExpression(assignment.value()));
                visitExpression(update.where());
            }
            case WriteStatement.Delete delete -> {
                delete.tables().forEach(this::visitTable);
                visitExpression(delete.where());
            }
            case WriteStatement.LoadData load -> {
                for (ExpressionNode target : load.fieldTargets()) {
                    if (target instanceof ExpressionNode.UserVariable(String name)) {
                        names.add(name);
                    }
                }
                load.assignments().forEach(assignment -> visitExpression(assignment.value()));
            }
        }
    }

    private void visitQuery(QueryBody body) {
        switch (body) {
            case Query query -> {
                visitQuery(query.body());
                query.orderBy().forEach(item -> visitExpression(item.expression()));
            }
            case QueryBody.SetOperation operation -> {
                QueryBinder.UnionChain chain = QueryBinder.UnionChain.of(operation.left());
                chain.operands().forEach(this::visitQuery);
                visitQuery(operation.right());
            }
            case QueryBody.ValueRows values -> values.rows().forEach(row -> row.forEach(this::visitExpression));
            case QueryBody.Select select -> {
                select.from().forEach(this::visitTable);
                visitExpression(select.where());
                visitOutputs(select);
            }
        }
    }

    private void visitOutputs(QueryBody.Select select) {
        for (SelectItem item : select.items()) {
            if (item instanceof SelectItem.SingleColumn column) {
                visitExpression(column.expression());
            }
        }
        select.groupBy().forEach(this::visitExpression);
        visitExpression(select.having());
    }

    private void visitTable(TableReference table) {
        if (table instanceof TableReference.Join join) {
            visitTable(join.left());
            visitTable(join.right());
            visitExpression(join.condition());
        }
    }

    private void visitExpression(@Nullable ExpressionNode node) {
        if (node == null) {
            return;
        }
        switch (node) {
            case ExpressionNode.UserVariableAssignment assignment -> names.add(assignment.name());
            case ExpressionNode.ScalarSubquery(Query query) -> visitQuery(query);
            case ExpressionNode.Exists(Query query) -> visitQuery(query);
            case ExpressionNode.InSubquery in -> visitQuery(in.query());
            case ExpressionNode.QuantifiedComparison comparison -> visitQuery(comparison.query());
            default -> {}
        }
        ExpressionNodes.getChildren(node).forEach(this::visitExpression);
    }
}
