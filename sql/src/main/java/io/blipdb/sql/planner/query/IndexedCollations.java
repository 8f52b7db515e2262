package io.blipdb.sql.planner.query;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LogicalOperator;
import io.blipdb.sql.parser.tree.UnaryOperator;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.Collation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a condition compares an expression with constants, MySQL substitutes an indexed generated column that has this
 * expression. Coercible text, such as that of {@code ->>}, then has the collation and the coercibility of the column.
 */
final class IndexedCollations {
    private final BlockScope scope;
    private final IdentityHashMap<ExpressionNode, Collation> collationsByOperand = new IdentityHashMap<>();

    IndexedCollations(BlockScope scope) {
        this.scope = scope;
    }

    /** Records the substituted operands of {@code condition}, which is a WHERE clause or the ON clause of an inner join. */
    void recordOperands(ExpressionNode condition) {
        switch (condition) {
            case ExpressionNode.Logical logical
            when logical.operator() != LogicalOperator.XOR -> logical.operands().forEach(this::recordOperands);
            case ExpressionNode.Unary unary
            when unary.operator() == UnaryOperator.NOT -> {
                ExpressionNode negated = Negations.pushNegation(unary.operand());
                if (negated != null) {
                    recordOperands(negated);
                }
            }
            case ExpressionNode.Comparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right)
            when operator != ComparisonOperator.NOT_EQUAL && operator != ComparisonOperator.NULL_SAFE_EQUAL -> {
                recordOperand(left, List.of(right));
                recordOperand(right, List.of(left));
            }
            case ExpressionNode.Between between ->
                recordOperand(between.operand(), List.of(between.low(), between.high()));
            case ExpressionNode.InList in
            when !in.negated() || in.values().size() > 1 -> recordOperand(in.operand(), in.values());
            default -> {}
        }
    }

    /** Binds {@code node} if it is a recorded operand, and otherwise returns null. */
    @Nullable
    Expression bindIfRecorded(ExpressionNode node) {
        Collation collation = collationsByOperand.remove(node);
        if (collation == null) {
            return null;
        }
        Expression text = scope.bindExpression(node);
        collationsByOperand.put(node, collation);
        return Derivation.of(text.type().withCollation(collation))
                .withInheritedNullability()
                .withCoercibility(Coercibility.IMPLICIT)
                .build(List.of(text), text::evaluate);
    }

    /** Records the select item {@code node} in {@code slot}, for the conditions of a block into which MySQL merges this one. */
    void recordOutput(ExpressionNode node, Conjunct.Operand bound, int slot) {
        Collation collation = findCollation(node, () -> bound);
        if (collation != null) {
            scope.getState().getIndexedCollationsBySlot().put(slot, collation);
        }
    }

    private void recordOperand(ExpressionNode operand, List<ExpressionNode> comparedValues) {
        Collation collation = findCollation(operand, () -> scope.bindOperand(operand));
        if (collation != null && comparedValues.stream().allMatch(this::isNonNumericConstant)) {
            collationsByOperand.put(operand, collation);
        }
    }

    /** Returns the collation of the indexed column that can be substituted for {@code operand}, or null. */
    private @Nullable Collation findCollation(ExpressionNode operand, Supplier<Conjunct.Operand> binding) {
        if (operand instanceof ExpressionNode.ColumnReference) {
            List<TableColumn> matches = scope.findMatches(operand);
            return matches.size() == 1
                            && matches.getFirst().table().getRelation().isMerged()
                    ? scope.getState()
                            .getIndexedCollationsBySlot()
                            .get(matches.getFirst().toValue().index())
                    : null;
        }
        if (!ExpressionNodes.containsMatch(operand, ExpressionNode.ColumnReference.class::isInstance)) {
            return null;
        }
        for (SourceTable source : scope.getNamespace().tables()) {
            if (source.getRelation() instanceof StoredRelation stored && source.getView() == null) {
                for (Column column : stored.listIndexedColumns()) {
                    if (isSubstitute(source, column, operand, binding)) {
                        return column.type().collation();
                    }
                }
            }
        }
        return null;
    }

    private boolean isNonNumericConstant(ExpressionNode node) {
        Conjunct.Operand bound = scope.bindOperand(node);
        return bound.dependencies() == Dependencies.NONE
                && !bound.expression().type().isNumeric();
    }

    private boolean isSubstitute(
            SourceTable source, Column column, ExpressionNode operand, Supplier<Conjunct.Operand> binding) {
        String definitionText = column.source().expression();
        if (definitionText == null || !column.isGenerated() || !column.type().isString()) {
            return false;
        }
        ExpressionNode definition = SqlParser.parseExpression(definitionText);
        boolean isExactMatch = matchesDefinition(source, operand, definition);
        if (!isExactMatch && !matchesDefinition(source, operand, removeConversions(definition))) {
            return false;
        }
        Conjunct.Operand bound = binding.get();
        Expression text = bound.expression();
        Collation collation = column.type().collation();
        return bound.dependencies() == source.getMask()
                && text.type().isString()
                && text.coercibility().yieldsToColumn()
                && (isExactMatch
                        ? text.type().collation().getCharacterSet() == collation.getCharacterSet()
                        : text.type().collation().getId() == collation.getId());
    }

    /** The unqualified names in {@code definition} denote columns of {@code source}, even if other tables have them too. */
    private boolean matchesDefinition(SourceTable source, ExpressionNode operand, ExpressionNode definition) {
        Namespace enclosing = scope.getNamespace();
        scope.setNamespace(Namespace.of(source));
        // MySQL's dumps add a character set introducer to each string literal.
        boolean isMatch = new NodeEquivalence(scope, true).areEquivalent(operand, definition);
        scope.setNamespace(enclosing);
        return isMatch;
    }

    private static ExpressionNode removeConversions(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Collate collate -> removeConversions(collate.operand());
            case ExpressionNode.Cast cast -> removeConversions(cast.operand());
            default -> node;
        };
    }
}
