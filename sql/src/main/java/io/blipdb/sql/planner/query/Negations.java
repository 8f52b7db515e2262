package io.blipdb.sql.planner.query;

import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.UnaryOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves NOT into a condition. Each rule also holds for UNKNOWN. */
final class Negations {
    private Negations() {}

    /** Returns an equivalent of {@code NOT node} that does not start with NOT, or null if there is none. */
    static @Nullable ExpressionNode pushNegation(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Logical(LogicalOperator operator, List<ExpressionNode> operands)
            when operator != LogicalOperator.XOR ->
                new ExpressionNode.Logical(
                        operator == LogicalOperator.AND ? LogicalOperator.OR : LogicalOperator.AND,
                        operands.stream()
                                .<ExpressionNode>map(operand -> new ExpressionNode.Unary(UnaryOperator.NOT, operand))
                                .toList());
            case ExpressionNode.Comparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) -> {
                ComparisonOperator opposite = findOpposite(operator);
                yield opposite == null ? null : new ExpressionNode.Comparison(opposite, left, right);
            }
            case ExpressionNode.Between between ->
                new ExpressionNode.Between(between.operand(), between.low(), between.high(), !between.negated());
            case ExpressionNode.InList in -> new ExpressionNode.InList(in.operand(), in.values(), !in.negated());
            default -> null;
        };
    }

    private static @Nullable ComparisonOperator findOpposite(ComparisonOperator operator) {
        return switch (operator) {
            case EQUAL -> ComparisonOperator.NOT_EQUAL;
            case NOT_EQUAL -> ComparisonOperator.EQUAL;
            case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
            case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
            case NULL_SAFE_EQUAL -> null;
        };
    }
}
