package io.blipdb.testkit.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a client observes of one statement: an error code, an update count, or columns and rows. */
record Outcome(int errorCode, long updateCount, List<String> columns, List<String> rows, Set<Integer> warningCodes) {
    /** How much of an outcome is compared. Values and error codes always are. */
    enum Detail {
        /** Ignores the labels and types of columns. */
        VALUES,

        /** Ignores the width of types, which in MySQL depends on whether the plan uses a temporary table. */
        TYPE_FAMILIES,
        TYPES,
        TYPES_AND_WARNINGS,

        /** Like {@link #TYPES}, but ignores which error reports NULL in a column that ALTER TABLE makes NOT NULL. */
        ANY_ALTER_ALGORITHM
    }

    private static final Pattern SUPPLEMENTARY_CHARACTER = Pattern.compile("[^\\x{0}-\\x{FFFF}]");
    private static final Pattern PARENTHESES = Pattern.compile("\\([^()]*\\)");

    /** The last digits of a double depend on the order of summation and on the mathematical library. */
    private static final MathContext DOUBLE_PRECISION = new MathContext(12);

    static Outcome ofError(SQLException error, String sql, Detail detail) {
        int code = error.getErrorCode();
        if (code == 0) {
            throw new AssertionError("The driver or the connection failed: " + sql, error);
        }

        // MySQL's code for NULL in an altered NOT NULL column tells whether it copied the table.
        if (code == 1138 && detail == Detail.ANY_ALTER_ALGORITHM) {
            code = 1265;
        }
        return new Outcome(code, -1, List.of(), List.of(), Set.of());
    }

    static Outcome executeStatement(Connection connection, Protocol protocol, String sql, Detail detail)
            throws SQLException {
        try (Statement statement = protocol.executeStatement(connection, sql)) {
            ResultSet result = statement.getResultSet();
            List<String> columns = result == null || detail == Detail.VALUES
                    ? List.of()
                    : describeColumns(result.getMetaData(), sql, detail);
            List<String> rows = result == null ? new ArrayList<>() : readRows(result, protocol);
            if (!isOrdered(sql)) {
                Collections.sort(rows);
            }
            // The count of a schema change only tells whether MySQL copied the table.
            return new Outcome(
                    0,
                    sql.matches("(ALTER|(CREATE|DROP) INDEX).*") ? 0 : statement.getUpdateCount(),
                    columns,
                    rows,
                    readWarningCodes(connection, detail));
        }
    }

    /** Describes this outcome, leaving out the rows that {@code other} has too. */
    String describeAgainst(Outcome other) {
        if (errorCode != 0) {
            return "error " + errorCode;
        }
        List<String> ownRows = new ArrayList<>(rows);
        other.rows.forEach(ownRows::remove);
        String result = updateCount >= 0
                ? updateCount + " affected"
                : columns + " " + rows.size() + " rows " + Ascii.truncate(ownRows.toString(), 300, "...");
        return warningCodes.isEmpty() ? result : result + " with warnings " + warningCodes;
    }

    private static boolean isOrdered(String sql) {
        Matcher innermost = PARENTHESES.matcher(sql);
        return innermost.find() ? isOrdered(innermost.replaceAll("")) : sql.contains(" ORDER BY ");
    }

    /** The types of a table's own columns must match exactly. */
    private static List<String> describeColumns(ResultSetMetaData metadata, String sql, Detail detail)
            throws SQLException {
        boolean selectsTableColumns = sql.matches("SELECT (\\*|c) FROM t\\d+( WHERE.*)?");
        List<String> columns = new ArrayList<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            String type = metadata.getColumnTypeName(column);
            // MySQL's identifiers are utf8mb3.
            String label = SUPPLEMENTARY_CHARACTER
                    .matcher(metadata.getColumnLabel(column))
                    .replaceAll("?");
            columns.add(label + " "
                    + (selectsTableColumns
                            ? type
                                    + List.of(
                                            metadata.getPrecision(column),
                                            metadata.getScale(column),
                                            metadata.isNullable(column))
                            : normalizeType(type, detail)));
        }
        return columns;
    }

    private static List<String> readRows(ResultSet result, Protocol protocol) throws SQLException {
        ResultSetMetaData metadata = result.getMetaData();
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner("|");
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                row.add(formatCell(result, column, metadata.getColumnTypeName(column), protocol));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    private static String formatCell(ResultSet result, int column, String type, Protocol protocol) throws SQLException {
        byte[] cell = result.getBytes(column);
        if (cell == null) {
            return "NULL";
        }
        if (type.startsWith("DOUBLE")) {
            return String.valueOf(new BigDecimal(result.getDouble(column), DOUBLE_PRECISION).doubleValue());
        }
        if (type.equals("BIT") || type.endsWith("BINARY") || type.endsWith("BLOB")) {
            return "0x" + HexFormat.of().formatHex(cell);
        }
        return "'" + (protocol == Protocol.TEXT ? new String(cell, UTF_8) : result.getString(column)) + "'";
    }

    /** MySQL picks between VARCHAR and the TEXT sizes by a length estimate that BlipDB does not reproduce exactly. */
    private static String normalizeType(String type, Detail detail) {
        String name = type.replaceAll("(DECIMAL|DOUBLE) UNSIGNED", "$1")
                .replaceAll(".*(CHAR|TEXT)", "CHAR")
                .replaceAll(".*(BINARY|BLOB)", "BINARY");
        return detail == Detail.TYPE_FAMILIES ? name.replace(" UNSIGNED", "").replaceAll(".*INT", "INT") : name;
    }

    /** Ignores notes, and MySQL's warnings about deprecated date delimiters. */
    private static Set<Integer> readWarningCodes(Connection connection, Detail detail) throws SQLException {
        if (detail != Detail.TYPES_AND_WARNINGS) {
            return Set.of();
        }
        Set<Integer> codes = new TreeSet<>();
        try (Statement statement = connection.createStatement();
                ResultSet warnings = statement.executeQuery("SHOW WARNINGS")) {
            while (warnings.next()) {
                if (warnings.getString("Level").equals("Warning")
                        && !warnings.getString("Message").contains("deprecated")) {
                    codes.add(warnings.getInt("Code"));
                }
            }
        }
        return codes;
    }
}
