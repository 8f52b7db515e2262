package io.blipdb.server.migration;

import com.google.common.base.Ascii;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.parser.SqlText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Short statements on the source or on the scratch database. */
final class Queries {
    /** A quoted identifier or a string literal, as SHOW CREATE prints them. */
    static final Pattern QUOTED_TOKEN = Pattern.compile("(?s)`[^`]*+`|'(?:[^'\\\\]++|\\\\.|'')*+'");

    private Queries() {}

    static void executeStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(SqlText.hasRawBytes(sql) ? encodeBinaryLiterals(sql) : sql);
        }
    }

    /** The driver sends only UTF-8, so a literal with other bytes becomes a hexadecimal one. */
    private static String encodeBinaryLiterals(String sql) {
        return QUOTED_TOKEN
                .matcher(sql)
                .replaceAll(token -> token.group().startsWith("'") && SqlText.hasRawBytes(token.group())
                        ? SqlText.formatHexadecimalLiteral(token.group())
                        : Matcher.quoteReplacement(token.group()));
    }

    /** Keeps the bytes that are not UTF-8, such as those of a binary default in a definition. */
    private static String readText(ResultSet result, int column) throws SQLException {
        String text = Objects.toString(result.getString(column), "");
        if (text.indexOf(SqlText.REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        byte[] bytes = result.getBytes(column);
        return SqlText.decode(bytes, 0, bytes.length);
    }

    /** Returns the text of each value, which is empty for NULL. */
    static List<List<String>> queryRows(Connection connection, String sql, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            List<List<String>> rows = new ArrayList<>();
            for (ResultSet result = statement.executeQuery(); result.next(); ) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(readText(result, column));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    /** Returns the first row by the lowercase labels of its columns, or an empty map. */
    static Map<String, String> queryRecord(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            Map<String, String> values = new LinkedHashMap<>();
            ResultSet result = statement.executeQuery(sql);
            int columnCount = result.next() ? result.getMetaData().getColumnCount() : 0;
            for (int column = 1; column <= columnCount; column++) {
                values.put(Ascii.toLowerCase(result.getMetaData().getColumnLabel(column)), readText(result, column));
            }
            return values;
        }
    }

    static boolean isMariaDb(Connection server) throws SQLException {
        return server.getMetaData().getDatabaseProductVersion().contains("MariaDB");
    }

    static String quoteName(String database, String name) {
        return SqlQuoting.quoteIdentifier(database) + "." + SqlQuoting.quoteIdentifier(name);
    }
}
