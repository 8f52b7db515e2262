package io.blipdb.sql.catalog;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.type.Collation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The decoded records of one catalog version, and their indexes. Every statement on a node waits for a new version, so it shares
 * persistent maps with its predecessor, and takes time only for the records that differ. Only {@link CatalogLoader} changes it,
 * before a {@link Catalog} publishes it.
 */
final class CatalogObjects {
    /** {@code object} is shared by all catalogs in which the record has this {@code encoding}. */
    record StoredObject(byte[] encoding, Object object) {}

    record GlobalVariable(String name, String text) {}

    private static final Comparator<QualifiedName> NAME_ORDER =
            Comparator.comparing(QualifiedName::database).thenComparing(QualifiedName::name);

    private static final TreePMap<QualifiedName, Table> NO_TABLES = TreePMap.empty(NAME_ORDER);

    long storedBytes;
    TreePMap<byte[], StoredObject> recordsByKey = TreePMap.empty(Arrays::compareUnsigned);
    TreePMap<String, Database> databases = TreePMap.empty();
    TreePMap<QualifiedName, Table> tables = NO_TABLES;
    TreePMap<QualifiedName, Table> changingTables = NO_TABLES;
    TreePMap<QualifiedName, View> views = TreePMap.empty(NAME_ORDER);
    TreePMap<String, String> globalVariables = TreePMap.empty();
    ImmutableListMultimap<String, TableLock> tableLocks = ImmutableListMultimap.of();
    Accounts accounts;

    @Nullable
    Table unpublishedTable;

    private final Account initialRoot;
    private TreePMap<QualifiedName, TreePMap<QualifiedName, Table>> childrenByParent = TreePMap.empty(NAME_ORDER);
    private boolean areAccountsOutdated;
    private boolean areTableLocksOutdated;

    /** Creates the objects of version 0, which has no records. */
    CatalogObjects(Account initialRoot) {
        this.initialRoot = initialRoot;
        this.accounts = new Accounts(List.of(initialRoot));
        for (String name : Database.SYSTEM_NAMES) {
            Collation collation =
                    name.equals(Database.INFORMATION_SCHEMA) ? Collation.UTF8MB3_GENERAL_CI : Collation.DEFAULT;
            databases = databases.plus(name, new Database(name, collation));
        }
    }

    CatalogObjects(CatalogObjects source) {
        initialRoot = source.initialRoot;
        storedBytes = source.storedBytes;
        recordsByKey = source.recordsByKey;
        databases = source.databases;
        tables = source.tables;
        changingTables = source.changingTables;
        views = source.views;
        globalVariables = source.globalVariables;
        tableLocks = source.tableLocks;
        accounts = source.accounts;
        childrenByParent = source.childrenByParent;
    }

    /** Returns the tables that have a foreign key to {@code parentName}. */
    TreePMap<QualifiedName, Table> getChildren(QualifiedName parentName) {
        return childrenByParent.getOrDefault(parentName, NO_TABLES);
    }

    /** Replaces the record of {@code key}, or removes it if {@code record} is null. */
    void setRecord(byte[] key, @Nullable StoredObject record) {
        StoredObject previous = recordsByKey.get(key);
        if (previous != null) {
            updateIndexes(previous, false);
        }
        if (record != null) {
            updateIndexes(record, true);
        }
        recordsByKey = setEntry(recordsByKey, key, record);
    }

    /** Must follow the last {@link #setRecord}. */
    void finishChanges() {
        if (areAccountsOutdated) {
            List<Account> stored = listObjects(CatalogKeys.ACCOUNT_KIND, Account.class);
            accounts = new Accounts(stored.isEmpty() ? List.of(initialRoot) : stored);
        }
        if (areTableLocksOutdated) {
            tableLocks =
                    Multimaps.index(listObjects(CatalogKeys.TABLE_LOCK_KIND, TableLock.class), TableLock::lockName);
        }
    }

    private void updateIndexes(StoredObject record, boolean isAdded) {
        storedBytes += isAdded ? record.encoding().length : -record.encoding().length;
        switch (record.object()) {
            case Table table -> updateTableIndexes(table, isAdded ? table : null);
            case Database database
            when !Database.SYSTEM_NAMES.contains(database.name()) ->
                databases = setEntry(databases, database.name(), isAdded ? database : null);
            case View view -> views = setEntry(views, view.name(), isAdded ? view : null);
            case GlobalVariable(String name, String text) ->
                globalVariables = setEntry(globalVariables, name, isAdded ? text : null);
            case Account _ -> areAccountsOutdated = true;
            case TableLock _ -> areTableLocksOutdated = true;
            default -> {}
        }
    }

    private void updateTableIndexes(Table table, @Nullable Table added) {
        QualifiedName name = table.getQualifiedName();
        tables = setEntry(tables, name, added);
        if (table.getPendingChange() != null) {
            changingTables = setEntry(changingTables, name, added);
        }
        for (ForeignKey foreignKey : table.getForeignKeys()) {
            TreePMap<QualifiedName, Table> children = setEntry(getChildren(foreignKey.parentName()), name, added);
            childrenByParent =
                    setEntry(childrenByParent, foreignKey.parentName(), children.isEmpty() ? null : children);
        }
    }

    <T> List<T> listObjects(byte kind, Class<T> type) {
        return recordsByKey
                .subMap(CatalogKeys.encodeCatalogKey(kind), CatalogKeys.encodeCatalogKey((byte) (kind + 1)))
                .values()
                .stream()
                .map(record -> type.cast(record.object()))
                .toList();
    }

    private static <K, V> TreePMap<K, V> setEntry(TreePMap<K, V> map, K key, @Nullable V value) {
        return value == null ? map.minus(key) : map.plus(key, value);
    }
}
