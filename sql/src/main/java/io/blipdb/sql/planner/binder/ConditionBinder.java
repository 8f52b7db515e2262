package io.blipdb.sql.planner.binder;

import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.JoinGroup;
import io.blipdb.sql.planner.optimizer.Restriction;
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
        if (!ExpressionNodes.containsMatch(node, SubqueryBinder::isSubquery)) {
            slotsByConjunct.put(conjunct, scope.takeBoundSlots());
        }
        if (tested != null) {
            tested.table().getRelation().markColumnTested(tested.position(), conjunct);
        }
        conjuncts.add(conjunct);
    }

    /** Offers the conjuncts of the complete {@code joins} to its views and derived tables. */
    void offerConditions(JoinGroup joins) {
        joins.offerConditions(slotsByConjunct);
    }

    private Conjunct bindConjunct(ExpressionNode node) {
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
        Restriction restriction = new RestrictionBinder(scope).deriveRestriction(node);
        return new Conjunct(
                condition.expression(),
                condition.dependencies(),
                restriction,
                equality,
                isEquivalent(node, restriction));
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
