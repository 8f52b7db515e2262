package io.blipdb.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.server.migration.Finding.Severity;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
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

    private record Digest(long rowCount, long hashSum) {
        Digest plus(Digest other) {
            return new Digest(rowCount + other.rowCount, hashSum + other.hashSum);
        }
    }

    private final TableLayout layout;
    private Digest sourceTotal = new Digest(0, 0);
    private Digest targetTotal = new Digest(0, 0);
    private volatile @Nullable String example;
    private volatile @Nullable SQLException targetError;

    TableComparison(TableLayout layout) {
        this.layout = layout;
    }

    /** Returns the number of the source's rows that match {@code condition}. */
    long compareRange(Connection source, Connection target, String condition) throws SQLException {
        Digest sourceDigest = computeDigest(source, condition);
        Digest targetDigest;
        try {
            targetDigest = computeDigest(target, condition);
        } catch (SQLSyntaxErrorException missingColumn) {
            targetError = missingColumn;
            return sourceDigest.rowCount();
        }
        synchronized (this) {
            sourceTotal = sourceTotal.plus(sourceDigest);
            targetTotal = targetTotal.plus(targetDigest);
        }
        if (example == null
                && !sourceDigest.equals(targetDigest)
                && Math.max(sourceDigest.rowCount(), targetDigest.rowCount()) <= MAX_SEARCHED_ROW_COUNT) {
            String key = findUnmatchedKey(source, target, condition);
            example = key != null ? key : findUnmatchedKey(target, source, condition);
        }
        return sourceDigest.rowCount();
    }

    synchronized Optional<Finding> findDifference() {
        String subject = layout.table().formatSubject();
        SQLException error = targetError;
        if (error != null) {
            return Optional.of(Finding.ofError(Severity.DIFFERS, subject, error));
        }
        return sourceTotal.equals(targetTotal)
                ? Optional.empty()
                : Optional.of(new Finding(
                        Severity.DIFFERS,
                        subject,
                        "its %d rows on the source are not the %d on the target%s"
                                .formatted(
                                        sourceTotal.rowCount(),
                                        targetTotal.rowCount(),
                                        example == null ? "" : ", as at " + example)));
    }

    private Digest computeDigest(Connection server, String condition) throws SQLException {
        var rowCount = new LongAdder();
        var hashSum = new LongAdder();
        layout.readRows(server, condition, row -> {
            rowCount.increment();
            hashSum.add(hashRow(row));
        });
        return new Digest(rowCount.sum(), hashSum.sum());
    }

    /** Returns the key of a row of {@code server} that {@code otherServer} does not have with the same values. */
    private @Nullable String findUnmatchedKey(Connection server, Connection otherServer, String condition)
            throws SQLException {
        Multiset<Long> otherHashes = HashMultiset.create();
        layout.readRows(otherServer, condition, row -> otherHashes.add(hashRow(row)));
        List<String> keys = new ArrayList<>();
        layout.readRows(server, condition, row -> {
            if (!otherHashes.remove(hashRow(row)) && keys.isEmpty()) {
                keys.add(formatKey(row));
            }
        });
        return keys.isEmpty() ? null : keys.getFirst();
    }

    private long hashRow(List<byte @Nullable []> row) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int index = 0; index < row.size(); index++) {
            byte[] value = row.get(index);
            if (value == null) {
                hasher.putInt(-1);
            } else if (layout.columns().get(index).isFloatingPoint()) {
                hasher.putInt(-2).putDouble(Double.parseDouble(new String(value, UTF_8)) + 0.0);
            } else {
                hasher.putInt(value.length).putBytes(value);
            }
        }
        return hasher.hash().asLong();
    }

    /** Without a key, all columns identify the row. */
    private String formatKey(List<byte @Nullable []> row) {
        List<TableLayout.Column> columns = layout.columns();
        boolean hasKey = columns.stream().anyMatch(TableLayout.Column::isKey);
        String key = IntStream.range(0, row.size())
                .filter(index -> !hasKey || columns.get(index).isKey())
                .mapToObj(index ->
                        columns.get(index).name() + " = " + columns.get(index).formatLiteral(row.get(index)))
                .collect(joining(", "));
        return Ascii.truncate(key, MAX_EXAMPLE_LENGTH, "...");
    }
}
