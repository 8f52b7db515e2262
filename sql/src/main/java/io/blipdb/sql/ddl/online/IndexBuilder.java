package io.blipdb.sql.ddl.online;

import com.google.common.collect.Lists;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexEntry;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills new secondary indexes of a table whose rows stay where they are. */
final class IndexBuilder implements TargetWriter {
    private final Table target;
    private final TargetEntries entries;
    private final RowConverter converter;
    private final List<IndexLayout> newIndexes;
    private final RowDecoder decoder;
    private final long columnMask;
    private final boolean hasReaders;

    /**
     * Creates a builder for the indexes of the target that {@code source} lacks.
     *
     * @param hasReaders whether a {@link PendingForeignKey} scans the incomplete indexes. Only then must a backfilled
     *     non-unique entry conflict with clients.
     */
    IndexBuilder(Table source, TargetEntries entries, RowConverter converter, boolean hasReaders) {
        this.hasReaders = hasReaders;
        this.target = entries.target();
        this.entries = entries;
        this.converter = converter;
        List<Integer> existingIds = Lists.transform(source.getIndexes(), Index::keyspaceId);
        this.newIndexes = target.getLayout().getSecondaryLayouts().stream()
                .filter(layout -> !existingIds.contains(layout.getIndex().keyspaceId()))
                .toList();
        BitSet indexedColumns = new BitSet();
        newIndexes.forEach(layout -> layout.getIndex().getColumnPositions().forEach(indexedColumns::set));
        this.decoder = target.getLayout().createDecoder(indexedColumns);
        this.columnMask = target.getLayout().getColumnMask(indexedColumns);
    }

    @Override
    public long getColumnMask() {
        return columnMask;
    }

    @Override
    public @Nullable Object @Nullable [] applyWrite(
            Transaction transaction, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        @Nullable Object[] oldTargetRow = oldRow == null ? null : converter.convertRow(transaction, oldRow, null);
        @Nullable Object[] newTargetRow = newRow == null ? null : converter.convertRow(transaction, newRow, null);
        for (IndexLayout index : newIndexes) {
            entries.replaceEntry(transaction, index, oldTargetRow, newTargetRow);
        }
        return newTargetRow;
    }

    @Override
    public boolean isBackfilled(Transaction snapshot, byte[] key, byte[] value) {
        @Nullable Object[] row = decodeIndexedColumns(key, value);
        return newIndexes.stream().allMatch(index -> containsEntry(snapshot, index.encodeEntry(row, key)));
    }

    @Override
    public int backfillRow(Transaction transaction, byte[] key, byte[] value) {
        @Nullable Object[] row = decodeIndexedColumns(key, value);
        int sizeBytes = 0;
        for (IndexLayout index : newIndexes) {
            IndexEntry entry = index.encodeEntry(row, key);
            if (!entry.isUnique() && !hasReaders) {
                transaction.putUncertified(entry.key(), entry.value());
            } else if (!entry.isUnique() || !containsEntry(transaction, entry)) {
                entries.addEntry(transaction, index, entry, row);
            }
            sizeBytes += entry.key().length + entry.value().length;
        }
        return sizeBytes;
    }

    private @Nullable Object[] decodeIndexedColumns(byte[] key, byte[] value) {
        @Nullable Object[] row = new Object[target.getColumns().size()];
        decoder.decode(key, value, row, 0);
        return row;
    }

    private static boolean containsEntry(Transaction transaction, IndexEntry entry) {
        return Arrays.equals(transaction.get(entry.key(), ColumnMask.ALL, LockMode.PLAIN), entry.value());
    }
}
