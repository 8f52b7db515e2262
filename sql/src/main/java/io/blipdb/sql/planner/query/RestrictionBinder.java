package io.blipdb.sql.planner.query;

import com.google.common.collect.Lists;
import io.blipdb.sql.executor.scan.IndexProbe;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.ComparisonOperands;
import io.blipdb.sql.expression.operator.InLists;
import io.blipdb.sql.expression.operator.ListedStrings;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.UnaryOperator;
import io.blipdb.sql.planner.optimizer.ColumnPredicate;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Restriction;
import io.blipdb.sql.planner.optimizer.SubqueryPlanner;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives from a bound condition what an index can evaluate. */
final class RestrictionBinder {
    private final BlockScope scope;

    RestrictionBinder(BlockScope scope) {
        this.scope = scope;
    }

    Restriction deriveRestriction(ExpressionNode node) {
        return changesIndexedCollation(node) ? Restriction.NONE : restrictCondition(node);
    }

    /**
     * Returns whether the test {@code node} may compare a functional key part in another collation than its own. Its
     * expression can be coercible, like JSON text, whereas an index probe assumes the precedence of a column.
     */
    private boolean changesIndexedCollation(ExpressionNode node) {
        if (node instanceof ExpressionNode.Logical
                || node instanceof ExpressionNode.Unary
                || node instanceof ExpressionNode.IsNull) {
            return false;
        }
        List<ExpressionNode> operands = ExpressionNodes.getChildren(node).stream()
                .flatMap(child -> ConditionBinder.getElements(child).stream())
                .toList();
        for (ExpressionNode operand : operands) {
            if (operand instanceof ExpressionNode.ColumnReference
                    || operand instanceof ExpressionNode.Literal
                    || operand instanceof ExpressionNode.Parameter
                    || operand instanceof ExpressionNode.LocalVariable
                    || new IndexedExpressions(scope).findColumn(operand) == null) {
                continue;
            }
            Expression indexed = scope.bindExpression(operand);
            if (indexed.coercibility().yieldsToColumn()
                    && (SubqueryBinder.isSubquery(node)
                            || Coercions.resolveResultCollation(
                                            operands.stream()
                                                    .map(scope::bindExpression)
                                                    .toList(),
                                            indexed.type().collation())
                                    != indexed.type().collation())) {
                return true;
            }
        }
        return false;
    }

