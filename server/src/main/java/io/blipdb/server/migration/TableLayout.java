package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.queryRows;
import static io.blipdb.sql.catalog.SqlQuoting.quoteIdentifier;
import static io.blipdb.sql.catalog.SqlQuoting.quoteString;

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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to read the rows of a table from any server, without a change of a value.
 *
 * @param columns the columns that are read
 * @param rangeColumn the first column of the primary key if its values can bound a range, or else null
 */
record TableLayout(
        SourceObject table, List<Column> columns, @Nullable Column rangeColumn) {
    private static final String COLUMN_QUERY = """
            SELECT column_name, data_type, character_set_name, extra REGEXP '(STORED|VIRTUAL) GENERATED',
                extra REGEXP 'VIRTUAL GENERATED', column_key = 'PRI'
            FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position""";
    private static final String KEY_QUERY = """
            SELECT column_name FROM information_schema.statistics
            WHERE table_schema = ? AND table_name = ? AND index_name = 'PRIMARY' AND seq_in_index = 1 AND sub_part IS NULL""";
    static final int FETCH_ROW_COUNT = 16;

    private static final Pattern STRING_TYPE = Pattern.compile(".*(char|text|binary|blob)|enum|set");

    /** {@code characterSet} is empty unless the values are text. */
    record Column(
            String unquotedName,
            String type,
            String characterSet,
            boolean isGenerated,
            boolean isVirtual,
            boolean isKey) {
        String name() {
            return quoteIdentifier(unquotedName);
        }

        boolean isBinary() {
            return type.endsWith("binary")
                    || type.endsWith("blob")
                    || type.equals("bit")
                    || type.equals("point")
                    || characterSet.equals("binary");
        }

        boolean isString() {
            return STRING_TYPE.matcher(type).matches();
        }

        boolean isJson() {
            return type.equals("json");
        }

        boolean isFloatingPoint() {
            return type.equals("float") || type.equals("double");
        }

        boolean isExactNumber() {
            return (type.endsWith("int") && !type.endsWith("point")) || type.equals("decimal");
        }

        /** A function of a large value can exceed max_allowed_packet, and the text of a FLOAT has only six digits. */
        String formatSelection() {
            if (isString()) {
                return name();
            }
            if (isJson()) {
                return JsonDocuments.formatSelection(name());
            }
            return (isBinary()
                            ? "CAST(%s AS BINARY)"
                            : isFloatingPoint() ? "CAST(%s * 1e0 AS CHAR)" : "CAST(%s AS CHAR)")
                    .formatted(name());
        }

        String formatLiteral(byte @Nullable [] value) {
            if (value == null) {
                return "NULL";
            }
            if (isBinary()) {
                return "X'" + HexFormat.of().formatHex(value) + "'";
            }
            String text = SqlText.decode(value, 0, value.length);
            return isExactNumber()
                    ? new BigDecimal(text).toPlainString()
                    : quoteString(isJson() ? JsonDocuments.getText(text) : text);
        }
    }

    /** Gets the selection of each column, which is null for NULL. */
    interface RowConsumer {
        void acceptRow(List<byte @Nullable []> row) throws SQLException;
    }

    static TableLayout readLayout(Connection source, SourceObject table) throws SQLException {
        List<Column> columns = queryRows(source, COLUMN_QUERY, table.database(), table.name()).stream()
                .map(row -> new Column(
                        row.get(0),
                        row.get(1),
                        row.get(2),
                        row.get(3).equals("1"),
                        row.get(4).equals("1"),
                        row.get(5).equals("1")))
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

    TableLayout withoutVirtualColumns() {
        return new TableLayout(
                table, columns.stream().filter(column -> !column.isVirtual()).toList(), rangeColumn);
    }

    List<String> listSelections() {
        return columns.stream().map(Column::formatSelection).toList();
    }

    /** Streams {@code selections} of the rows that match {@code condition}. Throws if the server has changed a value. */
    void readRows(Connection server, List<String> selections, String condition, RowConsumer consumer)
            throws SQLException {
        try (Statement query = server.createStatement()) {
            query.setEscapeProcessing(false);
            query.setFetchSize(FETCH_ROW_COUNT);
            ResultSet rows = query.executeQuery(formatQuery(selections, condition));
            while (rows.next()) {
                consumer.acceptRow(readRow(rows, selections.size()));
            }
            SQLWarning warning = query.getWarnings();
            if (warning != null) {
                throw new SQLException("the server has changed a value that it sent: " + warning.getMessage());
            }
        }
    }

    String formatQuery(List<String> selections, String condition) {
        return "SELECT %s FROM %s WHERE %s".formatted(String.join(", ", selections), table.formatName(), condition);
    }

    /** Returns bytes, because the driver would replace malformed text, such as MariaDB's surrogates. */
    static List<byte @Nullable []> readRow(ResultSet rows, int columnCount) throws SQLException {
        List<byte @Nullable []> row = new ArrayList<>(columnCount);
        for (int column = 1; column <= columnCount; column++) {
            row.add(rows.getBytes(column));
        }
        return row;
    }
}
