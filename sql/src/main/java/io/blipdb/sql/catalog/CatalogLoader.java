package io.blipdb.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Accounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Builds a {@link Catalog} from keyspace 0. It reads only the records that differ from the newest version that it has
 * loaded. Thread-safe.
 */
final class CatalogLoader {
    /** {@code object} is shared by all catalogs in which the record has this {@code encoding}. */
    private record StoredObject(byte[] encoding, Object object) {}

    private record GlobalVariable(String name, String text) {}

    private record Contents(long version, NavigableMap<byte[], StoredObject> objectsByKey) {}

    private final TransactionManager transactionManager;
    private final Account initialRoot;

    /** The catalog of version 0 is empty. */
    private volatile Contents newest = new Contents(0, new TreeMap<>(Arrays::compareUnsigned));

    CatalogLoader(TransactionManager transactionManager, Account initialRoot) {
        this.transactionManager = transactionManager;
        this.initialRoot = initialRoot;
    }

    Catalog loadCatalog(Transaction transaction) {
        Contents previous = newest;
        long version = transaction.getCatalogVersion();
        List<byte[]> changedKeys = transactionManager.findChangedCatalogKeys(
                Math.min(previous.version(), version), Math.max(previous.version(), version));
        NavigableMap<byte[], StoredObject> objects = new TreeMap<>(previous.objectsByKey());
        if (changedKeys == null) {
            objects.clear();
            readObjects(
                    transaction,
                    Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID),
                    Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID),
                    previous,
                    objects);
        } else {
            for (byte[] key : changedKeys) {
                objects.remove(key);
                readObjects(transaction, key, Keys.getSuccessor(key), previous, objects);
            }
        }
        if (version > newest.version()) {
            newest = new Contents(version, objects);
        }
        return createCatalog(version, objects.values());
    }

    private void readObjects(
            Transaction transaction, byte[] from, byte[] to, Contents previous, Map<byte[], StoredObject> objects) {
        try (Cursor cursor = transaction.scanCatalog(from, to)) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                byte[] encoding = cursor.getValue();
                StoredObject known = previous.objectsByKey().get(key);
                objects.put(
                        key,
                        known != null && Arrays.equals(known.encoding(), encoding)
                                ? known
                                : new StoredObject(encoding, decodeObject(key, encoding)));
            }
        }
    }

    private Catalog createCatalog(long version, Collection<StoredObject> objects) {
        List<Database> databases = new ArrayList<>();
        List<Table> tables = new ArrayList<>(objects.size());
        List<View> views = new ArrayList<>();
        List<Account> accounts = new ArrayList<>();
        List<TableLock> tableLocks = new ArrayList<>();
        Map<String, String> globalVariables = new HashMap<>();
        long sizeBytes = 0;
        for (StoredObject stored : objects) {
            sizeBytes += stored.encoding().length;
            switch (stored.object()) {
                case Table table -> tables.add(table);
                case Database database -> databases.add(database);
                case View view -> views.add(view);
                case Account account -> accounts.add(account);
                case TableLock lock -> tableLocks.add(lock);
                case GlobalVariable(String name, String text) -> globalVariables.put(name, text);
                default -> {}
            }
        }
        return new Catalog(
                version,
                sizeBytes,
                databases,
                tables,
                views,
                new Accounts(accounts.isEmpty() ? List.of(initialRoot) : accounts),
                tableLocks,
                globalVariables);
    }

    private static String decodeName(byte[] key) {
        int nameOffset = Keys.KEYSPACE_ID_BYTES + 1;
        return new String(key, nameOffset, key.length - nameOffset, UTF_8);
    }

    private Object decodeObject(byte[] key, byte[] value) {
        byte kind = key[Keys.KEYSPACE_ID_BYTES];
        return switch (kind) {
            case CatalogKeys.ACCOUNT_KIND ->
                CatalogCodec.decodeRecord(value, Account.class).withConfiguredCredential(initialRoot.credential());
            case CatalogKeys.DATABASE_KIND -> CatalogCodec.decodeRecord(value, Database.class);
            case CatalogKeys.GLOBAL_VARIABLE_KIND -> new GlobalVariable(decodeName(key), new String(value, UTF_8));
            case CatalogKeys.TABLE_LOCK_KIND -> TableLock.decode(decodeName(key), value);
            case CatalogKeys.NEXT_ID_KIND -> Ints.fromByteArray(value);
            case CatalogKeys.TABLE_KIND -> new Table(CatalogCodec.decodeRecord(value, TableDefinition.class));
            case CatalogKeys.VIEW_KIND -> CatalogCodec.decodeRecord(value, View.class);
            default -> throw new IllegalStateException("Unknown kind of catalog record: " + kind);
        };
    }
}
