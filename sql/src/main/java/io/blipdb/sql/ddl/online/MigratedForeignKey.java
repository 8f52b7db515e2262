package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.ParentCheck;
import io.blipdb.sql.type.CollationVersion;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key on text whose tables are migrating to collation version 2. Each child must equal its parent under both
 * versions. Writers of the parent need no check, because any change of its key cascades or is restricted.
 */
record MigratedForeignKey(ResolvedForeignKey foreignKey) {
    List<Integer> getChildPositions() {
        return foreignKey.child().columnPositions();
    }

    boolean hasSameKey(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        return Arrays.deepEquals(
                ParentCheck.extractKey(foreignKey.child(), oldRow), ParentCheck.extractKey(foreignKey.child(), newRow));
    }

    /** Throws error 1452 if {@code childRow} has a parent only at version 1. An existing orphan passes. */
    void checkParentMatches(Transaction transaction, @Nullable Object[] childRow) {
        Side parent = foreignKey.parent();
        @Nullable Object[] childKey = ParentCheck.extractKey(foreignKey.child(), childRow);
        if (parent == null || Arrays.asList(childKey).contains(null)) {
            return;
        }
        byte[] entryKey = parent.index().encodePrefix(childKey, childKey.length);
        byte[] entryValue = transaction.get(entryKey, ColumnMask.EXISTENCE, LockMode.PLAIN);
        if (entryValue == null) {
            return;
        }
        byte[] parentValue = transaction.get(
                parent.index().getPrimaryKey(entryKey, entryValue),
                parent.table().getLayout().getColumnMask(parent.columnPositions()),
                LockMode.PLAIN);
        // A cascade may have deleted the row, but not yet its index entry.
        if (parentValue == null) {
            return;
        }
        @Nullable
        Object[] parentKey =
                ParentCheck.extractKey(parent, parent.table().getLayout().decodeRow(parentValue));
        for (int index = 0; index < childKey.length; index++) {
            if (childKey[index] instanceof String text
                    && parent.index()
                                    .getKeyParts()
                                    .get(index)
                                    .type()
                                    .collation()
                                    .atVersion(CollationVersion.VERSION_2)
                                    .compare(text, (String) requireNonNull(parentKey[index]))
                            != 0) {
                throw new SqlException(ErrorCode.NO_REFERENCED_ROW_2, foreignKey.formatForError());
            }
        }
    }
}
