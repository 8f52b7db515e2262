package io.blipdb.sql.session.plan;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a catalog from which a statement on base tables was planned. While they are unchanged, the plan serves
 * other catalog versions too, so a schema change does not make a node plan all of its statements again.
 */
final class PlanDependencies implements ChildKeyspaces {
    private final List<QualifiedName> tableNames;
    private final List<Object> definitions;
    private final List<ResolvedForeignKey> incomingForeignKeys;

    PlanDependencies(List<QualifiedName> tableNames, Catalog catalog) {
        this.tableNames = tableNames;
        this.definitions = listDefinitions(tableNames, catalog);
        this.incomingForeignKeys = tableNames.stream()
                .flatMap(name -> Stream.ofNullable(catalog.findTable(name)))
                .flatMap(table -> catalog.getIncomingForeignKeys(table).stream())
                .toList();
    }

    /** Returns whether a foreign key refers to one of the tables. */
    boolean hasParentTable() {
        return !incomingForeignKeys.isEmpty();
    }

    @Override
    public boolean isChild(int parentKeyspaceId, int keyspaceId) {
        return incomingForeignKeys.stream()
                .anyMatch(key -> hasKeyspace(key.parent(), parentKeyspaceId) && hasKeyspace(key.child(), keyspaceId));
    }

    /** Includes the keyspaces of a pending change, since a request for their locks may still wait after its last step. */
    private static boolean hasKeyspace(ResolvedForeignKey.@Nullable Side side, int keyspaceId) {
        if (side == null) {
            return false;
        }
        SchemaChange change = side.table().getPendingChange();
        return hasKeyspace(side.table().getIndexes(), keyspaceId)
                || (change != null && hasKeyspace(change.target().indexes(), keyspaceId));
    }

    private static boolean hasKeyspace(List<Index> indexes, int keyspaceId) {
        return indexes.stream().anyMatch(index -> index.keyspaceId() == keyspaceId);
    }

    boolean areUnchangedIn(Catalog catalog) {
        return definitions.equals(listDefinitions(tableNames, catalog));
    }

    /** Tables are compared by identity: catalogs share the instance of a table whose stored definition is the same. */
    private static List<Object> listDefinitions(List<QualifiedName> tableNames, Catalog catalog) {
        // A foreign key that is being added also involves the writers of its parent, which nothing below records.
        if (catalog.getChangingTables().stream().anyMatch(PlanDependencies::isAddingForeignKey)) {
            return List.of(catalog.getVersion());
        }
        List<Object> definitions = new ArrayList<>();
        for (QualifiedName name : tableNames) {
            Table table = catalog.findTable(name);
            if (table == null) {
                return List.of(catalog.getVersion());
            }
            definitions.add(table);
            definitions.add(Optional.ofNullable(catalog.findDatabase(table.getDatabaseName())));
            definitions.add(catalog.getOutgoingForeignKeys(table));
            definitions.add(catalog.getIncomingForeignKeys(table));
        }
        return definitions;
    }

    private static boolean isAddingForeignKey(Table table) {
        SchemaChange change = table.getPendingChange();
        return change != null && !change.validatedForeignKeys().isEmpty();
    }
}
