package io.blipdb.sql.planner.optimizer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.codec.KeyReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Size estimates for one table, sampled from the local store when a plan first needs them. Thread-safe. */
final class TableStatistics {
    /** A table that is small now may have grown by the time a cached plan runs. */
    private static final double MINIMUM_ROW_COUNT = 100;

    private static final double UNSAMPLED_ROWS_PER_PREFIX = 10;
    private static final int SAMPLED_PREFIX_COUNT = 8;
    private static final int MAXIMUM_SAMPLED_ROWS_PER_PREFIX = 128;
    private static final Cache<Table, TableStatistics> CACHE = Caffeine.newBuilder()
            .weakKeys()
            .expireAfterWrite(Duration.ofSeconds(2))
            .build();

    private record IndexPrefix(int keyspaceId, int partCount) {}

    private final TransactionManager manager;
    private final double rowCount;
    private final Map<IndexPrefix, Double> samples = new ConcurrentHashMap<>();

    private TableStatistics(int primaryKeyspaceId, TransactionManager manager) {
        this.manager = manager;
        this.rowCount = MINIMUM_ROW_COUNT + estimateKeyCount(Keys.getKeyspaceStart(primaryKeyspaceId));
    }

    static TableStatistics of(Table table, TransactionManager manager) {
        return CACHE.get(table, _ -> new TableStatistics(table.getPrimaryIndex().keyspaceId(), manager));
    }

    /**
     * Estimates how many rows share the values of the first {@code partCount} parts. Each part is assumed to halve the
     * count at least, because a column that has one value now, such as a status, will have several later.
     */
    double estimateRowsPerPrefix(IndexLayout index, int partCount) {
        double estimate = rowCount;
        for (int count = 1; count <= partCount; count++) {
            estimate = (estimate + 1) / 2;
            if (count <= index.getKeyParts().size()) {
                IndexPrefix prefix = new IndexPrefix(index.getIndex().keyspaceId(), count);
                estimate = Math.min(estimate, samples.computeIfAbsent(prefix, _ -> samplePrefixes(index, prefix)));
            }
        }
        return estimate;
    }

    /** Returns the mean size of the first groups of entries that share {@code prefix}. */
    private double samplePrefixes(IndexLayout index, IndexPrefix prefix) {
        byte[] from = Keys.getKeyspaceStart(prefix.keyspaceId);
        byte[] end = Keys.getKeyspaceEnd(prefix.keyspaceId);
        double totalRowCount = UNSAMPLED_ROWS_PER_PREFIX;
        int groupCount = 1;
        try (Transaction transaction = manager.beginLocalRead()) {
            for (; groupCount <= SAMPLED_PREFIX_COUNT; groupCount++) {
                try (Cursor cursor = transaction.scan(from, end, false, ColumnMask.EXISTENCE, LockMode.PLAIN)) {
                    if (!cursor.next()) {
                        break;
                    }
                    KeyReader reader = new KeyReader(cursor.getKey(), Keys.KEYSPACE_ID_BYTES);
                    index.getKeyParts().subList(0, prefix.partCount).forEach(reader::skipValue);
                    byte[] groupPrefix = Arrays.copyOf(cursor.getKey(), reader.getOffset());
                    totalRowCount += countGroup(cursor, groupPrefix);
                    from = Keys.getPrefixEnd(groupPrefix);
                }
            }
        }
        return totalRowCount / groupCount;
    }

    private long countGroup(Cursor cursor, byte[] groupPrefix) {
        byte[] groupEnd = Keys.getPrefixEnd(groupPrefix);
        for (int count = 1; count < MAXIMUM_SAMPLED_ROWS_PER_PREFIX; count++) {
            if (!cursor.next() || Arrays.compareUnsigned(cursor.getKey(), groupEnd) >= 0) {
                return count;
            }
        }
        return Math.max(MAXIMUM_SAMPLED_ROWS_PER_PREFIX, estimateKeyCount(groupPrefix));
    }

    private long estimateKeyCount(byte[] prefix) {
        return manager.estimateRange(prefix, Keys.getPrefixEnd(prefix)).keyCount();
    }
}
