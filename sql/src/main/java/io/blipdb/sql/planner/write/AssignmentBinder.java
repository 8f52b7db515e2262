package io.blipdb.sql.planner.write;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.Assignments;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.DerivedType.Usage;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.ParameterDerivation;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.DefaultValue;
import io.blipdb.sql.planner.query.RowSourcePlanner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the values that a statement assigns to columns, which may be the keyword DEFAULT. */
record AssignmentBinder(RowSourcePlanner planner, ParameterDerivation derivation) {
    /** See {@link Assignments} for {@code frameOffset}. */
    Assignments bindAssignments(List<ColumnWriter> columns, List<ExpressionNode> values, int frameOffset) {
        @Nullable Expression[] expressions = new Expression[values.size()];
        for (int index = 0; index < expressions.length; index++) {
            if (!(values.get(index) instanceof DefaultValue keyword && keyword.column() == null)) {
                requireAssignable(columns.get(index));
                derivation.deriveFromContext(
                        values.get(index), columns.get(index).getColumn().type(), Usage.ASSIGNED);
                expressions[index] = bindValue(values.get(index), columns.get(index));
            }
        }
        return new Assignments(columns, expressions, frameOffset);
    }

    /** A TEXT or BLOB {@code column} takes the displayed form of a number only from another column. */
    private Expression bindValue(ExpressionNode node, ColumnWriter column) {
        Expression value = planner.bindExpression(node);
        boolean isColumn = node instanceof ExpressionNode.ColumnReference
                || node instanceof ExpressionNode.InsertedValue
                || node instanceof DefaultValue;
        return !isColumn && column.getColumn().type().isLargeObject()
                ? Coercions.coerceTo(value, value.type().withoutDisplayFormat())
                : value;
    }

    static void requireAssignable(ColumnWriter column) {
        if (column.getColumn().isGenerated()) {
            throw new SqlException(
                    ErrorCode.NON_DEFAULT_VALUE_FOR_GENERATED_COLUMN,
                    column.getColumn().name(),
                    column.getTableName());
        }
    }
}
