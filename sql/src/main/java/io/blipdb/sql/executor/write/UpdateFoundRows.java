package io.blipdb.sql.executor.write;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Comparison;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Parameter;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.WriteStatement.Update;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets FOUND_ROWS() after an UPDATE. In MySQL it is the number of matches, but 0 after a join, and unchanged if the optimizer
 * finds the condition impossible. A subquery can set it too, or become a join. Where MySQL's plan decides, it is unknown here.
 */
public final class UpdateFoundRows {
    private enum Satisfiability {
        POSSIBLE,
        IMPOSSIBLE,
        UNKNOWN
    }

    private final Table table;
    private final boolean isJoin;
    private final boolean hasHiddenCondition;
    private final boolean hasSubqueryInCondition;
    private final boolean hasSubqueryInAssignment;

    /** The conjuncts of WHERE, and the LIMIT's row count. */
    private final List<ExpressionNode> conditions = new ArrayList<>();

    public UpdateFoundRows(Update update, Table table, boolean isJoin, boolean isView) {
        this.table = table;
        this.isJoin = isJoin;
        hasHiddenCondition = isView || table.getDefinition().declaredStorage().isPartitioned();
        ExpressionNode where = update.where();
        if (where != null) {
            conditions.addAll(ExpressionNodes.splitConjuncts(where));
        }
        Limit limit = update.limit();
        if (limit != null) {
            conditions.add(limit.rowCount());
        }
        hasSubqueryInCondition = conditions.stream().anyMatch(ExpressionNodes::containsQuery);
        hasSubqueryInAssignment =
                update.assignments().stream().anyMatch(assignment -> ExpressionNodes.containsQuery(assignment.value()));
    }

    void setFoundRows(long matchedCount, StatementContext context) {
        if (isJoin) {
            context.setFoundRows(0);
        } else if (matchedCount > 0 && !hasSubqueryInCondition) {
            context.setFoundRows(matchedCount);
        } else {
            switch (hasSubqueryInCondition || hasSubqueryInAssignment
                    ? Satisfiability.UNKNOWN
                    : analyzeConditions(context)) {
                case POSSIBLE -> context.setFoundRows(0);
                case UNKNOWN -> context.setFoundRows(SessionAccess.UNKNOWN_ROW_COUNT);
                case IMPOSSIBLE -> {}
            }
        }
    }

    /** Conditions are known to be possible together if each compares another column with a value of its type. */
    private Satisfiability analyzeConditions(StatementContext context) {
        boolean isPossible = !hasHiddenCondition;
        BitSet comparedPositions = new BitSet();
        for (ExpressionNode condition : conditions) {
            Comparison comparison = condition instanceof Comparison written
                    ? written
                    : new Comparison(ComparisonOperator.NOT_EQUAL, condition, Literal.ofInteger(0));
            Object value = findValue(comparison.right(), context);
            if (findValue(comparison.left(), context) instanceof Long left && value instanceof Long right) {
                if (!Comparisons.isSatisfied(comparison.operator(), left.compareTo(right))) {
                    return Satisfiability.IMPOSSIBLE;
                }
            } else if (isPossible && comparison.left() instanceof ColumnReference column) {
                int position = table.findColumnPosition(column.name());
                isPossible = position >= 0
                        && !comparedPositions.get(position)
                        && canMatch(table.getColumns().get(position).type(), comparison.operator(), value);
                comparedPositions.set(Math.max(position, 0));
            } else {
                isPossible = false;
            }
        }
        return isPossible ? Satisfiability.POSSIBLE : Satisfiability.UNKNOWN;
    }

    /** Returns the value of a literal or parameter that is a string or a non-negative integer, and otherwise null. */
    private static @Nullable Object findValue(ExpressionNode node, StatementContext context) {
        Object value = switch (node) {
            case Literal literal -> literal.value();
            case Parameter parameter -> context.getParameter(parameter.index());
            default -> null;
        };
        // A negative Long can stand for an unsigned value.
        return value instanceof String || (value instanceof Long number && number >= 0) ? value : null;
    }

    private static boolean canMatch(SqlType type, ComparisonOperator operator, @Nullable Object value) {
        if (!type.isInteger() || !(value instanceof Long number)) {
            return type.isString() && value instanceof String && operator == ComparisonOperator.EQUAL;
        }
        NumericRange range = NumericRange.of(type);
        BigDecimal decimal = BigDecimal.valueOf(number);
        int maximumOrder = range.maximum().compareTo(decimal);
        int minimumOrder = range.minimum().compareTo(decimal);
        return maximumOrder >= 0
                && minimumOrder <= 0
                && (Comparisons.isSatisfied(operator, 0)
                        || Comparisons.isSatisfied(operator, maximumOrder)
                        || Comparisons.isSatisfied(operator, minimumOrder));
    }
}
