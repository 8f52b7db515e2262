package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;
import static io.blipdb.sql.catalog.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.blipdb.sql.parser.SqlText;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read the rows of a table from any server, without a change of a value.
 *
 * @param columns all but the virtual ones
 * @param rangeColumn the first column of the primary key if its values can bound a range, or else null
 */
record TableLayout(
        SourceObject table, List<Column> columns, @Nullable Column rangeColumn) {
    private static final String COLUMN_QUERY = """
            SELECT column_name, data_type, extra REGEXP 'STORED GENERATED', column_key = 'PRI'
            FROM information_schema.columns
            WHERE table_schema = ? AND table_name = ? AND extra NOT REGEXP 'VIRTUAL GENERATED' ORDER BY ordinal_position""";
    private static final String KEY_QUERY = """
            SELECT column_name FROM information_schema.statistics
            WHERE table_schema = ? AND table_name = ? AND index_name = 'PRIMARY' AND seq_in_index = 1 AND sub_part IS NULL""";
    private static final int FETCH_ROW_COUNT = 16;

    /** {@code name} is quoted. */
    record Column(String name, String type, boolean isGenerated, boolean isKey) {
        boolean isBinary() {
            return type.matches(".*binary|.*blob|bit|point");
        }

        boolean isFloatingPoint() {
            return type.matches("float|double");
        }

        boolean isExactNumber() {
            return type.matches("(tiny|small|medium|big)?int|decimal");
        }

        /** A function of a large value can exceed max_allowed_packet, and the text of a FLOAT has only six digits. */
        String formatSelection() {
            if (type.matches(".*(char|text|binary|blob)")) {
                return name;
            }
            return (isBinary()
                            ? "CAST(%s AS BINARY)"
                            : isFloatingPoint() ? "CAST(%s * 1e0 AS CHAR)" : "CAST(%s AS CHAR)")
                    .formatted(name);
        }

        String formatLiteral(byte @Nullable [] value) {
            if (value == null) {
                return "NULL";
            }
            if (isBinary()) {
                return "X'" + HexFormat.of().formatHex(value) + "'";
            }
            String text = SqlText.decode(value, 0, value.length);
            return isExactNumber() ? new BigDecimal(text).toPlainString() : quoteString(text);
        }
    }

    /** Gets the selection of each column, which is null for NULL. */
    interface RowConsumer {
        void acceptRow(List<byte @Nullable []> row) throws SQLException;
    }

    static TableLayout readLayout(Connection source, SourceObject table) throws SQLException {
        List<Column> columns = queryRows(source, COLUMN_QUERY, table.database(), table.name()).stream()
                .map(row -> new Column(
                        quoteIdentifier(row.get(0)),
                        row.get(1),
                        row.get(2).equals("1"),
                        row.get(3).equals("1")))
                .toList();
        List<String> keyNames = queryRows(source, KEY_QUERY, table.database(), table.name()).stream()
                .map(row -> quoteIdentifier(row.getFirst()))
                .toList();
        Column rangeColumn = columns.stream()
                .filter(column -> keyNames.contains(column.name())
                        && (column.isExactNumber()
                                || column.type().matches("(var)?(char|binary)|date(time)?|timestamp|uuid")))
                .findFirst()
                .orElse(null);
        return new TableLayout(table, columns, rangeColumn);
    }

    /** Streams the rows that match {@code condition}. */
    void readRows(Connection server, String condition, RowConsumer consumer) throws SQLException {
        try (Statement query = server.createStatement()) {
            query.setEscapeProcessing(false);
            query.setFetchSize(FETCH_ROW_COUNT);
            ResultSet rows = query.executeQuery("SELECT %s FROM %s WHERE %s"
                    .formatted(
                            columns.stream().map(Column::formatSelection).collect(joining(", ")),
                            table.formatName(),
                            condition));
            while (rows.next()) {
                List<byte @Nullable []> row = new ArrayList<>(columns.size());
                for (int column = 1; column <= columns.size(); column++) {
                    row.add(rows.getBytes(column));
                }
                consumer.acceptRow(row);
            }
            SQLWarning warning = query.getWarnings();
            if (warning != null) {
                throw new SQLException("the server has changed a value that it sent: " + warning.getMessage());
            }
        }
    }
}
