package io.blipdb.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Accounts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds a {@link Catalog} from keyspace 0. It decodes only the records that changed since its last load. Thread-safe.
 */
final class CatalogLoader {
    private final Account initialRoot;
    private volatile Map<ByteBuffer, Object> objectsByEncoding = Map.of();

    CatalogLoader(Account initialRoot) {
        this.initialRoot = initialRoot;
    }

    Catalog loadCatalog(Transaction transaction) {
        Map<ByteBuffer, Object> previousObjects = objectsByEncoding;
        Map<ByteBuffer, Object> objects = new LinkedHashMap<>();
        List<TableLock> tableLocks = new ArrayList<>();
        Map<String, String> globalVariables = new HashMap<>();
        try (Cursor cursor = transaction.scanCatalog()) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                if (key[Keys.KEYSPACE_ID_BYTES] == CatalogKeys.TABLE_LOCK_KIND) {
                    tableLocks.add(TableLock.decode(decodeName(key), cursor.getValue()));
                    continue;
                }
                if (key[Keys.KEYSPACE_ID_BYTES] == CatalogKeys.GLOBAL_VARIABLE_KIND) {
                    globalVariables.put(decodeName(key), new String(cursor.getValue(), UTF_8));
                    continue;
                }
                ByteBuffer encoding = ByteBuffer.wrap(cursor.getValue());
                Object previous = previousObjects.get(encoding);
                objects.put(encoding, previous != null ? previous : decodeObject(key, cursor.getValue()));
            }
        }
        objectsByEncoding = objects;
        List<Account> accounts = selectObjects(objects, Account.class);
        return new Catalog(
                transaction.getCatalogVersion(),
                selectObjects(objects, Database.class),
                selectObjects(objects, Table.class),
                selectObjects(objects, View.class),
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
            case CatalogKeys.NEXT_ID_KIND -> Ints.fromByteArray(value);
            case CatalogKeys.TABLE_KIND -> new Table(CatalogCodec.decodeRecord(value, TableDefinition.class));
            case CatalogKeys.VIEW_KIND -> CatalogCodec.decodeRecord(value, View.class);
            default -> throw new IllegalStateException("Unknown kind of catalog record: " + kind);
        };
    }

    private static <T> List<T> selectObjects(Map<ByteBuffer, Object> objects, Class<T> type) {
        return objects.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
