package io.blipdb.sql.ddl.edit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** The difference between the tables before and after an edit. It alone decides what to write and what to delete. */
final class TableChanges {
    private final Catalog catalog;
    private final CatalogEditor editor;
    private final List<Table> oldTables;
    private final List<Table> newTables;
    private final Multimap<QualifiedName, QualifiedName> childNamesByParent = ArrayListMultimap.create();

    TableChanges(CatalogEditor editor) {
        this.catalog = editor.getOriginalCatalog();
        this.editor = editor;
        Set<QualifiedName> names = editor.getChangedTableNames();
        this.oldTables =
                names.stream().map(catalog::findTable).filter(Objects::nonNull).toList();
        this.newTables =
                names.stream().map(editor::findTable).filter(Objects::nonNull).toList();
        for (Table child : names.isEmpty() ? List.<Table>of() : editor.getTables()) {
            if (!child.getForeignKeys().isEmpty() || child.getPendingChange() != null) {
                getForeignKeys(child)
                        .forEach(key -> childNamesByParent.put(key.parentName(), child.getQualifiedName()));
            }
        }
    }

    void writeTo(Transaction transaction, Set<QualifiedName> tablesWithEndedChange) {
        Set<QualifiedName> writtenNames = new LinkedHashSet<>();
        for (Table table : Iterables.concat(oldTables, newTables)) {
            Set<QualifiedName> relatedNames = findRelatedNames(table);
            for (Table changing : catalog.getChangingTables()) {
                QualifiedName name = changing.getQualifiedName();
                if (relatedNames.contains(name) && !tablesWithEndedChange.contains(name)) {
                    yieldToEdit(changing, transaction);
                }
            }
            writtenNames.addAll(
                    affectsRelatedTables(table.getQualifiedName()) ? relatedNames : Set.of(table.getQualifiedName()));
        }
        writtenNames.forEach(this::writeDescriptor);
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
     * A verification can take hours. It does not delay other DDL, and starts over if that replaces the definition of its
     * table. Any other change does.
     */
    private void yieldToEdit(Table changing, Transaction transaction) {
        QualifiedName name = changing.getQualifiedName();
        if (changing.isBeingReplaced()) {
            throw new PendingChangeException(name);
        }
        int changeId = Objects.requireNonNull(changing.getPendingChange()).id();
        Table edited = editor.findTable(name);
        SchemaChange keptChange = edited == null ? null : edited.getPendingChange();
        if (keptChange == null || keptChange.id() != changeId) {
            transaction.delete(CatalogKeys.encodeProgressKey(changeId));
        }
    }

    /** Open transactions write the same rows before and after a verification, so its start and success need not fail them. */
    private static boolean concernsOnlyVerification(Table oldTable, Table newTable) {
        SchemaChange oldChange = oldTable.getPendingChange();
        if (oldChange != null) {
            return oldTable.isBeingVerified() && hasSameRecord(oldChange.target(), newTable.getDefinition());
        }
        return newTable.isBeingVerified()
                || (oldTable.getDefinition().rulesVersion() != RulesVersion.CURRENT
                        && hasSameRecord(
                                oldTable.getDefinition().withRulesVersion(RulesVersion.CURRENT),
                                newTable.getDefinition()));
    }

    private static boolean hasSameRecord(TableDefinition left, TableDefinition right) {
        return Arrays.equals(CatalogCodec.encodeRecord(left), CatalogCodec.encodeRecord(right));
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

    private void writeDescriptor(QualifiedName name) {
        Table table = editor.findTable(name);
        Table oldTable = catalog.findTable(name);
        if (table != null && oldTable != null && concernsOnlyVerification(oldTable, table)) {
            editor.getTransaction()
                    .putUncertified(table.getDescriptorKey(), CatalogCodec.encodeRecord(table.getDefinition()));
        } else if (table != null) {
            editor.putRecord(table.getDescriptorKey(), table.getDefinition());
        } else if (oldTable != null) {
            editor.removeRecord(CatalogKeys.encodeTableKey(name));
        }
    }

    /** Returns the names of {@code table}, its parents and its children. */
    private Set<QualifiedName> findRelatedNames(Table table) {
        Set<QualifiedName> names = new LinkedHashSet<>(Set.of(table.getQualifiedName()));
        getForeignKeys(table).forEach(key -> names.add(key.parentName()));
        names.addAll(childNamesByParent.get(table.getQualifiedName()));
        return names;
    }

    /**
     * Returns whether open transactions on related tables must fail: they would check a foreign key in a keyspace that
     * is no longer maintained, or not check a new one.
     */
    private boolean affectsRelatedTables(QualifiedName name) {
        Table oldTable = catalog.findTable(name);
        Table newTable = editor.findTable(name);
        return oldTable == null
                || newTable == null
                || !getKeyspaceIds(newTable).containsAll(oldTable.listKeyspaceIds())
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
