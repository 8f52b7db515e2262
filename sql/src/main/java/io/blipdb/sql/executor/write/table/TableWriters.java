package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The writers of a table and of every table that its cascades can reach, which may form cycles. */
public final class TableWriters {
    private final Map<QualifiedName, TableWriter> writers = new HashMap<>();
    private final Set<Table> cascadeTargets = new HashSet<>();

    private TableWriters() {}

    public static TableWriter createWriter(Table target, WriterPlanningContext context) {
        TableWriters reachable = new TableWriters();
        Deque<Table> pendingTables = new ArrayDeque<>(List.of(target));
        while (!pendingTables.isEmpty()) {
            Table table = pendingTables.remove();
            if (!reachable.writers.containsKey(table.getQualifiedName())) {
                if (reachable.writers.isEmpty()) {
                    if (!table.isTemporary()) {
                        context.recordTableUse(table.getQualifiedName(), true);
                    }
                } else {
                    context.recordCascade(table.getQualifiedName());
                }
                reachable.writers.put(table.getQualifiedName(), new TableWriter(table, context, reachable));
                context.getCatalog().getIncomingForeignKeys(table).stream()
                        .filter(ResolvedForeignKey::hasCascade)
                        .forEach(key -> {
                            reachable.cascadeTargets.add(key.child().table());
                            pendingTables.add(key.child().table());
                        });
            }
        }
        return reachable.getWriter(target);
    }

    boolean isCascadeTarget(Table table) {
        return cascadeTargets.contains(table);
    }

    boolean containsTable(Table table) {
        return writers.containsKey(table.getQualifiedName());
    }

    TableWriter getWriter(Table table) {
        return requireNonNull(writers.get(table.getQualifiedName()));
    }
}
