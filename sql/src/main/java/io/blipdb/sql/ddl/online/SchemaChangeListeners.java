package io.blipdb.sql.ddl.online;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.RowChangeListener;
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
    public static @Nullable RowChangeListener create(Table table, Catalog sessionCatalog) {
        // Changes are matched by name, which a temporary table may share with a permanent one.
        if (table.isTemporary()) {
            return null;
        }
        Catalog catalog = sessionCatalog.withTemporarySchema(TemporarySchema.EMPTY);
        List<RowChangeListener> listeners = new ArrayList<>();
        for (Table changingTable : catalog.getChangingTables()) {
            ChangePlan plan = new ChangePlan(changingTable, catalog);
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
