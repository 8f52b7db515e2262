package io.blipdb.server.migration;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens new connections to a server. */
public interface Connector {
    Connection openConnection() throws SQLException;

    /** Opens a session that reads as a dump does. */
    default Connection openReader() throws SQLException {
        return openSession("SET sql_mode = ''", "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
    }

    /** Opens a session that writes as the restore of a dump does. */
    default Connection openWriter() throws SQLException {
        return openSession(
                "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', foreign_key_checks = 0", "SET SESSION TRANSACTION READ WRITE");
    }

    private Connection openSession(String... statements) throws SQLException {
        Connection connection = openConnection();
        try {
            for (String sql : statements) {
                Queries.executeStatement(connection, sql);
            }
            SessionVariables.setVariables(connection);
            return connection;
        } catch (SQLException error) {
            connection.close();
            throw error;
        }
    }
}
