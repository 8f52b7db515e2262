package io.blipdb.sql.ddl.online;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.ResolvedForeignKey.Side;
import io.blipdb.sql.ddl.table.ForeignKeyRules;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.constraint.ParentCheck;
import io.blipdb.sql.executor.write.table.RowChangeListener;
import io.blipdb.sql.executor.write.table.WriteContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key that is being added, and the listener for writes of its parent. It acts as RESTRICT whatever its
 * declared actions, because a cascade could not be undone if the change failed.
 *
 * <p>The child index may still be incomplete. A child that the parent's writer therefore misses is found by the
 * validation phase, which starts only after the backfill.
 */
final class PendingForeignKey implements RowChangeListener {
    private final ResolvedForeignKey foreignKey;
    private final Side child;
    private final Side parent;
    private final ParentCheck parentCheck;

    PendingForeignKey(ResolvedForeignKey foreignKey) {
        if (foreignKey.parent() == null) {
            throw SqlException.unsupported("adding a foreign key and the key that it references in one statement");
        }
        if (OutdatedValues.hasOutdatedKeys(
                foreignKey.parent().table(), foreignKey.parent().index().getIndex())) {
            throw SqlException.unsupported("adding a foreign key before its parent is migrated");
        }
        this.foreignKey = foreignKey;
        this.child = foreignKey.child();
        this.parent = foreignKey.parent();
        this.parentCheck = new ParentCheck(foreignKey);
        ForeignKeyRules.checkParent(foreignKey.definition(), child.table(), parent.table());
    }

    QualifiedName getParentName() {
        return parent.table().getQualifiedName();
    }

    List<Integer> getChildPositions() {
        return child.columnPositions();
    }

    void checkParentExists(Transaction transaction, @Nullable Object[] childRow) {
        parentCheck.requireParent(childRow, transaction);
    }

    @Override
    public void onRowChange(
            StatementContext context, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        byte[] prefix = oldRow == null ? null : encodePrefix(oldRow, parent, child);
        if (prefix == null
                || !WriteContext.checksForeignKeys(context)
                || (newRow != null && Arrays.equals(prefix, encodePrefix(newRow, parent, child)))) {
            return;
        }
        try (Cursor children = context.getTransaction()
                .scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.EXISTENCE, LockMode.SHARED)) {
            if (children.next()) {
                throw new SqlException(ErrorCode.ROW_IS_REFERENCED_2, foreignKey.formatForError());
            }
        }
    }

    @Override
    public boolean observesColumn(int columnPosition) {
        return parent.columnPositions().contains(columnPosition);
    }

    /** Encodes the key columns of {@code row} for the index of {@code otherSide}; null if one of them is NULL. */
    private static byte @Nullable [] encodePrefix(@Nullable Object[] row, Side side, Side otherSide) {
        @Nullable Object[] values = new Object[side.columnPositions().size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = row[side.columnPositions().get(i)];
            if (values[i] == null) {
                return null;
            }
        }
        return otherSide.index().encodePrefix(values, values.length);
    }
}
