package io.blipdb.binlog.changestream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.binlog.changestream.format.TableFormat;
import io.blipdb.replication.RowKey;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tables and the log's settings as of the commit that is being logged, which the catalog cache may have passed. */
final class LogSchema {
    private final Map<RowKey, Table> tablesByCatalogKey = new HashMap<>();
    private final Map<Integer, Table> tablesByKeyspaceId = new HashMap<>();
    private final Map<Integer, TableFormat> formatsByKeyspaceId = new ConcurrentHashMap<>();
    private final Map<String, String> variables = new ConcurrentHashMap<>();

    /** Takes over one record of the catalog, or its deletion. */
    @SuppressWarnings("ReferenceEquality")
    void applyRecord(byte[] key, byte @Nullable [] value) {
        String variableName = CatalogKeys.findGlobalVariableName(key);
        if (variableName != null) {
            variables.compute(variableName, (_, _) -> value == null ? null : new String(value, UTF_8));
            formatsByKeyspaceId.clear();
        } else if (CatalogKeys.isTableKey(key)) {
            Table oldTable = tablesByCatalogKey.remove(new RowKey(key));
            if (oldTable != null) {
                // After a rename, the keyspace may already belong to the new record.
                tablesByKeyspaceId.remove(getKeyspaceId(oldTable), oldTable);
                formatsByKeyspaceId.remove(getKeyspaceId(oldTable));
            }
            if (value != null) {
                var table = new Table(CatalogCodec.decodeRecord(value, TableDefinition.class));
                tablesByCatalogKey.put(new RowKey(key), table);
                tablesByKeyspaceId.put(getKeyspaceId(table), table);
                formatsByKeyspaceId.remove(getKeyspaceId(table));
            }
        }
    }

    /** Returns false for a keyspace that holds no rows that queries see, such as an index or the target of a table copy. */
    boolean hasRows(int keyspaceId) {
        return tablesByKeyspaceId.containsKey(keyspaceId);
    }

    /** Returns null unless the keyspace {@link #hasRows}. Several threads may call it between records. */
    @Nullable
    TableFormat findFormat(int keyspaceId) {
        Table table = tablesByKeyspaceId.get(keyspaceId);
        return table == null
                ? null
                : formatsByKeyspaceId.computeIfAbsent(keyspaceId, _ -> new TableFormat(table, getDialect()));
    }

    /** Thread-safe. */
    LogSettings getSettings() {
        return new LogSettings(variables);
    }

    private Dialect getDialect() {
        return getSettings().getDialect();
    }

    private static int getKeyspaceId(Table table) {
        return table.getPrimaryIndex().keyspaceId();
    }
}
