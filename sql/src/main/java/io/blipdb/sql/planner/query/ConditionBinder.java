package io.blipdb.sql.planner.query;

import io.blipdb.sql.executor.subquery.UncorrelatedValue;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.ImpliedCondition;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.JoinGroup;
import io.blipdb.sql.planner.optimizer.Restriction;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a WHERE or ON condition into conjuncts, and derives from each what an index or a hash join can use. */
final class ConditionBinder {
    private final BlockScope scope;
    private final IdentityHashMap<Conjunct, BitSet> slotsByConjunct = new IdentityHashMap<>();

    ConditionBinder(BlockScope scope) {
        this.scope = scope;
    }

    void addConjuncts(ExpressionNode node, List<Conjunct> conjuncts) {
        if (node instanceof ExpressionNode.Logical logical && logical.operator() == LogicalOperator.AND) {
            logical.operands().forEach(operand -> addConjuncts(operand, conjuncts));
            return;
        }
        TableColumn tested = findTestedColumn(node);
        scope.setDeferredColumn(tested);
        scope.takeBoundSlots();
        Conjunct conjunct = bindConjunct(node);
        scope.setDeferredColumn(null);
        if (!ExpressionNodes.containsMatch(
                node, operand -> SubqueryBinder.isSubquery(operand) || scope.isChangingVariable(operand))) {
            slotsByConjunct.put(conjunct, scope.takeBoundSlots());
        }
        if (tested != null) {
            tested.table().getRelation().markColumnTested(tested.position(), conjunct);
        }
        conjuncts.add(conjunct);
        new LookupKeyGuards(scope).createGuard(node).ifPresent(conjuncts::add);
        if (node instanceof ExpressionNode.Logical logical
                && logical.operator() == LogicalOperator.OR
                && Long.bitCount(conjunct.dependencies() & Dependencies.TABLES) > 1
                && (conjunct.dependencies() & Dependencies.VOLATILE) == 0) {
            addTableConditions(logical.operands(), conjunct.dependencies(), conjuncts);
        }
    }

    /**
     * Adds what a disjunction over several tables implies for each of them, so that rows are rejected before they are
     * joined: {@code (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)} implies {@code a.x = 1 OR a.x = 3}.
     */
    private void addTableConditions(List<ExpressionNode> alternatives, long dependencies, List<Conjunct> conjuncts) {
        for (SourceTable table : scope.getNamespace().tables()) {
            if ((table.getMask() & dependencies) == 0) {
                continue;
            }
            List<ExpressionNode> implied = alternatives.stream()
                    .map(alternative -> findTermsOf(table, alternative))
                    .takeWhile(terms -> !terms.isEmpty())
                    .<ExpressionNode>map(terms -> new ExpressionNode.Logical(LogicalOperator.AND, terms))
                    .toList();
            if (implied.size() == alternatives.size()) {
                // The disjunction has the restriction already, and a second one would count twice in the estimates.
                Conjunct.Operand condition = scope.bindOperand(new ExpressionNode.Logical(LogicalOperator.OR, implied));
                conjuncts.add(new Conjunct(
                        new ImpliedCondition(condition.expression()),
                        condition.dependencies(),
                        Restriction.NONE,
                        null,
                        false));
            }
        }
    }

    /** Returns the operands of the conjunction {@code node} that read only {@code table}. */
    private List<ExpressionNode> findTermsOf(SourceTable table, ExpressionNode node) {
        if (node instanceof ExpressionNode.Logical logical && logical.operator() == LogicalOperator.AND) {
            return logical.operands().stream()
                    .flatMap(operand -> findTermsOf(table, operand).stream())
                    .toList();
        }
        return !ExpressionNodes.containsMatch(node, SubqueryBinder::isSubquery)
                        && scope.bindOperand(node).dependencies() == table.getMask()
                ? List.of(node)
                : List.of();
    }

    /** Offers the conjuncts of the complete {@code joins} to its views and derived tables. */
    void offerConditions(JoinGroup joins) {
        joins.offerConditions(slotsByConjunct);
    }

