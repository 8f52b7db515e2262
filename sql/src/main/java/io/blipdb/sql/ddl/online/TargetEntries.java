package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.convert.TextFormat;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the entries of indexes that are not complete yet. */
final class TargetEntries {
    private TargetEntries() {}

    static void replaceEntry(
            Transaction transaction,
            Table table,
            IndexLayout index,
            @Nullable Object @Nullable [] oldRow,
            @Nullable Object @Nullable [] newRow) {
        IndexEntry oldEntry = oldRow == null
                ? null
                : index.encodeEntry(oldRow, table.getLayout().encodePrimaryKey(oldRow));
        if (newRow != null) {
            IndexEntry newEntry = index.encodeEntry(newRow, table.getLayout().encodePrimaryKey(newRow));
            if (oldEntry == null || !oldEntry.hasSameBytes(newEntry)) {
                removeEntry(transaction, oldEntry);
                addEntry(transaction, table, index, newEntry, newRow);
            }
        } else {
            removeEntry(transaction, oldEntry);
        }
    }

    static void addEntry(
            Transaction transaction, Table table, IndexLayout index, IndexEntry entry, @Nullable Object[] row) {
        if (!entry.isUnique()) {
            transaction.writeIndexEntry(entry.key(), entry.value());
        } else if (!transaction.insert(entry.key(), entry.value())) {
            throw createDuplicateError(table, index.getIndex(), row);
        }
    }

    static SqlException createDuplicateError(Table table, Index index, @Nullable Object[] row) {
        String values = index.getColumnPositions().stream()
                .map(position -> TextFormat.formatValue(
                        table.getColumns().get(position).type(), requireNonNull(row[position]), ZoneOffset.UTC))
                .collect(joining("-"));
        return new SqlException(ErrorCode.DUP_ENTRY, values, table.getName() + "." + index.name());
    }

    /**
     * A unique key may belong to another row with the same value, since uniqueness is not established yet; it then stays.
     * An absent key is deleted all the same, because a concurrent backfill may be writing it.
     */
    private static void removeEntry(Transaction transaction, @Nullable IndexEntry entry) {
        if (entry == null) {
            return;
        }
        if (!entry.isUnique()) {
            transaction.writeIndexEntry(entry.key(), null);
            return;
        }
        byte[] owner = transaction.get(entry.key(), ColumnMask.ALL, LockMode.EXCLUSIVE);
        if (owner == null || Arrays.equals(owner, entry.value())) {
            transaction.delete(entry.key());
        }
    }
}
