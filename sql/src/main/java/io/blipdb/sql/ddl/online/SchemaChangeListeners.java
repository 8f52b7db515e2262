package io.blipdb.sql.ddl.online;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.planner.PlanningContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the pending schema changes that the writers of a table take part in. */
public final class SchemaChangeListeners implements RowChangeListener {
    private final List<RowChangeListener> listeners;

    private SchemaChangeListeners(List<RowChangeListener> listeners) {
        this.listeners = listeners;
    }

    /** Returns the listener for writes of {@code table}, or null in the usual case that none is needed. */
    public static @Nullable RowChangeListener create(Table table, PlanningContext context) {
        List<RowChangeListener> listeners = new ArrayList<>();
        for (Table changingTable : context.getCatalog().getChangingTables()) {
            ChangePlan plan = new ChangePlan(changingTable, context.getCatalog());
            if (changingTable.getQualifiedName().equals(table.getQualifiedName())) {
                listeners.add(plan);
            }
            for (PendingForeignKey foreignKey : plan.getValidator().getForeignKeys()) {
                if (foreignKey.getParentName().equals(table.getQualifiedName())) {
                    listeners.add(foreignKey);
                }
            }
        }
        return listeners.isEmpty() ? null : new SchemaChangeListeners(listeners);
    }

    @Override
    public void onRowChange(
            StatementContext context, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        for (RowChangeListener listener : listeners) {
            listener.onRowChange(context, oldRow, newRow);
        }
    }

    @Override
    public boolean observesColumn(int columnPosition) {
        return listeners.stream().anyMatch(listener -> listener.observesColumn(columnPosition));
    }
}
