package io.blipdb.sql.executor.write.constraint;

import com.google.common.collect.Iterables;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The child side of a foreign key. It reads the parent's index entry as REFERENCED, which at every isolation level
 * conflicts with the entry's removal on any node, but not with other children or with updates of other columns.
 */
public final class ParentCheck {
    private final ResolvedForeignKey foreignKey;
    private final long columnMask;
    private final int firstIndexPosition;

    public ParentCheck(ResolvedForeignKey foreignKey) {
        this.foreignKey = foreignKey;
        this.firstIndexPosition = Iterables.indexOf(
                foreignKey.child().table().getIndexes(),
                index -> index.startsWithColumns(foreignKey.child().columnPositions()));
        this.columnMask = foreignKey
                .child()
                .table()
                .getLayout()
                .getColumnMask(foreignKey.child().columnPositions());
    }

    /** Throws error 1452 unless {@code childRow} has a parent or a NULL in the key. */
    public void requireParent(@Nullable Object[] childRow, Transaction transaction) {
        @Nullable Object[] values = extractKey(foreignKey.child(), childRow);
        Side parent = foreignKey.parent();
        if (!Arrays.asList(values).contains(null) && (parent == null || !referenceEntry(parent, values, transaction))) {
            throw new SqlException(ErrorCode.NO_REFERENCED_ROW_2, foreignKey.formatForError());
        }
    }

    /** The foreign key that cascades an update needs no check: its parent row is written next. */
    public boolean isNeeded(long changedMask, CascadePath path) {
        return (changedMask & columnMask) != 0 && !foreignKey.definition().equals(path.lastKey());
    }

    /** Returns whether an index at or before {@code indexPosition} starts with the key's columns. */
    public boolean precedesIndex(int indexPosition) {
        return firstIndexPosition <= indexPosition;
    }

    public static @Nullable Object[] extractKey(Side side, @Nullable Object[] row) {
        @Nullable Object[] values = new Object[side.columnPositions().size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = row[side.columnPositions().get(index)];
        }
        return values;
    }

    private static boolean referenceEntry(Side parent, @Nullable Object[] values, Transaction transaction) {
        byte[] key = parent.index().encodePrefix(values, values.length);
        if (!parent.isUniqueKey()) {
            // As in InnoDB, any row with the values is a parent. Deleting one acts on the children even if others
            // remain.
            try (Cursor entries =
                    transaction.scan(key, Keys.getPrefixEnd(key), false, ColumnMask.EXISTENCE, LockMode.PLAIN)) {
                if (!entries.next()) {
                    return referenceRange(key, transaction);
                }
                key = entries.getKey();
            }
        }
        return transaction.get(key, ColumnMask.EXISTENCE, LockMode.REFERENCED) != null;
    }

    /** Records the absence of a parent with {@code prefix}, so that one that is newer than the snapshot is found. */
    private static boolean referenceRange(byte[] prefix, Transaction transaction) {
        try (Cursor entries =
                transaction.scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.EXISTENCE, LockMode.REFERENCED)) {
            return entries.next();
        }
    }
}
