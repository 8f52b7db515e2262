package io.blipdb.sql.catalog;

import com.google.common.primitives.Longs;
import com.google.common.primitives.UnsignedLongs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.type.SqlType;
import java.util.List;

/** Reads and writes the lowest AUTO_INCREMENT value of a table that no node has reserved. The value is unsigned. */
public final class AutoIncrementCounter {
    private AutoIncrementCounter() {}

    public static long readNextValue(Transaction transaction, Table table, LockMode mode) {
        byte[] stored = transaction.get(table.getAutoIncrementKey(), ColumnMask.ALL, mode);
        return stored == null ? 1 : Longs.fromByteArray(stored);
    }

    public static void writeNextValue(Transaction transaction, Table table, long nextValue) {
        transaction.put(table.getAutoIncrementKey(), Longs.toByteArray(nextValue), ColumnMask.ALL);
    }

    /** Returns the counter after a column of {@code type} has taken {@code usedValue}. It stops at the maximum. */
    public static long advancePast(long nextValue, long usedValue, SqlType type) {
        return usedValue < 0 && !type.unsigned() ? nextValue : UnsignedLongs.max(nextValue, usedValue, usedValue + 1);
    }

    /** Returns whether the counter of a table with {@code oldColumns} is valid for {@code newColumns}. */
    public static boolean canContinue(List<Column> oldColumns, List<Column> newColumns) {
        return listSlots(oldColumns).containsAll(listSlots(newColumns));
    }

    private static List<Integer> listSlots(List<Column> columns) {
        return columns.stream()
                .filter(Column::isAutoIncrement)
                .map(Column::slot)
                .toList();
    }
}
