package io.blipdb.sql.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The temporary tables of one session at one time. Immutable. Plans are cached under its identity. */
public final class TemporarySchema {
    public static final TemporarySchema EMPTY = new TemporarySchema(Map.of());

    private final Map<QualifiedName, Table> tables;

    private TemporarySchema(Map<QualifiedName, Table> tables) {
        this.tables = tables;
    }

    public @Nullable Table findTable(QualifiedName name) {
        return tables.get(name);
    }

    public List<Table> listTablesAbsentFrom(TemporarySchema other) {
        return tables.values().stream()
                .filter(table -> !table.equals(other.findTable(table.getQualifiedName())))
                .toList();
    }

    /** Returns a schema in which {@code name} denotes {@code table}, or nothing if that is null. */
    public TemporarySchema withTable(QualifiedName name, @Nullable Table table) {
        Map<QualifiedName, Table> newTables = new HashMap<>(tables);
        newTables.compute(name, (_, _) -> table);
        return newTables.isEmpty() ? EMPTY : new TemporarySchema(newTables);
    }
}
