package io.blipdb.sql.planner.binder;

import io.blipdb.sql.executor.scan.IndexProbe;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.ComparisonOperands;
import io.blipdb.sql.expression.operator.InLists;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.planner.optimizer.ColumnPredicate;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Restriction;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Splits a WHERE or ON condition into conjuncts, and derives from each what an index or a hash join can use. */
final class ConditionBinder {
    private final BlockScope scope;

    ConditionBinder(BlockScope scope) {
        this.scope = scope;
    }

    void addConjuncts(ExpressionNode node, List<Conjunct> conjuncts) {
        if (node instanceof ExpressionNode.Logical logical && logical.operator() == LogicalOperator.AND) {
            logical.operands().forEach(operand -> addConjuncts(operand, conjuncts));
            return;
        }
        Conjunct.Operand condition = scope.bindOperand(node);
        Conjunct.Equality equality = null;
        if (node
                        instanceof
                        ExpressionNode.Comparison(
                                ComparisonOperator operator,
                                ExpressionNode left,
                                ExpressionNode right)
                && operator == ComparisonOperator.EQUAL
                && !(left instanceof ExpressionNode.RowConstructor)
                && !SubqueryBinder.isSubquery(node)) {
            equality = new Conjunct.Equality(scope.bindOperand(left), scope.bindOperand(right));
        }
        Restriction restriction = deriveRestriction(node);
        conjuncts.add(new Conjunct(
                condition.expression(),
                condition.dependencies(),
                restriction,
                equality,
                isEquivalent(node, restriction)));
    }

    /** Returns whether {@code node} tests one plain column, and {@code restriction} has lost no part of that test. */
    private boolean isEquivalent(ExpressionNode node, Restriction restriction) {
        int predicateCount = restriction.alternatives().getFirst().size();
        return switch (node) {
            case ExpressionNode.Comparison comparison ->
                predicateCount == 1
                        && isColumn(comparison.left())
                        && comparison.operator() != ComparisonOperator.NULL_SAFE_EQUAL;
            case ExpressionNode.Between between -> predicateCount == 2 && isColumn(between.operand());
            case ExpressionNode.InList in -> predicateCount == 1 && isColumn(in.operand());
            case ExpressionNode.IsNull test -> predicateCount == 1 && isColumn(test.operand());
            default -> false;
        };
    }

    private boolean isColumn(ExpressionNode node) {
        return node instanceof ExpressionNode.ColumnReference && scope.findColumn(node) != null;
    }

    /** Returns the elements of a row constructor, or any other node as a row of one element. */
    static List<ExpressionNode> getElements(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor row ? row.values() : List.of(node);
    }

