package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.TableLayout.Column;
import io.blipdb.sql.catalog.SqlQuoting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Restores the literals that SHOW CREATE TABLE changes. It rounds the default of a FLOAT to six digits, and prints '?' for
 * a character of a default or of an ENUM or SET member that utf8mb3 lacks.
 *
 * @param probeConnector opens a session for a temporary table, without which MySQL does not show a member
 * @param findings gets each member that could not be read
 */
record ColumnLiterals(Connection source, Connector probeConnector, Consumer<Finding> findings) {
    private static final String STRING = "'(?:[^'\\\\]++|\\\\.|'')*+'";
    private static final Pattern MEMBER = Pattern.compile("(?s)\\G[(,](x?" + STRING + ")");

    /** Matches the rest of a column's definition, up to a default that is a literal. */
    private static final Pattern DEFAULT_LITERAL = Pattern.compile(
            "(?s)(?:`[^`]*+`|" + STRING + "|[^`'\\n])*? DEFAULT (" + STRING + "|-?\\d[\\d.e+-]*)(?=[ ,\\n])");

    /** Returns {@code definition} with the values that the source stores. */
    Definition restoreLiterals(Definition definition) throws SQLException {
        SourceObject table = definition.object();
        if (!table.isTable()
                || !(definition.sql().contains("?") || definition.sql().contains("` float"))) {
            return definition;
        }
        var sql = new StringBuilder(definition.sql());
        int offset = 0;
        for (Column column : TableLayout.readLayout(source, table).columns()) {
            String prefix = "\n  " + column.name() + " ";
            offset = sql.indexOf(prefix, offset);
            if (offset < 0) {
                throw new SQLException("SHOW CREATE TABLE lacks column " + column.name() + " of " + table.formatName());
            }
            offset += prefix.length();
            restoreDefault(table, column, sql, offset);
            if (column.type().matches("enum|set")) {
                restoreMembers(table, column, sql, offset + column.type().length());
            }
        }
        return definition.withSql(sql.toString());
    }

    private void restoreDefault(SourceObject table, Column column, StringBuilder sql, int offset) throws SQLException {
        Matcher literal = DEFAULT_LITERAL.matcher(sql).region(offset, sql.length());
        boolean isFloat = column.type().equals("float");
        if (!literal.lookingAt()
                || !(isFloat
                        || (column.type().matches("(var)?char|enum|set")
                                && literal.group(1).contains("?")))) {
            return;
        }
        // The derived table has the column's default, and one row even if the table has none.
        String value = queryRows(
                        source,
                        "SELECT %s FROM (SELECT source.%s FROM (SELECT 1) AS one LEFT JOIN %s AS source ON FALSE LIMIT 1) AS defaults"
                                .formatted(
                                        (isFloat ? "CAST(DEFAULT(%s) AS DOUBLE)" : "HEX(CONCAT(DEFAULT(%s)))")
                                                .formatted(column.name()),
                                        column.name(),
                                        table.formatName()))
                .getFirst()
                .getFirst();
        sql.replace(
                literal.start(1),
                literal.end(1),
                isFloat ? restoreFloat(literal.group(1), value) : restoreString(literal.group(1), value, column));
    }

    private void restoreMembers(SourceObject table, Column column, StringBuilder sql, int offset) throws SQLException {
        // In other character sets, MySQL prints each member exactly.
        if (!Queries.isMariaDb(source) && !column.characterSet().equals("utf8mb4")) {
            return;
        }
        int start = offset;
        for (int index = 0; ; index++) {
            Matcher member = MEMBER.matcher(sql).region(start, sql.length());
            if (!member.lookingAt()) {
                return;
            }
            String literal = member.group(1);
            if (literal.contains("?")) {
                String number = Long.toUnsignedString(column.type().equals("set") ? 1L << index : index + 1);
                try {
                    literal = restoreString(literal, readMember(table, column, number), column);
                } catch (SQLException error) {
                    findings.accept(new Finding(
                            Severity.UNCHECKED,
                            table.formatSubject(),
                            "'?' in member %s of %s may stand for another character; on MySQL, reading it needs CREATE TEMPORARY TABLES: %s"
                                    .formatted(literal, column.name(), Finding.formatError(error))));
                }
                sql.replace(member.start(1), member.end(1), literal);
            }
            start += 1 + literal.length();
        }
    }

    /** Stores {@code number} in a temporary column of the same type, and returns the value's bytes as hexadecimal digits. */
    private String readMember(SourceObject table, Column column, String number) throws SQLException {
        String emptyValue = "source.%s AS probed_member FROM (SELECT 1) AS one LEFT JOIN %s AS source ON FALSE"
                .formatted(column.name(), table.formatName());
        if (Queries.isMariaDb(source)) {
            return queryRows(
                            source,
                            "WITH RECURSIVE probe AS (SELECT 0 AS step, %s UNION ALL SELECT 1, %s FROM probe WHERE step = 0) SELECT HEX(CONCAT(probed_member)) FROM probe WHERE step = 1"
                                    .formatted(emptyValue, number))
                    .getFirst()
                    .getFirst();
        }
        try (Connection session = probeConnector.openConnection()) {
            String name = Queries.quoteName(table.database(), "blipdb_member_probe");
            executeStatement(session, "CREATE TEMPORARY TABLE %s SELECT %s".formatted(name, emptyValue));
            executeStatement(session, "UPDATE %s SET probed_member = %s".formatted(name, number));
            return queryRows(session, "SELECT HEX(CONCAT(probed_member)) FROM " + name)
                    .getFirst()
                    .getFirst();
        }
    }

    private static String restoreFloat(String literal, String value) {
        return (float) Double.parseDouble(CharMatcher.is('\'').trimFrom(literal)) == (float) Double.parseDouble(value)
                ? literal
                : value;
    }

    private static String restoreString(String literal, String hexadecimalValue, Column column) {
        byte[] value = HexFormat.of().parseHex(hexadecimalValue);
        long questionMarkCount =
                Bytes.asList(value).stream().filter(item -> item == '?').count();
        if (questionMarkCount == CharMatcher.is('?').countIn(literal)) {
            return literal;
        }
        return column.characterSet().equals("utf8mb4") && Utf8.isWellFormed(value)
                ? SqlQuoting.quoteString(new String(value, UTF_8))
                : "X'" + hexadecimalValue + "'";
    }
}
