package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** JDBC shorthands. */
public final class Queries {
    private Queries() {}

    /** Returns the first column of the first row, or 0 if there is no row or the value is NULL. */
    public static long queryNumber(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            return result.next() ? result.getLong(1) : 0;
        }
    }

    /** Executes the semicolon-separated statements of the resource {@code schema.sql} beside {@code owner}. */
    public static void createSchema(Statement statement, Class<?> owner) throws SQLException, IOException {
        String schema = Resources.toString(Resources.getResource(owner, "schema.sql"), UTF_8);
        for (String sql : Splitter.on(';').trimResults().omitEmptyStrings().split(schema)) {
            statement.execute(sql);
        }
    }
}
