package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.queryRows;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.parser.SqlText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the rows of one table into the scratch database, and compares the stored values, generated ones included, with
 * the source's. Each batch is rolled back, so the memory does not depend on the size of the table.
 */
final class RowCheck {
    private static final String COLUMN_QUERY = """
            SELECT column_name, data_type REGEXP 'binary|blob|bit', data_type IN ('float', 'double'),
                extra REGEXP '(VIRTUAL|STORED) GENERATED', column_key = 'PRI'
            FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position""";
    private static final int MAX_BATCH_ROW_COUNT = 500;
    private static final int MAX_BATCH_CHARACTER_COUNT = 1 << 20;
    private static final int FETCH_ROW_COUNT = 16;
    private static final int MAX_EXAMPLE_LENGTH = 60;

    private record Column(String name, boolean isBinary, boolean isFloatingPoint, boolean isGenerated, boolean isKey) {
        String formatAsText() {
            return (isBinary ? "HEX(CONCAT(%s))" : "CAST(%s AS CHAR)").formatted(SqlQuoting.quoteIdentifier(name));
        }

        boolean areEqual(@Nullable String expected, @Nullable String actual) {
            return Objects.equals(expected, actual)
                    || (isFloatingPoint
                            && expected != null
                            && actual != null
                            && Double.parseDouble(expected) == Double.parseDouble(actual));
        }
    }

    private final String tableName;
    private final Connection source;
    private final Connection target;
    private final List<Column> columns;
    private final String selectList;

    /** The first finding of each kind, which is an error number or a column. */
    private final Map<Object, Finding> examplesByKind = new LinkedHashMap<>();

    private final Multiset<Object> rowCountsByKind = HashMultiset.create();

    RowCheck(SchemaCheck.LoadedTable table, Connection source, Connection target) throws SQLException {
        this.source = source;
        this.target = target;
        tableName = table.formatName();
        columns = queryRows(target, COLUMN_QUERY, table.database(), table.name()).stream()
                .map(row -> new Column(
                        row.get(0),
                        row.get(1).equals("1"),
                        row.get(2).equals("1"),
                        row.get(3).equals("1"),
                        row.get(4).equals("1")))
                .toList();
        selectList = columns.stream().map(Column::formatAsText).collect(joining(", "));
    }

    /** Returns the number of rows that were read. */
    long checkRows(long maxRowCount, Consumer<Finding> findings) throws SQLException {
        target.setAutoCommit(false);
        long rowCount = 0;
        try (Statement query = source.createStatement()) {
            query.setFetchSize(FETCH_ROW_COUNT);
            List<List<@Nullable String>> batch = new ArrayList<>();
            long characterCount = 0;
            for (ResultSet rows =
                            query.executeQuery("SELECT " + selectList + " FROM " + tableName + " LIMIT " + maxRowCount);
                    rows.next();
                    rowCount++) {
                batch.add(readRow(rows));
                characterCount += batch.getLast().stream()
                        .mapToInt(value -> String.valueOf(value).length())
                        .sum();
                if (batch.size() == MAX_BATCH_ROW_COUNT || characterCount >= MAX_BATCH_CHARACTER_COUNT) {
                    checkBatch(batch);
                    batch.clear();
                    characterCount = 0;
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
    private void checkBatch(List<List<@Nullable String>> batch) throws SQLException {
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

    private void insertAndCompare(List<List<@Nullable String>> batch) throws SQLException {
        String names = columns.stream()
                .map(column -> SqlQuoting.quoteIdentifier(column.name()))
                .collect(joining(", "));
        String values = columns.stream()
                .map(column -> column.isGenerated() ? "DEFAULT" : column.isBinary() ? "UNHEX(?)" : "?")
                .collect(joining(", ", "(", ")"));
        try (PreparedStatement insert = target.prepareStatement("INSERT INTO %s (%s) VALUES %s RETURNING %s"
                .formatted(
                        tableName, names, String.join(", ", Collections.nCopies(batch.size(), values)), selectList))) {
            int parameterCount = 0;
            for (List<@Nullable String> row : batch) {
                for (int index = 0; index < columns.size(); index++) {
                    if (!columns.get(index).isGenerated()) {
                        setParameter(insert, ++parameterCount, row.get(index));
                    }
                }
            }
            ResultSet storedRows = insert.executeQuery();
            for (int index = 0; storedRows.next(); index++) {
                compareRow(batch.get(index), readRow(storedRows));
            }
        }
    }

    private static void setParameter(PreparedStatement insert, int number, @Nullable String value) throws SQLException {
        if (value != null && SqlText.hasRawBytes(value)) {
            insert.setBytes(number, SqlText.encode(value));
        } else {
            insert.setString(number, value);
        }
    }

    private void compareRow(List<@Nullable String> expected, List<@Nullable String> actual) {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (!column.areEqual(expected.get(index), actual.get(index))) {
                addFinding(
                        column,
                        Severity.DIFFERS,
                        expected,
                        "%s is %s in the source, and would be %s"
                                .formatted(
                                        column.name(),
                                        formatValue(expected.get(index)),
                                        formatValue(actual.get(index))));
            }
        }
    }

    private void addFinding(Object kind, Severity severity, List<@Nullable String> row, String message) {
        rowCountsByKind.add(kind);
        examplesByKind.computeIfAbsent(kind, _ -> {
            String key = IntStream.range(0, row.size())
                    .filter(index -> columns.get(index).isKey())
                    .mapToObj(index -> columns.get(index).name() + " = " + formatValue(row.get(index)))
                    .collect(joining(", "));
            return new Finding(severity, tableName, key.isEmpty() ? message : message + " (first at " + key + ")");
        });
    }

    private static String formatValue(@Nullable String value) {
        return value == null ? "NULL" : SqlQuoting.quoteString(Ascii.truncate(value, MAX_EXAMPLE_LENGTH, "..."));
    }

    private List<@Nullable String> readRow(ResultSet rows) throws SQLException {
        List<@Nullable String> row = new ArrayList<>(columns.size());
        for (int column = 1; column <= columns.size(); column++) {
            // The driver would replace malformed text, such as MariaDB's surrogates, on both sides alike.
            byte[] bytes = rows.getBytes(column);
            row.add(bytes == null ? null : SqlText.decode(bytes, 0, bytes.length));
        }
        return row;
    }
}
