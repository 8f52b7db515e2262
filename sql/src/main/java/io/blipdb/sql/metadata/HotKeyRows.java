package io.blipdb.sql.metadata;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.HotKey;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The keys with the most conflicts on this node. A key is row data, so it is shown only with SELECT on its table. */
final class HotKeyRows {
    private record TableIndex(Table table, IndexLayout layout) {}

    private HotKeyRows() {}

    static void addHotKeys(MetadataSource source, RowList rows) {
        source.context().requireWorkerThread();
        Map<Integer, TableIndex> indexesByKeyspace = new HashMap<>();
        for (Table table : source.getTables()) {
            if (source.hasPrivilege(Privilege.SELECT, table.getQualifiedName())) {
                table.getLayout()
                        .getIndexLayouts()
                        .forEach(layout ->
                                indexesByKeyspace.put(layout.getIndex().keyspaceId(), new TableIndex(table, layout)));
            }
        }
        try (Transaction snapshot = source.manager().beginLocalRead()) {
            for (HotKey hotKey : source.manager().getHotKeys()) {
                if (indexesByKeyspace.get(Keys.getKeyspaceId(hotKey.key()))
                        instanceof TableIndex(Table table, IndexLayout layout)) {
                    rows.addRow(
                            table.getDatabaseName(),
                            table.getName(),
                            layout.getIndex().name(),
                            formatKey(snapshot, table, layout, hotKey.key()),
                            hotKey.conflictCount());
                }
            }
        }
    }

    /**
     * Collation keys cannot be decoded, so the values come from a row that has the key or prefix; else it is
     * hexadecimal.
     */
    private static String formatKey(Transaction snapshot, Table table, IndexLayout layout, byte[] key) {
        @Nullable Object[] row = findRow(snapshot, table, layout, key);
        if (row == null) {
            return ColumnText.formatHexadecimal(Arrays.copyOfRange(key, Keys.KEYSPACE_ID_BYTES, key.length));
        }
        @Nullable Object[] values = new Object[layout.getKeyParts().size()];
        StringJoiner text = new StringJoiner(", ");
        for (int i = 0; i < values.length && layout.encodePrefix(values, i).length < key.length; i++) {
            Object value = row[layout.getIndex().parts().get(i).columnPosition()];
            values[i] = value;
            text.add(
                    value == null
                            ? "NULL"
                            : ColumnText.formatValue(layout.getKeyParts().get(i).type(), value, ZoneOffset.UTC));
        }
        return text.toString();
    }

    private static @Nullable Object @Nullable [] findRow(
            Transaction snapshot, Table table, IndexLayout layout, byte[] prefix) {
        try (Cursor cursor = snapshot.scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.ALL, LockMode.PLAIN)) {
            byte[] value = cursor.next()
                    ? snapshot.get(
                            layout.getPrimaryKey(cursor.getKey(), cursor.getValue()), ColumnMask.ALL, LockMode.PLAIN)
                    : null;
            return value == null ? null : table.getLayout().decodeRow(value);
        }
    }
}
