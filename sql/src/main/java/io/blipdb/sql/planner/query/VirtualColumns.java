package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.planner.optimizer.TableColumn;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Virtual columns are stored. One is computed again when it is read if its value depends on the reader's time zone, or
 * if an earlier release may have stored another. The stored value remains readable if this release refuses its expression.
 */
final class VirtualColumns {
    private VirtualColumns() {}

    static boolean isComputedOnRead(TableColumn column) {
        Table table = column.table().getTable();
        if (table == null) {
            return false;
        }
        Column definition = table.getColumns().get(column.position());
        return definition.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL
                && (SessionDependencies.dependsOnTimeZone(definition, table)
                        || OutdatedValues.mayBeOutdated(definition, table))
                && (!OutdatedValues.awaitsMigration(table)
                        || OutdatedValues.findBindingError(definition, table) == null);
    }

    /** Binds the expression of {@code column}, with {@code columnBinder} for the columns that it reads. */
    static Expression bindColumn(TableColumn column, Function<TableColumn, Expression> columnBinder) {
        Table table = requireNonNull(column.table().getTable());
        Column definition = table.getColumns().get(column.position());
        Scope scope = node -> node instanceof ExpressionNode.ColumnReference reference
                ? columnBinder.apply(new TableColumn(column.table(), table.findColumnPosition(reference.name())))
                : null;
        Expression value = TableExpressions.bindSource(definition, scope);
        // The primary key is NULL only in the rows that an outer join adds, where the column is NULL too.
        TableColumn keyColumn = new TableColumn(
                column.table(), table.getPrimaryIndex().getColumnPositions().getFirst());
        keyColumn.markRead();
        Expression key = keyColumn.toValue();
        ColumnAssigner assigner = new ColumnAssigner(definition.name(), definition.type());
        List<Expression> operands = new ArrayList<>(List.of(key, value));
        boolean isOutdated = OutdatedValues.mayBeOutdated(definition, table);
        Expression stored = column.toValue();
        if (isOutdated) {
            column.markRead();
            operands.add(stored);
        }
        return Derivation.of(definition.type())
                .withNullable(stored.nullable())
                .withCoercibility(Coercibility.IMPLICIT)
                .build(operands, (row, context) -> {
                    try {
                        return key.evaluate(row, context) == null
                                ? null
                                : assigner.assign(value.evaluate(row, context), value.type(), 1, context);
                    } catch (SqlException error) {
                        if (isOutdated && !error.isTransient()) {
                            return stored.evaluate(row, context);
                        }
                        throw error;
                    }
                });
    }
}
