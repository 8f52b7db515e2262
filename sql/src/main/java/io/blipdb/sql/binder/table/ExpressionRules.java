package io.blipdb.sql.binder.table;

import io.blipdb.sql.binder.JsonTextColumns;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.ExpressionNode;
import java.util.List;

/** Validates the expressions of generated columns, defaults and checks. */
public final class ExpressionRules {
    /** The first construct that makes an expression depend on more than its row. */
    private enum Dependency {
        NONE,
        VARIABLE,
        OTHER_ROWS,
        NONDETERMINISTIC_FUNCTION
    }

    private ExpressionRules() {}

    public static void checkExpressions(Table table) {
        for (Column column : table.getColumns()) {
            String text = column.source().expression();
            if (text != null) {
                checkColumnExpression(table, column, text);
                JsonTextColumns.checkTableExpression(text, table);
            }
        }
        for (CheckConstraint check : table.getChecks()) {
            if (check.isDeclared()) {
                checkCondition(table, check);
                JsonTextColumns.checkTableExpression(check.expression(), table);
            } else if (findDependency(table.getColumns(), check.expression()) != Dependency.NONE) {
                throw SqlException.unsupported("a nondeterministic expression in a partition definition");
            }
        }
    }

    /** Returns whether a replica that adds {@code column} to the same rows computes the same values. */
    public static boolean isRepeatable(Table table, Column column) {
        String text = column.source().expression();
        return text == null
                ? !column.isAutoIncrement()
                : column.source().isCurrentTimestamp(column.type())
                        || findDependency(table.getColumns(), text) == Dependency.NONE;
    }

    static boolean isDeterministic(List<Column> columns, String text) {
        return findDependency(columns, text) == Dependency.NONE;
    }

    private static void checkColumnExpression(Table table, Column column, String text) {
        for (String name : TableExpressions.findColumnNames(text)) {
            int position = table.findColumnPosition(name);
            if (position < 0) {
                throw new SqlException(
                        ErrorCode.BAD_FIELD_ERROR,
                        name,
                        column.isGenerated() ? "generated column function" : "default value expression");
            }
            Column operand = table.getColumns().get(position);
            if (operand.isAutoIncrement()) {
                throw new SqlException(ErrorCode.GENERATED_COLUMN_REF_AUTO_INC, column.name());
            }
            boolean computedLater = operand.isGenerated()
                    || (!column.isGenerated()
                            && operand.source().expression() != null
                            && !operand.source().isCurrentTimestamp(operand.type()));
            if (computedLater && !column.isHidden() && position >= table.findColumnPosition(column.name())) {
                throw new SqlException(ErrorCode.GENERATED_COLUMN_NON_PRIOR);
            }
        }
        Dependency dependency = findDependency(table.getColumns(), text);
        if (column.isGenerated() && dependency != Dependency.NONE) {
            throw new SqlException(ErrorCode.GENERATED_COLUMN_FUNCTION_IS_NOT_ALLOWED, column.name());
        }
        if (dependency == Dependency.VARIABLE) {
            throw new SqlException(ErrorCode.DEFAULT_VAL_GENERATED_VARIABLES, column.name());
        }
        if (dependency == Dependency.OTHER_ROWS) {
            throw new SqlException(ErrorCode.DEFAULT_VAL_GENERATED_NAMED_FUNCTION_IS_NOT_ALLOWED, column.name(), text);
        }
    }

    private static void checkCondition(Table table, CheckConstraint check) {
        for (String name : TableExpressions.findColumnNames(check.expression())) {
            int position = table.findColumnPosition(name);
            if (position < 0) {
                throw new SqlException(ErrorCode.CHECK_CONSTRAINT_REFERS_UNKNOWN_COLUMN, check.name(), name);
            }
            if (table.getColumns().get(position).isAutoIncrement()) {
                throw new SqlException(ErrorCode.CHECK_CONSTRAINT_REFERS_AUTO_INCREMENT_COLUMN, check.name());
            }
        }
        Dependency dependency = findDependency(table.getColumns(), check.expression());
        if (dependency != Dependency.NONE) {
            throw new SqlException(
                    dependency == Dependency.VARIABLE
                            ? ErrorCode.CHECK_CONSTRAINT_VARIABLES
                            : ErrorCode.CHECK_CONSTRAINT_FUNCTION_IS_NOT_ALLOWED,
                    check.name());
        }
    }

    /** Also binds the expression, so that an invalid one is refused now rather than by the first INSERT. */
    private static Dependency findDependency(List<Column> columns, String text) {
        List<ExpressionNode> nodes = TableExpressions.listNodes(text);
        for (ExpressionNode node : nodes) {
            switch (node) {
                case ExpressionNode.UserVariable _,
                        ExpressionNode.UserVariableAssignment _,
                        ExpressionNode.SystemVariable _ -> {
                    return Dependency.VARIABLE;
                }
                case ExpressionNode.ScalarSubquery _,
                        ExpressionNode.Exists _,
                        ExpressionNode.InSubquery _,
                        ExpressionNode.QuantifiedComparison _ -> {
                    return Dependency.OTHER_ROWS;
                }
                default -> {}
            }
        }
        TableExpressions.bindNode(nodes.getFirst(), columns);
        boolean nondeterministic = nodes.stream()
                .filter(ExpressionNode.FunctionCall.class::isInstance)
                .map(call -> TableExpressions.bindNode(call, columns).variability())
                .anyMatch(variability -> variability == Variability.STATEMENT || variability == Variability.VOLATILE);
        return nondeterministic ? Dependency.NONDETERMINISTIC_FUNCTION : Dependency.NONE;
    }
}
