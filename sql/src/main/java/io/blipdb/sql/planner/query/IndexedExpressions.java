package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** Matches the expressions of a condition with the functional key parts of the tables in {@code scope}. */
record IndexedExpressions(BlockScope scope) {
    /** Returns the hidden column that holds exactly the value of {@code node}, or null. */
    @Nullable
    TableColumn findColumn(ExpressionNode node) {
        for (SourceTable source : scope.getNamespace().tables()) {
            Table table = source.getTable();
            // An expression over a NULL-extended row need not be NULL.
            if (table == null || source.isOuterJoined() || source.getView() != null) {
                continue;
            }
            for (int position = table.getDeclaredColumns().size();
                    position < table.getColumns().size();
                    position++) {
                if (holdsValue(source, table.getColumns().get(position), node)) {
                    source.getRelation().markColumnRead(position);
                    return new TableColumn(source, position);
                }
            }
        }
        return null;
    }

    private boolean holdsValue(SourceTable source, Column column, ExpressionNode node) {
        String text = column.source().expression();
        // A computed fraction can have more digits than its stored form.
        boolean isRounded = column.type().isNumeric() && column.type().scale() > 0;
        return text != null
                && !isRounded
                && new NodeEquivalence(scope).areEquivalent(node, SqlParser.parseExpression(text))
                && !ExpressionNodes.containsMatch(
                        node,
                        operand -> operand instanceof ExpressionNode.ColumnReference && !isColumnOf(operand, source))
                && !OutdatedValues.mayBeOutdated(column, requireNonNull(source.getTable()))
                && !SessionDependencies.dependsOnTimeZone(column, requireNonNull(source.getTable()))
                && SessionDependencies.findSettings(column).isEmpty()
                && hasSameOrder(scope.bindExpression(node).type(), column.type());
    }

    private boolean isColumnOf(ExpressionNode node, SourceTable source) {
        TableColumn column = scope.findColumn(node);
        return column != null && column.table().equals(source);
    }

    private static boolean hasSameOrder(SqlType left, SqlType right) {
        return left.family() == right.family()
                && left.collation().getId() == right.collation().getId();
    }
}
