package io.blipdb.sql.ddl.edit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** The difference between the tables before and after an edit. It alone decides what to write and what to delete. */
final class TableChanges {
    private final Catalog catalog;
    private final Map<QualifiedName, Table> tables;
    private final List<Table> oldTables;
    private final List<Table> newTables;

    TableChanges(Catalog catalog, Map<QualifiedName, Table> tables) {
        this.catalog = catalog;
        this.tables = tables;
        this.oldTables = catalog.getTables().stream()
                .filter(table -> !table.equals(tables.get(table.getQualifiedName())))
                .toList();
        this.newTables = tables.values().stream()
                .filter(table -> !table.equals(catalog.findTable(table.getQualifiedName())))
                .toList();
    }

    void writeTo(Transaction transaction, Set<QualifiedName> tablesWithEndedChange) {
        Set<QualifiedName> writtenNames = new LinkedHashSet<>();
        for (Table table : Iterables.concat(oldTables, newTables)) {
            Set<QualifiedName> relatedNames = findRelatedNames(table);
            for (Table changing : catalog.getChangingTables()) {
                QualifiedName name = changing.getQualifiedName();
                if (relatedNames.contains(name) && !tablesWithEndedChange.contains(name)) {
                    throw new PendingChangeException(name);
                }
            }
            writtenNames.addAll(
                    affectsRelatedTables(table.getQualifiedName()) ? relatedNames : Set.of(table.getQualifiedName()));
        }
        writtenNames.forEach(name -> writeDescriptor(transaction, name));
        for (int keyspaceId : findReleasedIds(TableChanges::getKeyspaceIds)) {
            deleteKeyspace(transaction, keyspaceId);
        }
        for (int counterId : findReleasedIds(table ->
                getDefinitions(table).map(TableDefinition::autoIncrementId).toList())) {
            transaction.delete(CatalogKeys.encodeAutoIncrementKey(counterId));
            transaction.delete(CatalogKeys.encodeReservationsKey(counterId));
            transaction.delete(CatalogKeys.encodeHighestValueKey(counterId));
        }
    }

    /**
     * A table that stays in use may be written without a break, and a certified deletion would lose every attempt.
     * Transactions that write or lock its rows certify its descriptor instead.
     */
    private void deleteKeyspace(Transaction transaction, int keyspaceId) {
        byte[] from = Keys.getKeyspaceStart(keyspaceId);
        byte[] to = Keys.getKeyspaceEnd(keyspaceId);
        if (newTables.isEmpty()) {
            transaction.deleteRange(from, to);
        } else {
            transaction.deleteRangeUncertified(from, to);
        }
    }

    private void writeDescriptor(Transaction transaction, QualifiedName name) {
        Table table = tables.get(name);
        if (table != null) {
            transaction.put(table.getDescriptorKey(), CatalogCodec.encodeRecord(table.getDefinition()), ColumnMask.ALL);
        } else if (catalog.findTable(name) != null) {
            transaction.delete(CatalogKeys.encodeTableKey(name));
        }
    }

    /** Returns the names of {@code table}, its parents and its children. */
    private Set<QualifiedName> findRelatedNames(Table table) {
        Set<QualifiedName> names = new LinkedHashSet<>(Set.of(table.getQualifiedName()));
        getForeignKeys(table).forEach(key -> names.add(key.parentName()));
        for (Table other : tables.values()) {
            if (getForeignKeys(other).stream().anyMatch(key -> key.parentName().equals(table.getQualifiedName()))) {
                names.add(other.getQualifiedName());
            }
        }
        return names;
    }

    /**
     * Returns whether open transactions on related tables must fail: they would check a foreign key in a keyspace that
     * is no longer maintained, or not check a new one.
     */
    private boolean affectsRelatedTables(QualifiedName name) {
        Table oldTable = catalog.findTable(name);
        Table newTable = tables.get(name);
        return oldTable == null
                || newTable == null
                || !getKeyspaceIds(newTable).containsAll(Lists.transform(oldTable.getIndexes(), Index::keyspaceId))
                || !oldTable.getForeignKeys().equals(newTable.getForeignKeys())
                || !getForeignKeys(oldTable).equals(getForeignKeys(newTable));
    }

    private Set<Integer> findReleasedIds(Function<Table, List<Integer>> getIds) {
        Set<Integer> ids = new TreeSet<>();
        oldTables.forEach(table -> ids.addAll(getIds.apply(table)));
        newTables.forEach(table -> getIds.apply(table).forEach(ids::remove));
        return ids;
    }

    /** The id of a pending change is also the id of its temporary keyspace. */
    private static List<Integer> getKeyspaceIds(Table table) {
        Stream<Integer> indexIds = getDefinitions(table)
                .flatMap(definition -> definition.indexes().stream())
                .map(Index::keyspaceId);
        SchemaChange change = table.getPendingChange();
        return Stream.concat(indexIds, change == null ? Stream.empty() : Stream.of(change.id()))
                .toList();
    }

    private static Set<ForeignKey> getForeignKeys(Table table) {
        return new LinkedHashSet<>(getDefinitions(table)
                .flatMap(definition -> definition.foreignKeys().stream())
                .toList());
    }

    private static Stream<TableDefinition> getDefinitions(Table table) {
        SchemaChange change = table.getPendingChange();
        return change == null ? Stream.of(table.getDefinition()) : Stream.of(table.getDefinition(), change.target());
    }
}
