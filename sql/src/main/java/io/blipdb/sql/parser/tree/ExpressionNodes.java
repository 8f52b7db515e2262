package io.blipdb.sql.parser.tree;

import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.tree.ExpressionNode.AggregateCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Arithmetic;
import io.blipdb.sql.parser.tree.ExpressionNode.Between;
import io.blipdb.sql.parser.tree.ExpressionNode.Case;
import io.blipdb.sql.parser.tree.ExpressionNode.Cast;
import io.blipdb.sql.parser.tree.ExpressionNode.Collate;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Comparison;
import io.blipdb.sql.parser.tree.ExpressionNode.DateArithmetic;
import io.blipdb.sql.parser.tree.ExpressionNode.DefaultValue;
import io.blipdb.sql.parser.tree.ExpressionNode.Exists;
import io.blipdb.sql.parser.tree.ExpressionNode.Extract;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.InList;
import io.blipdb.sql.parser.tree.ExpressionNode.InSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.InsertedValue;
import io.blipdb.sql.parser.tree.ExpressionNode.IntroducedLiteral;
import io.blipdb.sql.parser.tree.ExpressionNode.IsBoolean;
import io.blipdb.sql.parser.tree.ExpressionNode.IsNull;
import io.blipdb.sql.parser.tree.ExpressionNode.Like;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Logical;
import io.blipdb.sql.parser.tree.ExpressionNode.Parameter;
import io.blipdb.sql.parser.tree.ExpressionNode.QuantifiedComparison;
import io.blipdb.sql.parser.tree.ExpressionNode.RowConstructor;
import io.blipdb.sql.parser.tree.ExpressionNode.ScalarSubquery;
import io.blipdb.sql.parser.tree.ExpressionNode.SystemVariable;
import io.blipdb.sql.parser.tree.ExpressionNode.TimestampDifference;
import io.blipdb.sql.parser.tree.ExpressionNode.Unary;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariable;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariableAssignment;
import io.blipdb.sql.parser.tree.ExpressionNode.When;
import io.blipdb.sql.parser.tree.ExpressionNode.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Traversal of expression trees. */
public final class ExpressionNodes {
    private ExpressionNodes() {}

    /** Returns whether {@code predicate} holds for {@code node} or a descendant outside subqueries. */
    public static boolean containsMatch(ExpressionNode node, Predicate<ExpressionNode> predicate) {
        if (predicate.test(node)) {
            return true;
        }
        for (ExpressionNode child : getChildren(node)) {
            if (containsMatch(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the operands of {@code node}, without the expressions inside its subquery. Those of a window call are the
     * arguments of its function and the keys of its window, so a windowed aggregate is not taken for a grouped one.
     */
    public static List<ExpressionNode> getChildren(ExpressionNode node) {
        StepCounter.countStep();
        return switch (node) {
            case Literal _,
                    IntroducedLiteral _,
                    Parameter _,
                    ExpressionNode.LocalVariable _,
                    ColumnReference _,
                    UserVariable _,
                    SystemVariable _,
                    ScalarSubquery _,
                    Exists _,
                    DefaultValue _,
                    InsertedValue _ -> List.of();
            case UserVariableAssignment assignment -> List.of(assignment.value());
            case Unary unary -> List.of(unary.operand());
            case Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
            case Comparison comparison -> List.of(comparison.left(), comparison.right());
            case Logical logical -> logical.operands();
            case IsNull test -> List.of(test.operand());
            case IsBoolean test -> List.of(test.operand());
            case Between between -> List.of(between.operand(), between.low(), between.high());
            case InList in ->
                Stream.concat(Stream.of(in.operand()), in.values().stream()).toList();
            case Like like ->
                like.escape() == null
                        ? List.of(like.operand(), like.pattern())
                        : List.of(like.operand(), like.pattern(), like.escape());
            case Case conditional -> getCaseChildren(conditional);
            case Cast cast -> List.of(cast.operand());
            case Collate collate -> List.of(collate.operand());
            case DateArithmetic arithmetic -> List.of(arithmetic.date(), arithmetic.amount());
            case Extract extract -> List.of(extract.operand());
            case TimestampDifference difference -> List.of(difference.start(), difference.end());
            case FunctionCall call -> call.arguments();
            case ExpressionNode.QualifiedCall call -> call.arguments();
            case AggregateCall call -> appendSortKeys(call.arguments().stream(), call.orderBy());
            case WindowCall call ->
                appendSortKeys(
                        Stream.concat(getChildren(call.function()).stream(), call.window().partitionBy().stream()),
                        call.window().orderBy());
            case RowConstructor row -> row.values();
            case InSubquery in -> List.of(in.operand());
            case QuantifiedComparison comparison -> List.of(comparison.operand());
        };
    }

    /** Returns whether a query is a direct component of {@code node}. */
    public static boolean hasQuery(ExpressionNode node) {
        return node instanceof ScalarSubquery
                || node instanceof Exists
                || node instanceof InSubquery
                || node instanceof QuantifiedComparison;
    }

    public static boolean containsQuery(ExpressionNode node) {
        return containsMatch(node, ExpressionNodes::hasQuery);
    }

    public static List<ExpressionNode> splitConjuncts(ExpressionNode condition) {
        return condition instanceof Logical logical && logical.operator() == LogicalOperator.AND
                ? logical.operands().stream()
                        .flatMap(operand -> splitConjuncts(operand).stream())
                        .toList()
                : List.of(condition);
    }

    /** Returns whether {@code node} is an aggregate or a window function. */
    public static boolean combinesRows(ExpressionNode node) {
        return node instanceof AggregateCall || node instanceof WindowCall;
    }

    private static List<ExpressionNode> getCaseChildren(Case conditional) {
        List<ExpressionNode> children = new ArrayList<>();
        if (conditional.operand() != null) {
            children.add(conditional.operand());
        }
        for (When branch : conditional.branches()) {
            children.add(branch.condition());
            children.add(branch.result());
        }
        if (conditional.otherwise() != null) {
            children.add(conditional.otherwise());
        }
        return children;
    }

    private static List<ExpressionNode> appendSortKeys(Stream<ExpressionNode> nodes, List<OrderItem> orderBy) {
        return Stream.concat(nodes, orderBy.stream().map(OrderItem::expression)).toList();
    }
}
