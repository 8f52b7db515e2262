package io.blipdb.sql.planner.optimizer;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.Values;

/** The column at the zero-based {@code position} of a table in a FROM clause. */
public record TableColumn(SourceTable table, int position) {
    public ResultColumn getDescription() {
        return table.getRelation().getColumns().get(position).description();
    }

    public String getName() {
        UpdatableView view = table.getView();
        return requireNonNullElse(
                view == null ? null : view.findColumnName(position),
                getDescription().name());
    }

    /** Returns the name as error messages show it. */
    public String getQualifiedName() {
        return (table.getDatabaseName() == null ? "" : table.getDatabaseName() + ".") + table.getAlias() + "."
                + getName();
    }

    public Column.Visibility getVisibility() {
        UpdatableView view = table.getView();
        if (view != null) {
            return view.findColumnName(position) == null ? Column.Visibility.HIDDEN : Column.Visibility.VISIBLE;
        }
        Table baseTable = table.getTable();
        return baseTable == null
                ? Column.Visibility.VISIBLE
                : baseTable.getColumns().get(position).visibility();
    }

    /** Returns whether {@code *} includes the column. */
    public boolean isVisible() {
        return getVisibility() == Column.Visibility.VISIBLE;
    }

    public void markRead() {
        table.getRelation().markColumnRead(position);
    }

    public RowValue toValue() {
        RowValue value = table.getRelation().getColumns().get(position).toValue();
        return new RowValue(
                value.index(),
                value.type(),
                value.nullable() || table.isOuterJoined(),
                value.coercibility(),
                table.getRelation().findLazyValue(position));
    }

    /** Binds {@code DEFAULT(column)}. */
    public Expression bindDefault() {
        Table baseTable = table.getTable();
        if (baseTable == null) {
            throw SqlException.unsupported("DEFAULT() of a view or derived table");
        }
        Column column = baseTable.getColumns().get(position);
        if (column.source().isCurrentTimestamp(column.type())) {
            return new Constant(column.nullable() ? null : Values.getImplicitDefault(column.type()), column.type());
        }
        if (column.source().expression() != null) {
            throw new SqlException(ErrorCode.DEFAULT_AS_VAL_GENERATED);
        }
        if (column.lacksDefault()) {
            throw new SqlException(ErrorCode.NO_DEFAULT_FOR_FIELD, column.name());
        }
        return new Constant(
                column.isAutoIncrement() ? Values.getImplicitDefault(column.type()) : column.decodeConstantDefault(),
                column.type());
    }
}
