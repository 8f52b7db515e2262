package io.blipdb.testkit.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;

/** What a client observes of one statement: an error code, an update count, or column types and rows. */
record Outcome(int errorCode, long updateCount, List<String> columnTypes, List<String> rows, boolean hasWarnings) {
    /** How much of an outcome is compared. Values and error codes always are. */
    enum Detail {
        /** Ignores the width of types, which in MySQL depends on whether the plan uses a temporary table. */
        TYPE_FAMILIES,
        TYPES,
        TYPES_AND_WARNINGS,
        /** Like {@link #TYPES}, but ignores which constraint is reported for a row that violates several. */
        ANY_VIOLATION
    }

    private static final List<Integer> VIOLATION_CODES =
            List.of(1048, 1062, 1138, 1265, 1364, 1366, 1406, 1451, 1452, 1761, 3819);

    /** The last digits of a double depend on the order of summation and on the mathematical library. */
    private static final MathContext DOUBLE_PRECISION = new MathContext(12);

    static Outcome ofError(SQLException error, Detail detail) {
        boolean isViolation = detail == Detail.ANY_VIOLATION && VIOLATION_CODES.contains(error.getErrorCode());
        return new Outcome(
                isViolation ? VIOLATION_CODES.getFirst() : error.getErrorCode(), -1, List.of(), List.of(), false);
    }

    static Outcome executeStatement(Connection connection, String sql, Detail detail) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            List<String> types = new ArrayList<>();
            List<String> rows = new ArrayList<>();
            if (statement.execute(sql)) {
                readResult(statement.getResultSet(), types, rows);
            }
            if (!sql.matches(".* ORDER BY [^()]*")) {
                Collections.sort(rows);
            }
            types.replaceAll(type -> normalizeType(type, detail));
            // The count of ALTER TABLE only tells whether MySQL copied the table.
            return new Outcome(
                    0,
                    sql.startsWith("ALTER") ? 0 : statement.getUpdateCount(),
                    types,
                    rows,
                    detail == Detail.TYPES_AND_WARNINGS && hasDataWarning(statement));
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
                : columnTypes + " " + rows.size() + " rows " + Ascii.truncate(ownRows.toString(), 300, "...");
        return hasWarnings ? result + " with warnings" : result;
    }

    private static void readResult(ResultSet result, List<String> types, List<String> rows) throws SQLException {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            types.add(result.getMetaData().getColumnTypeName(column));
        }
        while (result.next()) {
            StringJoiner row = new StringJoiner("|");
            for (int index = 0; index < types.size(); index++) {
                byte[] cell = result.getBytes(index + 1);
                row.add(cell == null ? "NULL" : formatCell(cell, types.get(index)));
            }
            rows.add(row.toString());
        }
    }

    private static String formatCell(byte[] cell, String type) {
        String text = new String(cell, UTF_8);
        if (type.startsWith("DOUBLE")) {
            return String.valueOf(new BigDecimal(text, DOUBLE_PRECISION).doubleValue());
        }
        return type.matches("BIT|.*BINARY|.*BLOB") ? "0x" + HexFormat.of().formatHex(cell) : "'" + text + "'";
    }

    /** MySQL picks between VARCHAR and the TEXT sizes by a length estimate that BlipDB does not reproduce exactly. */
    private static String normalizeType(String type, Detail detail) {
        String name = type.replaceAll("(DECIMAL|DOUBLE) UNSIGNED", "$1")
                .replaceAll(".*(CHAR|TEXT)", "CHAR")
                .replaceAll(".*(BINARY|BLOB)", "BINARY");
        return detail == Detail.TYPE_FAMILIES ? name.replace(" UNSIGNED", "").replaceAll(".*INT", "INT") : name;
    }

    /** Ignores notes, and MySQL's warnings about deprecated date delimiters. */
    private static boolean hasDataWarning(Statement statement) throws SQLException {
        boolean isFound = false;
        try (ResultSet warnings = statement.executeQuery("SHOW WARNINGS")) {
            while (warnings.next()) {
                isFound |= warnings.getString("Level").equals("Warning")
                        && !warnings.getString("Message").contains("deprecated");
            }
        }
        return isFound;
    }
}
