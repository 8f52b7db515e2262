package io.blipdb.testkit.simulation.workload;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.storage.Mutation;
import io.blipdb.testkit.simulation.invariant.StoreContents;
import io.blipdb.testkit.simulation.model.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stored form of the workload: a few {@link Row}s, and one marker per committed write transaction. */
public final class EventSchema implements DeltaEvaluator {
    static final int ROW_COUNT = 12;

    private static final int ROW_KEYSPACE_ID = 1;
    private static final int MARKER_KEYSPACE_ID = 2;

    @Override
    public byte @Nullable [] applyDelta(byte[] value, byte[] delta) {
        Row changed = decodeRow(value).addSales(Longs.fromByteArray(delta));
        return changed == null ? null : encodeRow(changed);
    }

    @Override
    public long findChangedColumns(byte[] key, byte[] oldValue, byte[] newValue) {
        return Arrays.stream(Row.Column.values())
                .filter(column -> decodeRow(oldValue).getValue(column)
                        != decodeRow(newValue).getValue(column))
                .mapToLong(EventSchema::getColumnMask)
                .sum();
    }

    static long getColumnMask(Row.Column column) {
        return ColumnMask.ofSlot(column.ordinal());
    }

    static byte[] encodeRow(Row row) {
        return Bytes.concat(
                Longs.toByteArray(row.sold()), Longs.toByteArray(row.capacity()), Longs.toByteArray(row.price()));
    }

    static Row decodeRow(byte[] value) {
        ByteBuffer columns = ByteBuffer.wrap(value);
        return new Row(columns.getLong(), columns.getLong(), columns.getLong());
    }

    static byte[] encodeRowKey(int id) {
        return Bytes.concat(Keys.getKeyspaceStart(ROW_KEYSPACE_ID), Ints.toByteArray(id));
    }

    static byte[] encodeMarkerKey(int transactionId) {
        return Bytes.concat(Keys.getKeyspaceStart(MARKER_KEYSPACE_ID), Ints.toByteArray(transactionId));
    }

    static int decodeId(byte[] key) {
        return ByteBuffer.wrap(key).getInt(Keys.KEYSPACE_ID_BYTES);
    }

    static int findTransactionId(byte[] writeset) {
        return Writeset.decode(writeset).mutations().stream()
                .map(Mutation::key)
                .filter(key -> Keys.getKeyspaceId(key) == MARKER_KEYSPACE_ID)
                .mapToInt(EventSchema::decodeId)
                .findFirst()
                .orElseThrow();
    }

    static StoreContents readContents(TransactionManager manager) {
        try (Transaction transaction = manager.beginLocalRead()) {
            Map<Integer, Row> rows = new TreeMap<>();
            scanKeyspace(transaction, ROW_KEYSPACE_ID).forEach((id, value) -> rows.put(id, decodeRow(value)));
            return new StoreContents(
                    rows, scanKeyspace(transaction, MARKER_KEYSPACE_ID).keySet());
        }
    }

    private static Map<Integer, byte[]> scanKeyspace(Transaction transaction, int keyspaceId) {
        Map<Integer, byte[]> valuesById = new TreeMap<>();
        try (Cursor cursor = transaction.scan(
                Keys.getKeyspaceStart(keyspaceId),
                Keys.getKeyspaceEnd(keyspaceId),
                false,
                ColumnMask.ALL,
                LockMode.PLAIN)) {
            while (cursor.next()) {
                valuesById.put(decodeId(cursor.getKey()), cursor.getValue());
            }
        }
        return valuesById;
    }
}
