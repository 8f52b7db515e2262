package io.blipdb.testkit.history;

import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;

/** A connection whose lock waits are visible to a second connection on the same node. */
final class MonitoredConnection implements SqlConnection {
    private final SqlConnection connection;
    private final SqlConnection monitor;
    private final String waitCountQuery;

    MonitoredConnection(SqlConnection.Factory factory, int nodeIndex) throws SQLException {
        connection = factory.openConnection(nodeIndex);
        monitor = factory.openConnection(nodeIndex);
        waitCountQuery = "SELECT COUNT(*) FROM performance_schema.data_lock_waits WHERE requesting_thread_id = "
                + connection.executeSql("SELECT CONNECTION_ID()").getNumber();
    }

    /** Another thread may be in {@link #executeSql} meanwhile. */
    boolean isWaitingForLock() throws SQLException {
        return monitor.executeSql(waitCountQuery).getNumber() > 0;
    }

    @Override
    public Reply executeSql(String sql, Object... parameters) throws SQLException {
        return connection.executeSql(sql, parameters);
    }

    @Override
    public void close() throws SQLException {
        try (monitor) {
            connection.close();
        }
    }
}
