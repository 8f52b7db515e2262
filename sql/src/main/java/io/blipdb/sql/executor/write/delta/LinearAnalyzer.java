package io.blipdb.sql.executor.write.delta;

import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.write.delta.LinearSum.ColumnTerm;
import io.blipdb.sql.executor.write.delta.LinearSum.ConstantTerm;
import io.blipdb.sql.executor.write.delta.StepTemplate.GuardTemplate;
import io.blipdb.sql.executor.write.delta.StepTemplate.IncrementTemplate;
import io.blipdb.sql.executor.write.delta.StepTemplate.ReplacementTemplate;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Arithmetic;
import io.blipdb.sql.parser.tree.ExpressionNode.Between;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Comparison;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Parameter;
import io.blipdb.sql.parser.tree.ExpressionNode.RowConstructor;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.codec.RowCells;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Translates conditions and assignments on one table into the steps of a delta. Wherever SQL would raise an error, such
 * as for a negative unsigned difference, it adds a guard, so a delta that is accepted has exactly the statement's
 * effect.
 */
final class LinearAnalyzer {
    private final Table table;
    private final ExpressionBinder binder;
    private final List<StepTemplate> steps = new ArrayList<>();

    LinearAnalyzer(Table table, BindingContext context) {
        this.table = table;
        this.binder = new ExpressionBinder(
                context,
                node -> node instanceof ColumnReference reference
                        ? new RowValue(
                                table.findColumnPosition(reference.name()),
                                getColumn(reference).type(),
                                true)
                        : null);
    }

    List<StepTemplate> getSteps() {
        return List.copyOf(steps);
    }

    /** Binds {@code node}, which has no subquery, to a complete row of the table. */
    Expression bindToRow(ExpressionNode node) {
        return binder.bind(node);
    }

    /**
     * Returns false unless {@code condition} is a linear inequality. An equality, as in optimistic locking, holds for
     * only one of the concurrent writers, so those are better served by the row lock's queue.
     */
    boolean addCondition(ExpressionNode condition) {
        return switch (condition) {
            case Comparison comparison
            when !(comparison.left() instanceof RowConstructor) ->
                addInequality(comparison.operator(), comparison.left(), comparison.right());
            case Between between ->
                !between.negated()
                        && addInequality(ComparisonOperator.GREATER_OR_EQUAL, between.operand(), between.low())
                        && addInequality(ComparisonOperator.LESS_OR_EQUAL, between.operand(), between.high());
            default -> false;
        };
    }

    /** Returns false unless {@code value} is {@code column} plus or minus values that are fixed in the statement. */
    boolean addIncrement(Column column, ExpressionNode value) {
        LinearSum sum = analyzeSum(value);
        if (sum == null || !sum.columns().equals(List.of(new ColumnTerm(column, false)))) {
            return false;
        }
        steps.add(GuardTemplate.ofTypeRange(sum, column.type()));
        return steps.add(new IncrementTemplate(sum));
    }

    /** Returns false unless {@code value}, null for the ON UPDATE time, is fixed in the statement. */
    boolean addReplacement(ColumnWriter column, @Nullable ExpressionNode value) {
        Expression expression = value == null ? null : bindToRow(value);
        return (expression == null || expression.variability().isFixedInStatement())
                && steps.add(new ReplacementTemplate(column, expression));
    }

    private boolean addInequality(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) {
        LinearSum difference = combineSums(left, right, true);
        return difference != null
                && switch (operator) {
                    case GREATER -> steps.add(new GuardTemplate(difference, BigDecimal.ONE, null));
                    case GREATER_OR_EQUAL -> steps.add(new GuardTemplate(difference, BigDecimal.ZERO, null));
                    case LESS -> steps.add(new GuardTemplate(difference, null, BigDecimal.ONE.negate()));
                    case LESS_OR_EQUAL -> steps.add(new GuardTemplate(difference, null, BigDecimal.ZERO));
                    case EQUAL, NULL_SAFE_EQUAL, NOT_EQUAL -> false;
                };
    }

    private @Nullable LinearSum analyzeSum(ExpressionNode node) {
        Expression expression = bindToRow(node);
        SqlType type = expression.type();
        if (expression.variability().isFixedInStatement()) {
            return isExact(type) || type.family() == TypeFamily.STRING || type.family() == TypeFamily.DOUBLE
                    ? new LinearSum(List.of(), List.of(new ConstantTerm(expression, false)))
                    : null;
        }
        LinearSum sum = switch (node) {
            case ColumnReference reference
            when RowCells.holdsScaledInteger(type) ->
                new LinearSum(List.of(new ColumnTerm(getColumn(reference), false)), List.of());
            case Arithmetic(ArithmeticOperator operator, ExpressionNode left, ExpressionNode right)
            when operator == ArithmeticOperator.ADD || operator == ArithmeticOperator.SUBTRACT ->
                combineSums(left, right, operator == ArithmeticOperator.SUBTRACT);
            case FunctionCall call when isExact(type) && call.arguments().size() == 2 -> analyzeCall(call);
            default -> null;
        };
        // A cell of BIGINT UNSIGNED from 2^63 up reads as negative, so its range guard rejects it too.
        if (sum != null
                && type.isInteger()
                && (node instanceof Arithmetic || (type.kind() == TypeKind.BIGINT && type.unsigned()))) {
            steps.add(GuardTemplate.ofTypeRange(sum, type.unsigned() ? SqlType.BIGINT_UNSIGNED : SqlType.BIGINT));
        }
        if (sum != null && type.family() == TypeFamily.DOUBLE) {
            steps.add(new GuardTemplate(sum, LinearSum.MAX_EXACT_DOUBLE.negate(), LinearSum.MAX_EXACT_DOUBLE));
        }
        return sum;
    }

    /** Returns the first argument of {@code call}, and adds the guard under which that is its result. */
    private @Nullable LinearSum analyzeCall(FunctionCall call) {
        ExpressionNode first = call.arguments().getFirst();
        ExpressionNode second = call.arguments().getLast();
        boolean yieldsFirst = (second instanceof Literal || second instanceof Parameter)
                && switch (call.name().toUpperCase(Locale.ROOT)) {
                    // A step that reads NULL is rejected.
                    case "COALESCE", "IFNULL" -> true;
                    case "GREATEST" -> addInequality(ComparisonOperator.GREATER_OR_EQUAL, first, second);
                    case "LEAST" -> addInequality(ComparisonOperator.LESS_OR_EQUAL, first, second);
                    default -> false;
                };
        return yieldsFirst ? analyzeSum(first) : null;
    }

    private static boolean isExact(SqlType type) {
        return type.isInteger() || type.family() == TypeFamily.DECIMAL;
    }

    private @Nullable LinearSum combineSums(ExpressionNode left, ExpressionNode right, boolean subtract) {
        LinearSum leftSum = analyzeSum(left);
        LinearSum rightSum = analyzeSum(right);
        return leftSum == null || rightSum == null ? null : leftSum.combineWith(rightSum, subtract);
    }

    private Column getColumn(ColumnReference reference) {
        return table.getColumns().get(table.findColumnPosition(reference.name()));
    }
}