    private Conjunct bindConjunct(ExpressionNode node) {
        scope.getSubqueryBinder().recordConjunct(node);
        Conjunct.Operand condition = scope.bindOperand(node);
        if ((condition.dependencies() & (Dependencies.TABLES | Dependencies.OUTER)) != 0) {
            scope.recordVariableComparison(node);
        }
        if (isConstantInitialization(node) || isSemiJoinGuard(node, condition)) {
            Expression value = new UncorrelatedValue(
                    condition.expression(), scope.getState().allocateSlot());
            return new Conjunct(value, Dependencies.NONE, Restriction.NONE, null, false);
        }
        if ((condition.dependencies() & Dependencies.TABLES) == 0
                && ExpressionNodes.containsMatch(node, scope::isChangingVariable)) {
            // Without this dependency, the condition would be evaluated once, before any assignment.
            scope.addDependencies(Dependencies.VOLATILE);
            return new Conjunct(
                    condition.expression(),
                    condition.dependencies() | Dependencies.VOLATILE,
                    Restriction.NONE,
                    null,
                    false);
        }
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
        Restriction restriction = new RestrictionBinder(scope).deriveRestriction(node);
        return new Conjunct(
                condition.expression(),
                condition.dependencies(),
                restriction,
                equality,
                isEquivalent(node, restriction));
    }

    /** Returns whether {@code condition} of a semijoin reads variables of the outer block, and no row. MySQL evaluates it once. */
    private boolean isSemiJoinGuard(ExpressionNode node, Conjunct.Operand condition) {
        return condition.dependencies() == Dependencies.NONE
                && ExpressionNodes.containsMatch(node, scope::isSemiJoinVariable)
                && !ExpressionNodes.containsMatch(node, scope::isChangingVariable);
    }

    /** Returns whether {@code node} only assigns and compares constants, like {@code 0 = (@n := 0)}. MySQL evaluates it once. */
    private static boolean isConstantInitialization(ExpressionNode node) {
        return ExpressionNodes.containsMatch(node, ExpressionNode.UserVariableAssignment.class::isInstance)
                && !ExpressionNodes.containsMatch(node, operand -> switch (operand) {
                    case ExpressionNode.UserVariableAssignment _,
                            ExpressionNode.Literal _,
                            ExpressionNode.Parameter _,
                            ExpressionNode.Unary _,
                            ExpressionNode.Arithmetic _,
                            ExpressionNode.Logical _,
                            ExpressionNode.IsNull _,
                            ExpressionNode.Comparison _ -> false;
                    default -> true;
                });
    }

    /** Returns whether {@code node} tests one plain column, and {@code restriction} has lost no part of that test. */
    private boolean isEquivalent(ExpressionNode node, Restriction restriction) {
        int predicateCount = restriction.alternatives().getFirst().size();
        if (node instanceof ExpressionNode.Exists(Query query)) {
            return predicateCount == 1
                    && scope.getSubqueryBinder()
                            .getPlanner(query)
                            .createSemiJoinPlanner()
                            .isRestrictionExact();
        }
        if (node instanceof ExpressionNode.InSubquery in
                && scope.getSubqueryBinder().getPlanner(in.query()).isCorrelated()) {
            return false;
        }
        return findTestedColumn(node) != null
                && !restriction.isDisjunction()
                && predicateCount == (node instanceof ExpressionNode.Between ? 2 : 1);
    }

    /** Returns the plain column on the left of a test that an index range can enforce, or null. */
    private @Nullable TableColumn findTestedColumn(ExpressionNode node) {
        ExpressionNode operand = switch (node) {
            case ExpressionNode.Comparison comparison
            when comparison.operator() != ComparisonOperator.NULL_SAFE_EQUAL -> comparison.left();
            case ExpressionNode.Between between -> between.operand();
            case ExpressionNode.InList in -> in.operand();
            case ExpressionNode.InSubquery in -> in.operand();
            case ExpressionNode.IsNull test -> test.operand();
            default -> null;
        };
        return operand == null ? null : scope.findColumn(operand);
    }

    /** Returns the elements of a row constructor, or any other node as a row of one element. */
    static List<ExpressionNode> getElements(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor row ? row.values() : List.of(node);
    }
}
