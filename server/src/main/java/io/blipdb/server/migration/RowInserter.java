package io.blipdb.server.migration;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Inserts the rows of one range in batches, each a transaction of its own. */
final class RowInserter {
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_ROW_COUNT = 1000;

    private final TableLayout layout;
    private final RetryingSession target;
    private final Consumer<String> warnings;
    private final List<List<byte @Nullable []>> rows = new ArrayList<>();
    private long batchBytes;

    RowInserter(TableLayout layout, RetryingSession target, Consumer<String> warnings) {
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
        if (!rows.isEmpty()) {
            target.executeRequest(this::insertRows).ifPresent(warnings);
            rows.clear();
            batchBytes = 0;
        }
    }

    /**
     * Returns the first warning. The COMMIT is a request of its own: a router reports the outcome of a small request, and
     * an INSERT whose connection is lost has committed nothing.
     */
    private Optional<String> insertRows(Connection connection) throws SQLException {
        Queries.executeStatement(connection, "START TRANSACTION");
        try (PreparedStatement insert = InsertStatement.prepareInsert(connection, layout, rows, "")) {
            insert.executeUpdate();
            Optional<String> warning = Optional.ofNullable(insert.getWarnings()).map(SQLWarning::getMessage);
            RetryingSession.commitTransaction(connection);
            return warning;
        }
    }
}
