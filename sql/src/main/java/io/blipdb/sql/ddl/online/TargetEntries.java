package io.blipdb.sql.ddl.online;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.type.ConversionContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the entries of the incomplete indexes of {@code target}; {@code context} formats values in errors. */
record TargetEntries(Table target, ConversionContext context) {
    void replaceEntry(
            Transaction transaction,
            IndexLayout index,
            @Nullable Object @Nullable [] oldRow,
            @Nullable Object @Nullable [] newRow) {
        IndexEntry oldEntry = oldRow == null ? null : encodeEntry(index, oldRow);
        if (newRow == null) {
            removeEntry(transaction, oldEntry);
            return;
        }
        IndexEntry newEntry = encodeEntry(index, newRow);
        if (oldEntry == null || !oldEntry.hasSameBytes(newEntry)) {
            removeEntry(transaction, oldEntry);
            addEntry(transaction, index, newEntry, newRow);
        }
    }

    void addEntry(Transaction transaction, IndexLayout index, IndexEntry entry, @Nullable Object[] row) {
        if (entry.isUnique()) {
            insertUniqueKey(transaction, index, entry.key(), entry.value(), row);
        } else {
            transaction.writeIndexEntry(entry.key(), entry.value());
        }
    }

    void insertUniqueKey(Transaction transaction, IndexLayout index, byte[] key, byte[] value, @Nullable Object[] row) {
        if (!transaction.insert(key, value)) {
            throw new KeyConflict(index, key).createError(target, row, context);
        }
    }

    private IndexEntry encodeEntry(IndexLayout index, @Nullable Object[] row) {
        return index.encodeEntry(row, target.getLayout().encodePrimaryKey(row));
    }

    /**
     * A unique key may belong to another row with the same value, since uniqueness is not established yet; it then
     * stays. An absent key is deleted all the same, because a concurrent backfill may be writing it.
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
