package io.blipdb.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.SqlType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The overflow of a hash table. Sorting by encoded key, which starts with the hash, makes equal keys adjacent. */
public final class KeyedRows implements AutoCloseable {
    /** Receives the rows of each key in the order in which they were added. */
    public interface Visitor {
        boolean visitRow(@Nullable Object[] row, boolean isFirstOfKey);
    }

    private final int valueCount;
    private final ExternalSorter sorter;
    private byte[] previousKey = new byte[0];
    private boolean isEmpty = true;

    public KeyedRows(int valueCount, StatementContext context) {
        this.valueCount = valueCount;
        sorter = ExternalSorter.ofKey(valueCount, SqlType.LONGBLOB, context);
    }

    /** Adds {@code values} under a {@code key} that a {@link HashKey} has computed. */
    public void addRow(Object key, @Nullable Object[] values) {
        @Nullable Object[] row = Arrays.copyOf(values, valueCount + 1);
        row[valueCount] = HashKey.encodeKey(key);
        sorter.addRow(row);
        isEmpty = false;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    /** Returns false if {@code visitor} stopped the iteration. */
    public boolean visitRows(Visitor visitor) {
        return sorter.visitSortedRows(row -> {
            boolean isFirstOfKey = !Arrays.equals(getKey(row), previousKey);
            previousKey = getKey(row);
            return visitor.visitRow(row, isFirstOfKey);
        });
    }

    static byte[] getKey(@Nullable Object[] row) {
        return (byte[]) requireNonNull(row[row.length - 1]);
    }

    @Override
    public void close() {
        sorter.close();
    }
}
