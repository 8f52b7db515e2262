package io.blipdb.sql.planner.query;

import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.TextConversion;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Restriction;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.Map;
import java.util.Optional;

/**
 * Makes {@code name = LOWER(?)} and {@code name LIKE CONCAT(?, '%')} find no row if the column is indexed and its character
 * set lacks a character of the parameter. Elsewhere such a parameter is an error, which MySQL reports only for a row that it reads.
 */
record LookupKeyGuards(BlockScope scope) {
    /** Returns the conjunct that accompanies the already bound {@code conjunct}, if that is such a search. */
    Optional<Conjunct> createGuard(ExpressionNode conjunct) {
        return switch (conjunct) {
            case ExpressionNode.Comparison(var operator, var left, var right)
            when operator == ComparisonOperator.EQUAL ->
                createGuard(conjunct, left, right).or(() -> createGuard(conjunct, right, left));
            case ExpressionNode.Like like
            when !like.negated() && !startsWithWildcard(like.pattern()) ->
                createGuard(conjunct, like.operand(), like.pattern());
            default -> Optional.empty();
        };
    }

    private Optional<Conjunct> createGuard(ExpressionNode conjunct, ExpressionNode operand, ExpressionNode keyNode) {
        if (!(keyNode instanceof ExpressionNode.FunctionCall) || !isIndexedColumn(operand)) {
            return Optional.empty();
        }
        Map<Integer, TextConversion> conversions = TextConversion.findConversions(
                conjunct, node -> scope.bindExpression(node).type());
        if (conversions.isEmpty()) {
            return Optional.empty();
        }
        Conjunct.Operand key = scope.bindOperand(keyNode);
        if (key.dependencies() != Dependencies.NONE) {
            return Optional.empty();
        }
        conversions.forEach(scope.getState().getContext().getParameterDerivation()::markLookupKey);
        if (key.expression().type().family() != TypeFamily.STRING) {
            return Optional.empty();
        }
        // Without the guard, a collation could take the missing character for U+FFFD or a question mark.
        CharacterSet characterSet = conversions.values().iterator().next().target();
        Expression isRepresentable = Derivation.of(SqlType.PREDICATE)
                .apply(
                        Operand.asValue(key.expression()),
                        (text, _) -> Logic.toValue(
                                characterSet.replaceUnsupported((String) text).equals(text)));
        return Optional.of(new Conjunct(isRepresentable, Dependencies.NONE, Restriction.NONE, null, false));
    }

    private boolean isIndexedColumn(ExpressionNode node) {
        TableColumn column = scope.findColumn(node);
        return column != null
                && column.table().getRelation() instanceof StoredRelation stored
                && stored.listIndexedColumns()
                        .contains(stored.getTable().getColumns().get(column.position()));
    }

    private static boolean startsWithWildcard(ExpressionNode pattern) {
        return pattern instanceof ExpressionNode.FunctionCall call
                && !call.arguments().isEmpty()
                && call.arguments().getFirst() instanceof ExpressionNode.Literal(var _, String text)
                && (text.startsWith("%") || text.startsWith("_"));
    }
}
