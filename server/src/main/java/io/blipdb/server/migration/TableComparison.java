package io.blipdb.server.migration;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.TableLayout.Column;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one table by the sums of its rows' 64-bit hashes. Only the totals decide, since the servers may put a text key
 * into different ranges. Thread-safe.
 */
final class TableComparison {
    /** Bounds the memory of the search for an example. */
    private static final int MAX_SEARCHED_ROW_COUNT = 10 * KeyRanges.RANGE_ROW_COUNT;

    private static final int MAX_EXAMPLE_LENGTH = 200;

    /** The sums of the hashes of some rows, and of each column's values in them. */
    private static final class Digest {
        private final long[] columnSums;
        private long rowCount;
        private long rowSum;

        Digest(int columnCount) {
            columnSums = new long[columnCount];
        }

        void addRows(long addedRowCount, long addedRowSum, long[] addedColumnSums) {
            rowCount += addedRowCount;
            rowSum += addedRowSum;
            Arrays.setAll(columnSums, index -> columnSums[index] + addedColumnSums[index]);
        }

        boolean hasSameRows(Digest other) {
            return rowCount == other.rowCount && rowSum == other.rowSum;
        }
    }

    /** The table on one server. {@code otherColumns} are the counterparts of its columns. */
    private static final class Side {
        private final TableLayout layout;
        private final List<Column> otherColumns;
        private final List<String> selections;
        private final Digest total;
        private volatile long countedRowCount;

        Side(TableLayout layout, List<Column> otherColumns) {
            this.layout = layout;
            this.otherColumns = otherColumns;
            selections = IntStream.range(0, otherColumns.size())
                    .mapToObj(index ->
                            StoredValues.formatSelection(layout.columns().get(index), otherColumns.get(index)))
                    .toList();
            total = new Digest(selections.size());
        }

        /** Counts without the ranges and without transferring rows, so that rows which both sides skip are noticed. */
        void countRows(Session session) throws SQLException {
            countedRowCount = Long.parseLong(session.executeRequest(server -> Queries.queryRows(
                            server, "SELECT COUNT(*) FROM " + layout.table().formatName()))
                    .getFirst()
                    .getFirst());
        }

        Digest computeDigest(Session session, String condition) throws SQLException {
            return session.executeRequest(server -> {
                var digest = new Digest(selections.size());
                layout.readRows(server, selections, condition, row -> {
                    long[] hashes = hashValues(row);
                    digest.addRows(1, hashRow(hashes), hashes);
                });
                return digest;
            });
        }

        Multiset<Long> readRowHashes(Session session, String condition) throws SQLException {
            return session.executeRequest(server -> {
                Multiset<Long> hashes = HashMultiset.create();
                layout.readRows(server, selections, condition, row -> hashes.add(hashRow(hashValues(row))));
                return hashes;
            });
        }

        /** Returns the key of a row whose hash {@code otherHashes} lacks. Without a key, all columns identify the row. */
        Optional<String> findUnmatchedKey(Session session, String condition, Multiset<Long> otherHashes)
                throws SQLException {
            boolean hasKey = layout.columns().stream().anyMatch(Column::isKey);
            List<Column> keyColumns = layout.columns().stream()
                    .filter(column -> !hasKey || column.isKey())
                    .toList();
            List<String> selectionsWithKey = new ArrayList<>(selections);
            keyColumns.forEach(column -> selectionsWithKey.add(column.formatSelection()));
            return session.executeRequest(server -> {
                Multiset<Long> unmatchedHashes = HashMultiset.create(otherHashes);
                List<String> keys = new ArrayList<>();
                layout.readRows(server, selectionsWithKey, condition, row -> {
                    if (!unmatchedHashes.remove(hashRow(hashValues(row))) && keys.isEmpty()) {
                        keys.add(formatKey(keyColumns, row.subList(selections.size(), row.size())));
                    }
                });
                return keys.stream().findFirst();
            });
        }

        private long[] hashValues(List<byte @Nullable []> row) {
            long[] hashes = new long[selections.size()];
            Arrays.setAll(
                    hashes,
                    index -> StoredValues.hashValue(
                            layout.columns().get(index), otherColumns.get(index), row.get(index)));
            return hashes;
        }
    }