    private Restriction deriveRestriction(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Logical logical
            when logical.operator() != LogicalOperator.XOR -> {
                List<Restriction> operands = new ArrayList<>();
                for (ExpressionNode operand : logical.operands()) {
                    operands.add(deriveRestriction(operand));
                }
                yield logical.operator() == LogicalOperator.AND
                        ? Restriction.ofAll(operands)
                        : Restriction.ofAny(operands);
            }
            case ExpressionNode.Comparison comparison
            when !SubqueryBinder.isSubquery(node) ->
                restrictComparison(comparison.operator(), comparison.left(), comparison.right());
            case ExpressionNode.Between between when !between.negated() -> restrictBetween(between);
            case ExpressionNode.InList in when !in.negated() -> restrictInList(in);
            case ExpressionNode.InSubquery in
            when !in.negated() ->
                restrictColumn(in.operand(), type -> scope.getSubqueryBinder().createKeyCondition(in, type));
            case ExpressionNode.IsNull test
            when !scope.matchesZeroDate(test) ->
                restrictColumn(
                        test.operand(),
                        _ -> Optional.of(
                                test.negated() ? IntervalCondition.ofNotNull() : new PointCondition.NullSafe(null)));
            case ExpressionNode.Like like
            when !like.negated() && like.escape() == null ->
                restrictColumn(like.operand(), type -> createPatternCondition(type, like.pattern()));
            default -> Restriction.NONE;
        };
    }

    private Restriction restrictComparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) {
        List<ExpressionNode> leftElements = getElements(left);
        List<ExpressionNode> rightElements = getElements(right);
        List<Restriction> equalities = new ArrayList<>();
        List<Restriction> alternatives = new ArrayList<>();
        boolean isEquality = operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NULL_SAFE_EQUAL;
        for (int index = 0; index < leftElements.size(); index++) {
            Restriction element = restrictScalars(operator, leftElements.get(index), rightElements.get(index));
            if (isEquality) {
                equalities.add(element);
            } else {
                // Rows are ordered by their first differing element.
                alternatives.add(Restriction.ofAll(List.of(Restriction.ofAll(equalities), element)));
                equalities.add(
                        restrictScalars(ComparisonOperator.EQUAL, leftElements.get(index), rightElements.get(index)));
            }
        }
        return isEquality ? Restriction.ofAll(equalities) : Restriction.ofAny(alternatives);
    }

    private Restriction restrictScalars(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) {
        return Restriction.ofAll(List.of(
                restrictColumn(left, type -> createComparisonCondition(operator, type, right, false)),
                restrictColumn(right, type -> createComparisonCondition(operator, type, left, true))));
    }

    private Restriction restrictBetween(ExpressionNode.Between between) {
        // One numeric limit makes both comparisons of a string numeric, which no index on a string follows.
        if (scope.bindExpression(between.operand()).type().isString()
                && (scope.bindExpression(between.low()).type().isNumeric()
                        || scope.bindExpression(between.high()).type().isNumeric())) {
            return Restriction.NONE;
        }
        return Restriction.ofAll(List.of(
                restrictToLimit(between.operand(), between.low(), true, true),
                restrictToLimit(between.low(), between.operand(), false, false),
                restrictToLimit(between.operand(), between.high(), false, true),
                restrictToLimit(between.high(), between.operand(), true, false)));
    }

    private Restriction restrictToLimit(
            ExpressionNode column, ExpressionNode limit, boolean isLower, boolean isColumnTested) {
        return restrictColumn(column, type -> {
            RowValue other = new RowValue(0, type, true);
            Expression value = ComparisonOperands.tolerateInvalidDate(scope.bindExpression(limit), other);
            value = isColumnTested ? value : ComparisonOperands.keepOwnType(value, other);
            return Optional.ofNullable(IndexProbe.create(type, value, false))
                    .map(probe -> IntervalCondition.ofBound(probe, isLower, true));
        });
    }

    private Restriction restrictInList(ExpressionNode.InList in) {
        if (in.operand() instanceof ExpressionNode.RowConstructor) {
            return Restriction.ofAny(in.values().stream()
                    .map(row -> restrictComparison(ComparisonOperator.EQUAL, in.operand(), row))
                    .toList());
        }
        return restrictColumn(in.operand(), type -> {
            List<IndexProbe> probes = InLists.prepareValues(
                            new RowValue(0, type, true),
                            in.values().stream().map(scope::bindExpression).toList())
                    .stream()
                    .flatMap(value -> Stream.ofNullable(IndexProbe.create(type, value, true)))
                    .toList();
            return probes.size() == in.values().size()
                    ? Optional.of(new PointCondition.AnyOf(probes))
                    : Optional.empty();
        });
    }

    private Optional<KeyCondition> createComparisonCondition(
            ComparisonOperator operator, SqlType columnType, ExpressionNode operand, boolean isColumnOnRight) {
        boolean isLower = isColumnOnRight
                == (operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL);
        return switch (operator) {
            case EQUAL -> createProbe(columnType, operand, true).map(probe -> new PointCondition.AnyOf(List.of(probe)));
            case NULL_SAFE_EQUAL -> createProbe(columnType, operand, true).map(PointCondition.NullSafe::new);
            case NOT_EQUAL -> Optional.empty();
            case LESS, GREATER ->
                createProbe(columnType, operand, false).map(probe -> IntervalCondition.ofBound(probe, isLower, false));
            case LESS_OR_EQUAL, GREATER_OR_EQUAL ->
                createProbe(columnType, operand, false).map(probe -> IntervalCondition.ofBound(probe, isLower, true));
        };
    }

    private Optional<KeyCondition> createPatternCondition(SqlType columnType, ExpressionNode patternNode) {
        Expression pattern = scope.bindExpression(patternNode);
        boolean followsIndexOrder = columnType.isString()
                && columnType.family() == pattern.type().family()
                && IndexProbe.create(columnType, pattern, false) != null;
        return followsIndexOrder ? Optional.of(IntervalCondition.ofPattern(pattern)) : Optional.empty();
    }

    private Optional<IndexProbe> createProbe(SqlType columnType, ExpressionNode operand, boolean isEquality) {
        return Optional.ofNullable(IndexProbe.create(columnType, scope.bindExpression(operand), isEquality));
    }

    /**
     * If {@code node} is a column of this block, restricts it by the condition that {@code factory} makes for its type.
     */
    private Restriction restrictColumn(ExpressionNode node, Function<SqlType, Optional<KeyCondition>> factory) {
        TableColumn column = node instanceof ExpressionNode.ColumnReference
                ? scope.findColumn(node)
                : new IndexedExpressions(scope).findColumn(node);
        if (column == null) {
            return Restriction.NONE;
        }
        RowValue value = column.toValue();
        BlockScope.Tracked<Optional<KeyCondition>> tracked = scope.trackDependencies(() -> factory.apply(value.type()));
        return tracked.value()
                .map(condition -> Restriction.of(new ColumnPredicate(value.index(), condition, tracked.dependencies())))
                .orElse(Restriction.NONE);
    }
}
