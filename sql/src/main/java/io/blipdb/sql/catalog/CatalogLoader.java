package io.blipdb.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.CatalogObjects.GlobalVariable;
import io.blipdb.sql.catalog.CatalogObjects.StoredObject;
import java.util.Arrays;
import java.util.List;

/**
 * Builds a {@link Catalog} from keyspace 0. It reads only the records that differ from the newest version that it has
 * loaded. Thread-safe.
 */
final class CatalogLoader {
    private record Contents(long version, CatalogObjects objects) {}

    private final TransactionManager transactionManager;
    private final Account initialRoot;
    private volatile Contents newest;

    CatalogLoader(TransactionManager transactionManager, Account initialRoot) {
        this.transactionManager = transactionManager;
        this.initialRoot = initialRoot;
        this.newest = new Contents(0, new CatalogObjects(initialRoot));
    }

    Catalog loadCatalog(Transaction transaction) {
        Contents previous = newest;
        long version = transaction.getCatalogVersion();
        List<byte[]> changedKeys = transactionManager.findChangedCatalogKeys(
                Math.min(previous.version(), version), Math.max(previous.version(), version));
        CatalogObjects objects;
        if (changedKeys == null) {
            objects = new CatalogObjects(initialRoot);
            readObjects(
                    transaction,
                    Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID),
                    Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID),
                    previous,
                    objects);
        } else {
            objects = new CatalogObjects(previous.objects());
            for (byte[] key : changedKeys) {
                objects.setRecord(key, null);
                readObjects(transaction, key, Keys.getSuccessor(key), previous, objects);
            }
        }
        objects.finishChanges();
        if (version > newest.version()) {
            newest = new Contents(version, objects);
        }
        return new Catalog(version, objects, TemporarySchema.EMPTY);
    }

    private void readObjects(
            Transaction transaction, byte[] from, byte[] to, Contents previous, CatalogObjects objects) {
        try (Cursor cursor = transaction.scanCatalog(from, to)) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                byte[] encoding = cursor.getValue();
                StoredObject known = previous.objects().recordsByKey.get(key);
                objects.setRecord(
                        key,
                        known != null && Arrays.equals(known.encoding(), encoding)
                                ? known
                                : new StoredObject(encoding, decodeObject(key, encoding)));
            }
        }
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
            case CatalogKeys.ROUTINE_KIND -> CatalogCodec.decodeRecord(value, Routine.class);
            case CatalogKeys.TABLE_KIND -> new Table(CatalogCodec.decodeRecord(value, TableDefinition.class));
            case CatalogKeys.VIEW_KIND -> CatalogCodec.decodeRecord(value, View.class);
            default -> throw new IllegalStateException("Unknown kind of catalog record: " + kind);
        };
    }
}
