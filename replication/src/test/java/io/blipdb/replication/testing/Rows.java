package io.blipdb.replication.testing;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Keys and rows for tests. A row is an array of longs, and a delta adds to column 0 if the sum is not negative. */
public final class Rows implements DeltaEvaluator {
    public static final int TABLE = 100;
    public static final int OTHER_TABLE = 101;
    public static final long FIRST_COLUMN = ColumnMask.ofSlot(0);
    public static final long SECOND_COLUMN = ColumnMask.ofSlot(1);

    public static byte[] createKey(int id) {
        return createKey(TABLE, id);
    }

    public static byte[] createKey(int keyspaceId, int id) {
        return ByteBuffer.allocate(8).putInt(keyspaceId).putInt(id).array();
    }

    public static int getId(byte[] key) {
        return ByteBuffer.wrap(key).getInt(4);
    }

    public static byte[] createRow(long... columns) {
        ByteBuffer row = ByteBuffer.allocate(columns.length * Long.BYTES);
        row.asLongBuffer().put(columns);
        return row.array();
    }

    public static long getColumn(byte[] row, int slot) {
        return ByteBuffer.wrap(row).getLong(slot * Long.BYTES);
    }

    /** Returns column 0 by a plain read of all columns, or null if the row is absent. */
    public static Long readValue(Transaction transaction, int id) {
        byte[] row = transaction.get(createKey(id), ColumnMask.ALL, LockMode.PLAIN);
        return row == null ? null : getColumn(row, 0);
    }

    public static void writeRow(Transaction transaction, int id, long... columns) {
        transaction.put(createKey(id), createRow(columns), ColumnMask.ALL);
    }

    public static List<Integer> listIds(Cursor cursor) {
        List<Integer> ids = new ArrayList<>();
        while (cursor.next()) {
            ids.add(getId(cursor.getKey()));
        }
        return ids;
    }

    public static Cursor scanRows(Transaction transaction, int fromId, int toId, LockMode mode) {
        return transaction.scan(createKey(fromId), createKey(toId), false, ColumnMask.ALL, mode);
    }

    @Override
    public byte[] applyDelta(byte[] value, byte[] delta) {
        long sum = getColumn(value, 0) + getColumn(delta, 0);
        return sum < 0 ? null : ByteBuffer.wrap(value.clone()).putLong(sum).array();
    }

    @Override
    public long findChangedColumns(byte[] key, byte[] oldValue, byte[] newValue) {
        if (oldValue.length != newValue.length) {
            return ColumnMask.ALL;
        }
        return IntStream.range(0, oldValue.length / Long.BYTES)
                .filter(slot -> getColumn(oldValue, slot) != getColumn(newValue, slot))
                .mapToLong(ColumnMask::ofSlot)
                .reduce(0, (left, right) -> left | right);
    }
}
