package io.blipdb.sql.planner.query;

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

    /** The opposite limit of each limit of BETWEEN. MySQL converts them only if they are equal. */
    private final IdentityHashMap<ExpressionNode, ExpressionNode> otherLimits = new IdentityHashMap<>();

    ScaledFloatConstants(BlockScope scope) {
        this.scope = scope;
    }

    /** Binds {@code node} if it is such a constant, and otherwise returns null. It must see a comparison before its operands. */
    @Nullable
    Expression bindIfCompared(ExpressionNode node) {
        if (scope.getClause() == Clause.WHERE || scope.getClause() == Clause.ON || scope.getClause() == Clause.HAVING) {
            recordOperands(node);
        }
        SqlType columnType = columnTypesByOperand.get(node);
        if (columnType == null) {
            return null;
        }
        Expression operand = bindPlainly(node);
        ExpressionNode otherNode = otherLimits.get(node);
        Expression otherLimit = otherNode == null ? operand : bindPlainly(otherNode);
        if (!isConvertible(operand) || !isConvertible(otherLimit)) {
            return operand;
        }
        return Derivation.of(SqlType.DOUBLE)
                .withInheritedNullability()
                .apply(
                        Operand.asDouble(operand),
                        Operand.asDouble(otherLimit).orElse(Double.NaN),
                        (value, other, _) -> value.equals(other)
                                        && BigDecimal.valueOf(value)
                                                        .stripTrailingZeros()
                                                        .scale()
                                                <= columnType.scale()
                                        && Math.abs(value) <= Float.MAX_VALUE
                                ? (double) value.floatValue()
                                : value);
    }

    private Expression bindPlainly(ExpressionNode node) {
        SqlType columnType = columnTypesByOperand.remove(node);
        Expression operand = scope.bindExpression(node);
        columnTypesByOperand.put(node, columnType);
        return operand;
    }

    private static boolean isConvertible(Expression operand) {
        return operand.variability().isFixedInStatement()
                && (operand.type().isNumeric() || operand.type().isString());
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
            case ExpressionNode.Between between
            when !between.negated() -> {
                recordOperand(between.operand(), between.low());
                recordOperand(between.operand(), between.high());
                otherLimits.put(between.low(), between.high());
                otherLimits.put(between.high(), between.low());
            }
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