    private Restriction restrictCondition(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Logical logical
            when logical.operator() == LogicalOperator.AND ->
                Restriction.ofAll(Lists.transform(logical.operands(), this::deriveRestriction));
            case ExpressionNode.Logical logical
            when logical.operator() == LogicalOperator.OR -> restrictDisjunction(logical.operands());
            case ExpressionNode.Unary(UnaryOperator operator, ExpressionNode operand)
            when operator == UnaryOperator.NOT -> {
                ExpressionNode negated = Negations.pushNegation(operand);
                yield negated == null ? Restriction.NONE : deriveRestriction(negated);
            }
            case ExpressionNode.Exists(Query query) ->
                scope.getSubqueryBinder()
                        .getPlanner(query)
                        .createSemiJoinPlanner()
                        .deriveRestriction();
            case ExpressionNode.Comparison comparison
            when !SubqueryBinder.isSubquery(node) ->
                restrictComparison(comparison.operator(), comparison.left(), comparison.right());
            case ExpressionNode.Between between -> restrictBetween(between);
            case ExpressionNode.InList in -> restrictInList(in);
            case ExpressionNode.InSubquery in when !in.negated() -> restrictMembership(in.operand(), in.query());
            case ExpressionNode.QuantifiedComparison any
            when !any.all() && any.operator() == ComparisonOperator.EQUAL ->
                restrictMembership(any.operand(), any.query());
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

    /** A constant operand, as in {@code ? IS NULL OR a = ?}, switches the restriction of the others off. */
    private Restriction restrictDisjunction(List<ExpressionNode> operands) {
        List<Restriction> restrictions = new ArrayList<>();
        List<Expression> guards = new ArrayList<>();
        for (ExpressionNode operand : operands) {
            Restriction restriction = deriveRestriction(operand);
            if (restriction.isEmpty()) {
                // A subquery may be expensive, and is not needed if another operand holds.
                Conjunct.Operand guard = ExpressionNodes.containsMatch(operand, SubqueryBinder::isSubquery)
                        ? null
                        : scope.bindOperand(operand);
                if (guard == null || guard.dependencies() != Dependencies.NONE) {
                    return Restriction.NONE;
                }
                guards.add(guard.expression());
            } else {
                restrictions.add(restriction);
            }
        }
        if (restrictions.isEmpty()) {
            return Restriction.NONE;
        }
        Restriction any = Restriction.ofAny(restrictions);
        return guards.isEmpty() ? any : any.addGuard(Logic.createOr(guards));
    }

    private Restriction restrictMembership(ExpressionNode operand, Query query) {
        SubqueryPlanner planner = scope.getSubqueryBinder().getPlanner(query);
        List<ExpressionNode> operands = ConditionBinder.getElements(operand);
        return Restriction.ofAll(IntStream.range(0, operands.size())
                .mapToObj(index -> restrictColumn(operands.get(index), type -> planner.createKeyCondition(index, type)))
                .toList());
    }

    private Restriction restrictComparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) {
        List<ExpressionNode> leftElements = ConditionBinder.getElements(left);
        List<ExpressionNode> rightElements = ConditionBinder.getElements(right);
        if (operator == ComparisonOperator.NOT_EQUAL) {
            return leftElements.size() == 1
                    ? retainConstantPredicates(restrictScalars(operator, left, right))
                    : Restriction.NONE;
        }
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

    /** An exclusion admits most rows, so it must not turn a hash join into index lookups. */
    private static Restriction retainConstantPredicates(Restriction restriction) {
        return restriction.retainPredicates(predicate -> predicate.dependencies() == Dependencies.NONE);
    }

    private Restriction restrictScalars(ComparisonOperator operator, ExpressionNode left, ExpressionNode right) {
        return Restriction.ofAll(List.of(
                restrictColumn(left, type -> createComparisonCondition(operator, type, right, false)),
                restrictColumn(right, type -> createComparisonCondition(operator, type, left, true))));
    }

    private Restriction restrictBetween(ExpressionNode.Between between) {
        Expression tested = scope.bindExpression(between.operand());
        if (tested.type().isString()) {
            List<Expression> limits =
                    List.of(scope.bindExpression(between.low()), scope.bindExpression(between.high()));
            // One limit can set the type of the comparison with the other, which an index does not follow.
            if (limits.stream().anyMatch(limit -> limit.type().isNumeric())
                    || !ListedStrings.comparesPairwise(tested, limits)) {
                return Restriction.NONE;
            }
        }
        ExpressionNode operand = between.operand();
        boolean isInside = !between.negated();
        Restriction low =
                restrictColumn(operand, type -> createBound(type, bindLimit(between.low(), type), isInside, isInside));
        Restriction high = restrictColumn(
                operand, type -> createBound(type, bindLimit(between.high(), type), !isInside, isInside));
        return isInside
                ? Restriction.ofAll(List.of(
                        low,
                        restrictLimit(between.low(), operand, false),
                        high,
                        restrictLimit(between.high(), operand, true)))
                : retainConstantPredicates(Restriction.ofAny(List.of(low, high)));
    }

    /** Restricts a column that is a {@code limit} of BETWEEN by the tested {@code operand}. */
    private Restriction restrictLimit(ExpressionNode limit, ExpressionNode operand, boolean isLower) {
        return restrictColumn(
                limit,
                type -> createBound(
                        type,
                        ComparisonOperands.keepOwnType(bindLimit(operand, type), new RowValue(0, type, true)),
                        isLower,
                        true));
    }

    private Expression bindLimit(ExpressionNode limit, SqlType columnType) {
        return ComparisonOperands.prepareListedOperand(scope.bindExpression(limit), new RowValue(0, columnType, true));
    }

    private static Optional<KeyCondition> createBound(
            SqlType columnType, Expression value, boolean isLower, boolean inclusive) {
        return Optional.ofNullable(IndexProbe.create(columnType, value, false))
                .map(probe -> IntervalCondition.ofBound(probe, isLower, inclusive));
    }

    private Restriction restrictInList(ExpressionNode.InList in) {
        if (in.operand() instanceof ExpressionNode.RowConstructor) {
            return in.negated()
                    ? Restriction.NONE
                    : Restriction.ofAny(in.values().stream()
                            .map(row -> restrictComparison(ComparisonOperator.EQUAL, in.operand(), row))
                            .toList());
        }
        Restriction restriction = restrictColumn(in.operand(), type -> {
            RowValue column = new RowValue(0, type, true);
            List<Expression> values =
                    in.values().stream().map(scope::bindExpression).toList();
            if (!ListedStrings.comparesPairwise(column, values)) {
                return Optional.empty();
            }
            List<IndexProbe> probes = InLists.prepareValues(column, values).stream()
                    .flatMap(value -> Stream.ofNullable(IndexProbe.create(type, value, true)))
                    .map(this::adaptToTimeZone)
                    .toList();
            return probes.size() == in.values().size()
                    ? Optional.of(
                            in.negated() ? IntervalCondition.ofExclusion(probes) : new PointCondition.AnyOf(probes))
                    : Optional.empty();
        });
        return in.negated() ? retainConstantPredicates(restriction) : restriction;
    }

    private Optional<KeyCondition> createComparisonCondition(
            ComparisonOperator operator, SqlType columnType, ExpressionNode operand, boolean isColumnOnRight) {
        boolean isLower = isColumnOnRight
                == (operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL);
        return switch (operator) {
            case EQUAL -> createProbe(columnType, operand, true).map(probe -> new PointCondition.AnyOf(List.of(probe)));
            case NULL_SAFE_EQUAL -> createProbe(columnType, operand, true).map(PointCondition.NullSafe::new);
            case NOT_EQUAL ->
                createProbe(columnType, operand, true).map(probe -> IntervalCondition.ofExclusion(List.of(probe)));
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
        return Optional.ofNullable(IndexProbe.create(columnType, scope.bindExpression(operand), isEquality))
                .map(this::adaptToTimeZone);
    }

    private IndexProbe adaptToTimeZone(IndexProbe probe) {
        return probe.adaptToTimeZone(scope.getState().getContext().hasOffsetTransitions());
    }

    /**
     * If {@code node} is a column of this block, restricts it by the condition that {@code factory} makes for its type.
     */
    private Restriction restrictColumn(ExpressionNode node, Function<SqlType, Optional<KeyCondition>> factory) {
        TableColumn column = node instanceof ExpressionNode.ColumnReference
                ? scope.findColumn(node)
                : new IndexedExpressions(scope).findColumn(node);
        if (column == null
                || !scope.isReadUnchanged(column)
                || column.toValue().coercibility().yieldsToColumn()) {
            return Restriction.NONE;
        }
        RowValue value = column.toValue();
        BlockScope.Tracked<Optional<KeyCondition>> tracked = scope.trackDependencies(() -> factory.apply(value.type()));
        return tracked.value()
                .map(condition -> Restriction.of(new ColumnPredicate(value.index(), condition, tracked.dependencies())))
                .orElse(Restriction.NONE);
    }
}
