package io.blipdb.sql.planner;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.expression.RowValue;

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

    public RowValue toValue() {
        RowValue value = table.getRelation().getColumns().get(position).toValue();
        return table.isOuterJoined() ? new RowValue(value.index(), value.type(), true) : value;
    }
}
