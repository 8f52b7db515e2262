package io.blipdb.sql.planner.binder;

import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In a condition, MySQL stores a constant in the type of the FLOAT(m,d) column that it is compared with. So the column
 * matches 24.95e0, although it holds 24.9500008. Filters and index probes bind the same node, and so get the same value.
 */
final class ScaledFloatConstants {
    private final BlockScope scope;
    private final IdentityHashMap<ExpressionNode, SqlType> columnTypesByOperand = new IdentityHashMap<>();

    ScaledFloatConstants(BlockScope scope) {
        this.scope = scope;
    }

    /** Binds {@code node} if it is such a constant, and otherwise returns null. It must see a comparison before its operands. */
    @Nullable
    Expression bindIfCompared(ExpressionNode node) {
        if (scope.getClause() == Clause.WHERE || scope.getClause() == Clause.ON || scope.getClause() == Clause.HAVING) {
            recordOperands(node);
        }
        SqlType columnType = columnTypesByOperand.remove(node);
        if (columnType == null) {
            return null;
        }
        Expression operand = scope.bindExpression(node);
        columnTypesByOperand.put(node, columnType);
        if (!operand.variability().isFixedInStatement()
                || !(operand.type().isNumeric() || operand.type().isString())) {
            return operand;
        }
        return Derivation.of(SqlType.DOUBLE)
                .withInheritedNullability()
                .apply(
                        Operand.asDouble(operand),
                        (value, _) ->
                                BigDecimal.valueOf(value).stripTrailingZeros().scale() <= columnType.scale()
                                                && Math.abs(value) <= Float.MAX_VALUE
                                        ? (double) value.floatValue()
                                        : value);
    }

    private void recordOperands(ExpressionNode node) {
        switch (node) {
            case ExpressionNode.Comparison comparison -> {
                recordOperand(comparison.left(), comparison.right());
                recordOperand(comparison.right(), comparison.left());
            }

            case ExpressionNode.InList in
            when in.values().size() == 1 ->
                recordOperand(in.operand(), in.values().getFirst());
            default -> {}
        }
    }

    private void recordOperand(ExpressionNode columnNode, ExpressionNode operand) {
        List<TableColumn> matches = scope.findMatches(columnNode);
        if (matches.size() == 1) {
            SqlType type = matches.getFirst().getDescription().type();
            if (type.kind() == TypeKind.FLOAT && type.isScaledFloat()) {
                columnTypesByOperand.put(operand, type);
            }
        }
    }
}
