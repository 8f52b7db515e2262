package io.blipdb.testkit.simulation.workload;

import static io.blipdb.testkit.simulation.workload.EventSchema.decodeRow;
import static io.blipdb.testkit.simulation.workload.EventSchema.encodeRow;
import static io.blipdb.testkit.simulation.workload.EventSchema.encodeRowKey;
import static io.blipdb.testkit.simulation.workload.EventSchema.getColumnMask;

import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.testkit.simulation.model.Row;
import io.blipdb.testkit.simulation.model.Row.Column;
import io.blipdb.testkit.simulation.model.Statement;
import io.blipdb.testkit.simulation.model.Statement.Result;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Executes statements on {@code transaction} with the calls that the SQL layer makes for them. */
record StatementExecutor(Transaction transaction) {
    /** The caller carries out a rollback. */
    Result executeStatement(Statement statement) {
        return switch (statement) {
            case Statement.Read read -> new Result(readRows(read), false);
            case Statement.Update(int id, Column column) -> updateRow(id, column);
            case Statement.Insert(int id) ->
                Result.ofChange(transaction.insert(encodeRowKey(id), encodeRow(Row.INITIAL)));
            case Statement.Delete(int id) -> Result.ofChange(deleteRow(id));
            case Statement.Sell(int id, long amount) -> Result.ofChange(addSales(id, amount));
            case Statement.RollbackTo _, Statement.DoNothing _ -> Result.NONE;
        };
    }

    private Map<Integer, Long> readRows(Statement.Read read) {
        long columnMask = getColumnMask(read.column());
        if (read.toId() == read.fromId() + 1) {
            Row row = readRow(read.fromId(), columnMask, read.mode());
            return row == null ? Map.of() : Map.of(read.fromId(), row.getValue(read.column()));
        }
        Map<Integer, Long> valuesById = new TreeMap<>();
        try (Cursor cursor = transaction.scan(
                encodeRowKey(read.fromId()), encodeRowKey(read.toId()), false, columnMask, read.mode())) {
            while (cursor.next()) {
                if (read.mode() == LockMode.PLAIN
                        || transaction.lockRow(cursor.getKey(), read.mode(), LockWaitPolicy.WAIT)) {
                    valuesById.put(
                            EventSchema.decodeId(cursor.getKey()),
                            decodeRow(cursor.getValue()).getValue(read.column()));
                }
            }
        }
        return valuesById;
    }

    private Result updateRow(int id, Column column) {
        Row stored = readRow(id, ColumnMask.ALL, LockMode.EXCLUSIVE);
        Row old = stored == null ? Row.INITIAL : stored;
        transaction.put(
                encodeRowKey(id),
                encodeRow(old.advanceValue(column)),
                stored == null ? ColumnMask.ALL : getColumnMask(column));
        return new Result(Map.of(id, old.getValue(column)), true);
    }

    private boolean deleteRow(int id) {
        boolean exists = readRow(id, ColumnMask.ALL, LockMode.EXCLUSIVE) != null;
        if (exists) {
            transaction.delete(encodeRowKey(id));
        }
        return exists;
    }

    private boolean addSales(int id, long amount) {
        byte[] key = encodeRowKey(id);
        long changedMask = getColumnMask(Column.SOLD);
        if (transaction.getIsolationLevel() == IsolationLevel.SERIALIZABLE || transaction.certifyReadsIfHot(key)) {
            if (readRow(id, ColumnMask.EXISTENCE, LockMode.PLAIN) == null) {
                return false;
            }
            if (transaction.addDelta(key, Longs.toByteArray(amount), changedMask)) {
                return true;
            }
            if (readChangedRow(id, amount, LockMode.PLAIN) == null) {
                return false;
            }
        }
        Row changed = readChangedRow(id, amount, LockMode.EXCLUSIVE);
        if (changed != null) {
            transaction.put(key, encodeRow(changed), changedMask);
        }
        return changed != null;
    }

    private @Nullable Row readChangedRow(int id, long amount, LockMode mode) {
        Row row = readRow(id, ColumnMask.ALL, mode);
        return row == null ? null : row.addSales(amount);
    }

    private @Nullable Row readRow(int id, long columnMask, LockMode mode) {
        byte[] value = transaction.get(encodeRowKey(id), columnMask, mode);
        return value == null ? null : decodeRow(value);
    }
}
