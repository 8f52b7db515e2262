package io.blipdb.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Inserts the rows of one range in batches, each a transaction of its own. */
final class RowInserter {
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_ROW_COUNT = 1000;

    /** A conflict, and a node that is cut off. Neither has committed anything. */
    private static final ImmutableSet<Integer> REPEATABLE_ERRORS = ImmutableSet.of(1213, 1047);

    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final TableLayout layout;
    private final Connection target;
    private final Consumer<String> warnings;
    private final List<List<byte @Nullable []>> rows = new ArrayList<>();
    private long batchBytes;

    RowInserter(TableLayout layout, Connection target, Consumer<String> warnings) {
        this.layout = layout;
        this.target = target;
        this.warnings = warnings;
    }

    void addRow(List<byte @Nullable []> row) throws SQLException {
        rows.add(row);
        for (byte[] value : row) {
            batchBytes += value == null ? 0 : value.length;
        }
        if (rows.size() == MAX_BATCH_ROW_COUNT || batchBytes >= MAX_BATCH_BYTES) {
            flushRows();
        }
    }

    void flushRows() throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!rows.isEmpty()) {
            try {
                insertRows();
                rows.clear();
                batchBytes = 0;
            } catch (SQLException error) {
                if (!REPEATABLE_ERRORS.contains(error.getErrorCode())
                        || stopwatch.elapsed().compareTo(RETRY_TIMEOUT) > 0) {
                    throw error;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            }
        }
    }

    private void insertRows() throws SQLException {
        List<TableLayout.Column> columns = layout.columns();
        String values = columns.stream()
                .map(column -> column.isGenerated() ? "DEFAULT" : "?")
                .collect(joining(",", "(", ")"));
        try (PreparedStatement insert = target.prepareStatement("INSERT INTO %s (%s) VALUES %s"
                .formatted(
                        layout.table().formatName(),
                        columns.stream().map(TableLayout.Column::name).collect(joining(",")),
                        String.join(",", Collections.nCopies(rows.size(), values))))) {
            int parameterCount = 0;
            for (List<byte @Nullable []> row : rows) {
                for (int index = 0; index < columns.size(); index++) {
                    if (!columns.get(index).isGenerated()) {
                        setParameter(insert, ++parameterCount, columns.get(index), row.get(index));
                    }
                }
            }
            insert.executeUpdate();
            SQLWarning warning = insert.getWarnings();
            if (warning != null) {
                warnings.accept(String.valueOf(warning.getMessage()));
            }
        }
    }

    private static void setParameter(
            PreparedStatement insert, int number, TableLayout.Column column, byte @Nullable [] value)
            throws SQLException {
        if (value == null || column.isBinary()) {
            insert.setBytes(number, value);
        } else if (Utf8.isWellFormed(value)) {
            insert.setString(number, new String(value, UTF_8));
        } else {
            throw new SQLException(column.name() + " holds malformed text; `blipdb migrate check` names the row");
        }
    }
}
