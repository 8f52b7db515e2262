package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URL;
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
        executeScript(statement, Resources.getResource(owner, "schema.sql"), ";");
    }

    /** Executes the resource {@code procedures.sql} beside {@code owner}, in which each statement ends with two slashes. */
    public static void createProcedures(Statement statement, Class<?> owner) throws SQLException, IOException {
        executeScript(statement, Resources.getResource(owner, "procedures.sql"), "//");
    }

    private static void executeScript(Statement statement, URL script, String delimiter)
            throws SQLException, IOException {
        for (String sql :
                Splitter.on(delimiter).trimResults().omitEmptyStrings().split(Resources.toString(script, UTF_8))) {
            statement.execute(sql);
        }
    }
}
