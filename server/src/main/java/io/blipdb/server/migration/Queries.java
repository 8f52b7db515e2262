package io.blipdb.server.migration;

import io.blipdb.sql.catalog.SqlQuoting;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Short statements on the source or on the scratch database. */
final class Queries {
    private Queries() {}

    static void executeStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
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
                    row.add(Objects.toString(result.getString(column), ""));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    static String quoteName(String database, String name) {
        return SqlQuoting.quoteIdentifier(database) + "." + SqlQuoting.quoteIdentifier(name);
    }
}
