package io.blipdb.sql.planner.query;

import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.CollationVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails an UPDATE or DELETE at a row that its WHERE clause selects only under {@link CollationVersion#VERSION_1}. Skipping
 * the row instead would silently omit the write of a row that a query with the same condition returns.
 */
record MigratedConditionCheck(RowSource input, List<Condition> conditions) implements RowSource {
    /** One conjunct, bound with the current collations of its table and with those after the migration. */
    record Condition(Expression current, Expression migrated) {}

    /** Adds the conjuncts of {@code where} that are deterministic, and read text of a single table that is not migrated. */
    static void addConditions(ExpressionNode where, BlockScope scope, List<Condition> conditions) {
        if (where instanceof ExpressionNode.Logical logical && logical.operator() == LogicalOperator.AND) {
            logical.operands().forEach(operand -> addConditions(operand, scope, conditions));
        } else if (ExpressionNodes.containsMatch(where, node -> isUnmigratedColumn(node, scope))
                && !ExpressionNodes.containsMatch(
                        where,
                        node -> SubqueryBinder.isSubquery(node)
                                || scope.isChangingVariable(node)
                                || node instanceof ExpressionNode.UserVariableAssignment)) {
            Conjunct.Operand current = scope.bindOperand(where);
            if (Long.bitCount(current.dependencies() & Dependencies.TABLES) == 1
                    && (current.dependencies() & Dependencies.VOLATILE) == 0) {
                var binder = new ExpressionBinder(scope.getState().getContext(), new MigratedScope(scope));
                conditions.add(new Condition(current.expression(), binder.bind(where)));
            }
        }
    }

    private static boolean isUnmigratedColumn(ExpressionNode node, BlockScope scope) {
        List<TableColumn> matches =
                node instanceof ExpressionNode.ColumnReference ? scope.findMatches(node) : List.of();
        return matches.size() == 1
                && matches.getFirst().toValue().type().collation().isSuperseded();
    }

    /** Gives the columns of {@code scope} the collations that they have after the migration. */
    private record MigratedScope(BlockScope scope) implements Scope {
        @Override
        public @Nullable Expression bindSpecial(ExpressionNode node) {
            Expression bound = scope.bindSpecial(node);
            return bound == null || !isUnmigratedColumn(node, scope)
                    ? bound
                    : Derivation.of(bound.type().atCollationVersion(CollationVersion.VERSION_2))
                            .withInheritedNullability()
                            .withCoercibility(bound.coercibility())
                            .build(List.of(bound), bound::evaluate);
        }

        @Override
        public boolean isJsonText(ExpressionNode node) {
            return scope.isJsonText(node);
        }
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> {
            for (Condition condition : conditions) {
                if (!condition.migrated().isTrue(frame, context)
                        && condition.current().isTrue(frame, context)) {
                    throw SqlException.unsupported(
                            "writing a row that matches the WHERE clause only in the collations of release 0.1.0");
                }
            }
            return consumer.acceptRow();
        });
    }
}