    private final Side source;
    private final Side target;
    private final AtomicBoolean isCounted = new AtomicBoolean();
    private volatile @Nullable String example;
    private volatile @Nullable SQLException targetError;

    /** Compares the columns of {@code sourceLayout}. One that {@code targetColumns} lacks is a difference. */
    TableComparison(TableLayout sourceLayout, List<Column> targetColumns) {
        List<Column> counterparts = sourceLayout.columns().stream()
                .map(column -> targetColumns.stream()
                        .filter(candidate -> candidate.name().equalsIgnoreCase(column.name()))
                        .findFirst()
                        .orElse(column))
                .toList();
        source = new Side(sourceLayout, counterparts);
        target = new Side(new TableLayout(sourceLayout.table(), counterparts, null), sourceLayout.columns());
    }

    /** Returns the number of the source's rows that match {@code condition}. */
    long compareRange(Session sourceSession, Session targetSession, String condition) throws SQLException {
        if (!isCounted.getAndSet(true)) {
            source.countRows(sourceSession);
            target.countRows(targetSession);
        }
        Digest sourceDigest = source.computeDigest(sourceSession, condition);
        Digest targetDigest;
        try {
            targetDigest = target.computeDigest(targetSession, condition);
        } catch (SQLSyntaxErrorException missingColumn) {
            targetError = missingColumn;
            return sourceDigest.rowCount;
        }
        synchronized (this) {
            source.total.addRows(sourceDigest.rowCount, sourceDigest.rowSum, sourceDigest.columnSums);
            target.total.addRows(targetDigest.rowCount, targetDigest.rowSum, targetDigest.columnSums);
        }
        if (example == null
                && !sourceDigest.hasSameRows(targetDigest)
                && Math.max(sourceDigest.rowCount, targetDigest.rowCount) <= MAX_SEARCHED_ROW_COUNT) {
            Optional<String> key =
                    source.findUnmatchedKey(sourceSession, condition, target.readRowHashes(targetSession, condition));
            example = key.isPresent()
                    ? key.get()
                    : target.findUnmatchedKey(targetSession, condition, source.readRowHashes(sourceSession, condition))
                            .orElse(null);
        }
        return sourceDigest.rowCount;
    }

    synchronized Optional<Finding> findDifference() {
        String subject = source.layout.table().formatSubject();
        SQLException error = targetError;
        if (error != null) {
            return Optional.of(Finding.ofError(Severity.DIFFERS, subject, error));
        }
        if (source.countedRowCount != target.countedRowCount || !source.total.hasSameRows(target.total)) {
            return Optional.of(new Finding(
                    Severity.DIFFERS,
                    subject,
                    "its %d rows on the source are not the %d on the target%s%s"
                            .formatted(
                                    source.countedRowCount,
                                    target.countedRowCount,
                                    example == null ? "" : ", as at " + example,
                                    formatDifferingColumns())));
        }
        return source.total.rowCount == source.countedRowCount
                ? Optional.empty()
                : Optional.of(new Finding(
                        Severity.UNCHECKED,
                        subject,
                        "it has %d rows, but %d were read".formatted(source.countedRowCount, source.total.rowCount)));
    }

    private String formatDifferingColumns() {
        String names = IntStream.range(0, source.selections.size())
                .filter(index -> source.total.columnSums[index] != target.total.columnSums[index])
                .mapToObj(index -> source.layout.columns().get(index))
                .map(column -> column.name() + (column.isGenerated() ? " (generated)" : ""))
                .collect(joining(", "));
        return names.isEmpty() || source.total.rowCount != target.total.rowCount ? "" : "; values differ in " + names;
    }

    private static long hashRow(long[] valueHashes) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (long hash : valueHashes) {
            hasher.putLong(hash);
        }
        return hasher.hash().asLong();
    }

    private static String formatKey(List<Column> columns, List<byte @Nullable []> values) {
        String key = IntStream.range(0, columns.size())
                .mapToObj(index ->
                        columns.get(index).name() + " = " + columns.get(index).formatLiteral(values.get(index)))
                .collect(joining(", "));
        return Ascii.truncate(key, MAX_EXAMPLE_LENGTH, "...");
    }
}
