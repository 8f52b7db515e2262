package io.blipdb.server.migration;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.TableLayout.Column;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.parser.SqlText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the rows of one table into the scratch database, and compares the stored values, generated ones included, with
 * the source's. Each batch is rolled back, so the memory does not depend on the size of the table.
 */
final class RowCheck {
    private static final int MAX_BATCH_ROW_COUNT = 500;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_EXAMPLE_LENGTH = 60;

    private final String tableName;
    private final Connection source;
    private final Connection target;
    private final List<Column> columns;
    private final TableLayout layout;

    /** The transferred value of each column, and then what identifies the stored value of each. */
    private final List<String> selections;

    /** The first finding of each kind, which is an error number or a column. */
    private final Map<Object, Finding> examplesByKind = new LinkedHashMap<>();

    private final Multiset<Object> rowCountsByKind = HashMultiset.create();

    RowCheck(SourceObject table, Connection source, Connection target) throws SQLException {
        this.source = source;
        this.target = target;
        tableName = table.formatName();
        layout = TableLayout.readLayout(source, table);
        columns = layout.columns();
        selections = new ArrayList<>(layout.listSelections());
        columns.forEach(column -> selections.add(StoredValues.formatSelection(column, column)));
    }

    /** Returns the number of rows that were read. */
    long checkRows(long maxRowCount, Consumer<Finding> findings) throws SQLException {
        target.setAutoCommit(false);
        long rowCount = 0;
        try (Statement query = source.createStatement()) {
            query.setEscapeProcessing(false);
            query.setFetchSize(TableLayout.FETCH_ROW_COUNT);
            List<List<byte @Nullable []>> batch = new ArrayList<>();
            long batchBytes = 0;
            for (ResultSet rows = query.executeQuery(layout.formatQuery(selections, "TRUE") + " LIMIT " + maxRowCount);
                    rows.next();
                    rowCount++) {
                batch.add(TableLayout.readRow(rows, selections.size()));
                for (byte[] value : batch.getLast()) {
                    batchBytes += value == null ? 0 : value.length;
                }
                if (batch.size() == MAX_BATCH_ROW_COUNT || batchBytes >= MAX_BATCH_BYTES) {
                    checkBatch(batch);
                    batch.clear();
                    batchBytes = 0;
                }
            }
            if (!batch.isEmpty()) {
                checkBatch(batch);
            }
        } finally {
            examplesByKind.forEach((kind, example) -> findings.accept(new Finding(
                    example.severity(), rowCountsByKind.count(kind) + " row(s) of " + tableName, example.message())));
        }
        return rowCount;
    }

    /** Halves a batch that fails, until the rows that cause it stand alone. */
    private void checkBatch(List<List<byte @Nullable []>> batch) throws SQLException {
        try {
            insertAndCompare(batch);
        } catch (SQLException error) {
            if (target.isClosed()) {
                throw error;
            }
            if (batch.size() == 1) {
                addFinding(error.getErrorCode(), Severity.FAILS, batch.getFirst(), Finding.formatError(error));
            } else {
                int previousCount = rowCountsByKind.size();
                checkBatch(batch.subList(0, batch.size() / 2));
                checkBatch(batch.subList(batch.size() / 2, batch.size()));
                if (rowCountsByKind.size() == previousCount) {
                    // The rows fail only together, as duplicates do.
                    addFinding(error.getErrorCode(), Severity.FAILS, List.of(), Finding.formatError(error));
                }
            }
        }
        target.rollback();
    }

    private void insertAndCompare(List<List<byte @Nullable []>> batch) throws SQLException {
        try (PreparedStatement insert =
                InsertStatement.prepareInsert(target, layout, batch, " RETURNING " + String.join(", ", selections))) {
            ResultSet storedRows = insert.executeQuery();
            for (int index = 0; storedRows.next(); index++) {
                compareRow(batch.get(index), TableLayout.readRow(storedRows, selections.size()));
            }
        }
    }

    private void compareRow(List<byte @Nullable []> expected, List<byte @Nullable []> actual) {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (StoredValues.hashValue(column, column, expected.get(columns.size() + index))
                    != StoredValues.hashValue(column, column, actual.get(columns.size() + index))) {
                String expectedText = formatValue(column, expected.get(index));
                String actualText = formatValue(column, actual.get(index));
                addFinding(
                        column,
                        Severity.DIFFERS,
                        expected,
                        "%s is %s in the source, and would %s"
                                .formatted(
                                        column.unquotedName(),
                                        expectedText,
                                        actualText.equals(expectedText)
                                                ? "be stored with other bytes or types"
                                                : "be " + actualText));
            }
        }
    }

    private void addFinding(Object kind, Severity severity, List<byte @Nullable []> row, String message) {
        rowCountsByKind.add(kind);
        examplesByKind.computeIfAbsent(kind, _ -> {
            String key = IntStream.range(0, Math.min(row.size(), columns.size()))
                    .filter(index -> columns.get(index).isKey())
                    .mapToObj(index ->
                            columns.get(index).unquotedName() + " = " + formatValue(columns.get(index), row.get(index)))
                    .collect(joining(", "));
            return new Finding(severity, tableName, key.isEmpty() ? message : message + " (first at " + key + ")");
        });
    }

    private static String formatValue(Column column, byte @Nullable [] value) {
        if (value == null) {
            return "NULL";
        }
        String text = column.isBinary()
                ? HexFormat.of().withUpperCase().formatHex(value)
                : SqlText.decode(value, 0, value.length);
        return SqlQuoting.quoteString(
                Ascii.truncate(column.isJson() ? JsonDocuments.getText(text) : text, MAX_EXAMPLE_LENGTH, "..."));
    }
}
