package io.blipdb.sql.planner.query;

import io.blipdb.sql.expression.CaseSelection;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.UserVariableValue;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;

/** Gives the select items of a block the types and scales that they have in MySQL's temporary table for that block, if it has one. */
final class ItemTypes {
    private final BlockScope scope;
    private final boolean isClientBlock;
    private final boolean keepsBranchScales;
    private final boolean hasWindow;
    private final boolean isMaterialized;
    private final boolean storesExtrema;

    /** {@code nodes} are the select items of {@code select} and the keys of its ORDER BY. */
    ItemTypes(BlockScope scope, QueryBody.Select select, List<ExpressionNode> nodes) {
        PlanningState state = scope.getState();
        this.scope = scope;
        isClientBlock = state.isClientBlock(select);
        // The temporary tables for DISTINCT, grouping and windows give each column one scale.
        keepsBranchScales =
                isClientBlock && !select.distinct() && select.groupBy().isEmpty();
        hasWindow = nodes.stream()
                .anyMatch(node -> ExpressionNodes.containsMatch(node, ExpressionNode.WindowCall.class::isInstance));
        isMaterialized = state.isDerivedTable(select) && state.roundsResultsOf(select);
        storesExtrema = isMaterialized || (!isClientBlock && !select.groupBy().isEmpty());
    }

    /** Returns whether the DECIMAL {@code selection} displays the scale of its selected branch. */
    boolean keepsBranchScales(CaseSelection selection) {
        return keepsBranchScales && (!hasWindow || selection.variability().isFixedInStatement());
    }

    /** Converts {@code value}, which is the bound item {@code node}. MIN or MAX of a column has that column's type. */
    Expression convertItem(ExpressionNode node, Expression value) {
        SqlType type = value.type();
        if (isClientBlock && value instanceof UserVariableValue variable && variable.isUnset()) {
            // The client receives the text of an unset variable with a binary type.
            return Derivation.of(SqlType.LONGBLOB)
                    .apply(Operand.asValue(value), (text, context) -> Conversions.toBytes(text, type, context));
        }
        if (!type.isNumeric() || node instanceof ExpressionNode.ColumnReference) {
            return value;
        }
        ExpressionNode argument = node instanceof ExpressionNode.AggregateCall call && isExtremum(call)
                ? call.arguments().getFirst()
                : null;
        if (argument instanceof ExpressionNode.ColumnReference) {
            TableColumn column = storesExtrema ? scope.findColumn(argument) : null;
            SqlType columnType = column == null ? type : column.getDescription().type();
            return columnType.equals(columnType.withoutZerofill()) ? value : Coercions.coerceTo(value, columnType);
        }
        if (isMaterialized && type.kind() == TypeKind.BIT) {
            return Coercions.coerceTo(value, SqlType.BIGINT_UNSIGNED);
        }
        return isMaterialized && argument != null && type.kind() == TypeKind.FLOAT
                ? Coercions.coerceTo(value, Coercions.getNumericType(type))
                : value;
    }

    static boolean isExtremum(ExpressionNode.AggregateCall call) {
        return call.name().equalsIgnoreCase("MIN") || call.name().equalsIgnoreCase("MAX");
    }
}
