package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableLayout;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a table into new keyspaces. A temporary keyspace maps each copied row's old primary key to its new one, which
 * cannot always be computed again: it may be a new AUTO_INCREMENT value or row id.
 */
final class TableCopier implements TargetWriter {
    private final TableLayout sourceLayout;
    private final Table target;
    private final TargetEntries entries;
    private final RowConverter converter;
    private final int mappingKeyspaceId;

    TableCopier(Table source, TargetEntries entries, RowConverter converter, int mappingKeyspaceId) {
        this.sourceLayout = source.getLayout();
        this.target = entries.target();
        this.entries = entries;
        this.converter = converter;
        this.mappingKeyspaceId = mappingKeyspaceId;
    }

    @Override
    public long getColumnMask() {
        return ColumnMask.ALL;
    }

    @Override
    public @Nullable Object @Nullable [] applyWrite(
            Transaction transaction, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        @Nullable
        Object[] oldCopy = oldRow == null ? null : removeCopy(transaction, sourceLayout.encodePrimaryKey(oldRow));
        @Nullable
        Object[] newCopy =
                newRow == null ? null : addCopy(transaction, sourceLayout.encodePrimaryKey(newRow), newRow, oldCopy);
        replaceEntries(transaction, oldCopy, newCopy);
        return newCopy;
    }

    private void replaceEntries(
            Transaction transaction, @Nullable Object @Nullable [] oldCopy, @Nullable Object @Nullable [] newCopy) {
        for (IndexLayout index : target.getLayout().getSecondaryLayouts()) {
            entries.replaceEntry(transaction, index, oldCopy, newCopy);
        }
    }

    @Override
    public boolean isBackfilled(Transaction snapshot, byte[] key, byte[] value) {
        return snapshot.get(encodeMappingKey(key), ColumnMask.ALL, LockMode.PLAIN) != null;
    }

    @Override
    public int backfillRow(Transaction transaction, byte[] key, byte[] value) {
        if (!isBackfilled(transaction, key, value)) {
            // A key of release 0.1.0 cannot be computed from its row.
            replaceEntries(transaction, null, addCopy(transaction, key, sourceLayout.decodeRow(value), null));
        }
        return value.length + key.length * (1 + target.getIndexes().size());
    }

    /** Returns the removed copy, or null if the row was not copied yet. */
    private @Nullable Object @Nullable [] removeCopy(Transaction transaction, byte[] sourceKey) {
        byte[] mappingKey = encodeMappingKey(sourceKey);
        byte[] targetKey = transaction.get(mappingKey, ColumnMask.ALL, LockMode.EXCLUSIVE);
        transaction.delete(mappingKey);
        if (targetKey == null) {
            return null;
        }
        byte[] value = requireNonNull(transaction.get(targetKey, ColumnMask.ALL, LockMode.EXCLUSIVE));
        transaction.delete(targetKey);
        return target.getLayout().decodeRow(value);
    }

    private @Nullable Object[] addCopy(
            Transaction transaction,
            byte[] sourceKey,
            @Nullable Object[] sourceRow,
            @Nullable Object @Nullable [] oldCopy) {
        @Nullable Object[] copy = converter.convertRow(transaction, sourceRow, oldCopy);
        byte[] targetKey = target.getLayout().encodePrimaryKey(copy);
        entries.insertUniqueKey(
                transaction,
                target.getLayout().getPrimaryLayout(),
                targetKey,
                target.getLayout().encodeRow(copy),
                copy);
        transaction.put(encodeMappingKey(sourceKey), targetKey, ColumnMask.ALL);
        return copy;
    }

    private byte[] encodeMappingKey(byte[] sourceKey) {
        return ByteBuffer.wrap(sourceKey.clone()).putInt(mappingKeyspaceId).array();
    }
}
