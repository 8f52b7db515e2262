package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.Values;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Estimates how often the values of a column without an index repeat, from the first rows of its table. */
final class ColumnSampler {
    private static final int MINIMUM_ROW_COUNT = 32;
    private static final int MAXIMUM_ROW_COUNT = 128;
    private static final int MAXIMUM_BYTES = 128 << 10;

    private ColumnSampler() {}

    /** Returns the probability that two rows have the same value at {@code position}. */
    static double sampleSelectivity(Table table, int position, TransactionManager manager) {
        Multiset<Object> values = readValues(table, position, manager);
        double equalPairCount = values.entrySet().stream()
                .mapToInt(entry -> countPairs(entry.getCount()))
                .sum();
        // Adjacent rows often share a value, so a sample with many duplicates proves nothing.
        return values.size() < MINIMUM_ROW_COUNT
                ? Costs.EQUALITY_SELECTIVITY
                : Math.min(Costs.EQUALITY_SELECTIVITY, (1 + equalPairCount) / countPairs(values.size()));
    }

    private static int countPairs(int count) {
        return count * (count - 1) / 2;
    }

    private static Multiset<Object> readValues(Table table, int position, TransactionManager manager) {
        BitSet positions = new BitSet();
        positions.set(position);
        RowDecoder decoder = table.getLayout().createDecoder(positions);
        @Nullable Object[] row = new @Nullable Object[table.getColumns().size()];
        Multiset<Object> values = HashMultiset.create();
        try (Transaction transaction = manager.beginLocalRead();
                Cursor cursor = transaction.scanKeyspace(table.getPrimaryIndex().keyspaceId(), false)) {
            for (long sizeBytes = 0;
                    sizeBytes < MAXIMUM_BYTES && values.size() < MAXIMUM_ROW_COUNT && cursor.next();
                    sizeBytes += cursor.getValue().length) {
                decoder.decode(cursor.getKey(), cursor.getValue(), row, 0);
                values.add(Values.toHashKey(table.getColumns().get(position).type(), row[position]));
            }
        }
        return values;
    }
}
