package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens new connections to a server. */
public interface Connector {
    Connection openConnection() throws SQLException;

    /** Opens a session that reads as a dump does. */
    default Connection openReader() throws SQLException {
        return openSession(
                "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY",
                "SET sql_mode = '', time_zone = '+00:00', net_write_timeout = 3600, sql_select_limit = DEFAULT");
    }

    /** Opens a session that writes as the restore of a dump does. */
    default Connection openWriter() throws SQLException {
        return openSession("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', time_zone = '+00:00', foreign_key_checks = 0");
    }

    private Connection openSession(String... statements) throws SQLException {
        Connection connection = openConnection();
        try {
            for (String sql : statements) {
                executeStatement(connection, sql);
            }
            return connection;
        } catch (SQLException error) {
            connection.close();
            throw error;
        }
    }
}
