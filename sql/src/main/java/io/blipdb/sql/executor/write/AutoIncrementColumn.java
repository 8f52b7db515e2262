package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.NumericRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The AUTO_INCREMENT column of a table.
 *
 * @param maxValue the maximum of the column's type, as an unsigned number
 * @param index an index that starts with the column
 */
public record AutoIncrementColumn(Table table, int position, long maxValue, IndexLayout index) {
    public static @Nullable AutoIncrementColumn find(Table table) {
        int position = table.findAutoIncrementPosition();
        if (position < 0) {
            return null;
        }
        Column column = table.getColumns().get(position);
        IndexLayout index = requireNonNull(ResolvedForeignKey.Side.find(table, List.of(column.name())))
                .index();
        return new AutoIncrementColumn(
                table, position, NumericRange.of(column.type()).maximum().longValue(), index);
    }

    /** Returns the column's value in {@code row}, or 0 for NULL. */
    long getValue(@Nullable Object[] row) {
        return row[position] instanceof Long value ? value : 0;
    }

    /** Returns whether inserting a value that exists is a key conflict. */
    boolean isUniqueAlone() {
        return index.getIndex().unique() && index.getKeyParts().size() == 1;
    }

    boolean containsValue(long value, Transaction transaction) {
        byte[] prefix = index.encodePrefix(new Object[] {value}, 1);
        try (Cursor cursor =
                transaction.scan(prefix, Keys.getPrefixEnd(prefix), false, ColumnMask.EXISTENCE, LockMode.PLAIN)) {
            return cursor.next();
        }
    }
}
