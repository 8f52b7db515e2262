package io.blipdb.server.migration;

import java.sql.Connection;
import java.sql.SQLException;

/** Runs requests on one server, for one thread. */
interface Session {
    /** Statements that may run again from the start, on another connection. */
    interface Request<T> {
        T execute(Connection connection) throws SQLException;
    }

    <T> T executeRequest(Request<T> request) throws SQLException;

    /** Returns a session that runs each request once, as a snapshot requires. */
    static Session ofConnection(Connection connection) {
        return new Session() {
            @Override
            public <T> T executeRequest(Request<T> request) throws SQLException {
                return request.execute(connection);
            }
        };
    }
}
