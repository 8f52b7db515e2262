package io.blipdb.sql.planner.optimizer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Doubles;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyReader;
import io.blipdb.sql.type.codec.KeyWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;

/** Size estimates for one table, sampled from the local store when a plan first needs them. Thread-safe. */
final class TableStatistics {
    /** A table that is small now may have grown by the time a cached plan runs. */
    private static final double MINIMUM_ROW_COUNT = 100;

    private static final double UNSAMPLED_ROWS_PER_PREFIX = 10;
    private static final int SAMPLED_PREFIX_COUNT = 8;

    private static final Cache<Table, TableStatistics> CACHE = Caffeine.newBuilder()
            .weakKeys()
            .expireAfterWrite(Duration.ofSeconds(2))
            .build();

    private record IndexPrefix(int keyspaceId, int partCount) {}

    /**
     * The mean numbers of entries that share a prefix, at each end of an index. They differ if the values are skewed.
     *
     * @param nullCount the size of the first sampled group whose last value is NULL. The means exclude it, because
     *     {@code =} never finds it.
     */
    private record Sample(double firstMean, double lastMean, double nullCount) {}

    private final TransactionManager manager;
    private final double rowCount;
    private final Map<IndexPrefix, Sample> samples = new ConcurrentHashMap<>();

    private final Map<Integer, Double> selectivities = new ConcurrentHashMap<>();

    private TableStatistics(int primaryKeyspaceId, TransactionManager manager) {
        this.manager = manager;
        this.rowCount =
                Math.max(MINIMUM_ROW_COUNT, (double) estimateKeyCount(Keys.getKeyspaceStart(primaryKeyspaceId)));
    }

    static TableStatistics of(Table table, TransactionManager manager) {
        return CACHE.get(table, _ -> new TableStatistics(table.getPrimaryIndex().keyspaceId(), manager));
    }

    /** Estimates the fraction of the rows of {@code table} that have one value in the column at {@code position}. */
    double estimateEqualitySelectivity(Table table, int position) {
        return selectivities.computeIfAbsent(
                position, _ -> Math.max(1 / rowCount, ColumnSampler.sampleSelectivity(table, position, manager)));
    }

    double getRowCount() {
        return rowCount;
    }

    /**
     * Estimates how many rows share the values of the first {@code partCount} parts. Each part is assumed to halve the
     * count at least, because a column that has one value now, such as a status, will have several later.
     */
    double estimateRowsPerPrefix(IndexLayout index, int partCount) {
        return estimateFromSamples(index, partCount, sample -> Math.sqrt(sample.firstMean * sample.lastMean));
    }

    /** Like {@link #estimateRowsPerPrefix}, for a frequent value, which may be NULL if {@code includesNull}. */
    double estimateRowsPerFrequentPrefix(IndexLayout index, int partCount, boolean includesNull) {
        return estimateFromSamples(
                index,
                partCount,
                sample -> Doubles.max(sample.firstMean, sample.lastMean, includesNull ? sample.nullCount : 0));
    }

    private double estimateFromSamples(IndexLayout index, int partCount, ToDoubleFunction<Sample> statistic) {
        double estimate = rowCount;
        for (int count = 1; count <= partCount; count++) {
            estimate = (estimate + 1) / 2;
            if (count <= index.getKeyParts().size()) {
                IndexPrefix prefix = new IndexPrefix(index.getIndex().keyspaceId(), count);
                estimate = Math.min(
                        estimate,
                        statistic.applyAsDouble(samples.computeIfAbsent(prefix, _ -> samplePrefixes(index, prefix))));
            }
        }
        return estimate;
    }

    private Sample samplePrefixes(IndexLayout index, IndexPrefix prefix) {
        List<KeyPart> parts = index.getKeyParts().subList(0, prefix.partCount);
        List<byte[]> firstPrefixes = readPrefixes(prefix.keyspaceId, parts, false);
        boolean isComplete = firstPrefixes.size() < SAMPLED_PREFIX_COUNT;
        long nullCount = !firstPrefixes.isEmpty() && endsWithNull(firstPrefixes.getFirst(), parts)
                ? estimateKeyCount(firstPrefixes.removeFirst())
                : 0;
        double firstMean = estimateMeanSize(firstPrefixes);
        return new Sample(
                firstMean,
                isComplete
                        ? firstMean
                        : estimateMeanSize(
                                readPrefixes(prefix.keyspaceId, parts, true).reversed()),
                nullCount);
    }

    /** Returns the first distinct key prefixes of {@code parts} in the given direction. */
    private List<byte[]> readPrefixes(int keyspaceId, List<KeyPart> parts, boolean reverse) {
        List<byte[]> prefixes = new ArrayList<>();
        try (Transaction transaction = manager.beginLocalRead()) {
            while (prefixes.size() < SAMPLED_PREFIX_COUNT) {
                byte[] from = reverse || prefixes.isEmpty()
                        ? Keys.getKeyspaceStart(keyspaceId)
                        : Keys.getPrefixEnd(prefixes.getLast());
                byte[] to = !reverse || prefixes.isEmpty() ? Keys.getKeyspaceEnd(keyspaceId) : prefixes.getLast();
                try (Cursor cursor = transaction.scan(from, to, reverse, ColumnMask.EXISTENCE, LockMode.PLAIN)) {
                    if (!cursor.next()) {
                        break;
                    }
                    prefixes.add(Arrays.copyOf(
                            cursor.getKey(), skipParts(cursor.getKey(), parts).getOffset()));
                }
            }
        }
        return prefixes;
    }

    private static KeyReader skipParts(byte[] key, List<KeyPart> parts) {
        KeyReader reader = new KeyReader(key, Keys.KEYSPACE_ID_BYTES);
        parts.forEach(reader::skipValue);
        return reader;
    }

    private static boolean endsWithNull(byte[] prefix, List<KeyPart> parts) {
        int offset = skipParts(prefix, parts.subList(0, parts.size() - 1)).getOffset();
        return prefix[offset]
                == new KeyWriter().writeValue(parts.getLast(), null).toByteArray()[0];
    }

    /** Returns the mean size of the adjacent groups with the ascending {@code prefixes}, and of one assumed group. */
    private double estimateMeanSize(List<byte[]> prefixes) {
        long keyCount = prefixes.isEmpty()
                ? 0
                : manager.estimateRange(prefixes.getFirst(), Keys.getPrefixEnd(prefixes.getLast()))
                        .keyCount();
        return (UNSAMPLED_ROWS_PER_PREFIX + keyCount) / (1 + prefixes.size());
    }

    private long estimateKeyCount(byte[] prefix) {
        return manager.estimateRange(prefix, Keys.getPrefixEnd(prefix)).keyCount();
    }
}
