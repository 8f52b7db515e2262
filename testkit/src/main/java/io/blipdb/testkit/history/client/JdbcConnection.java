package io.blipdb.testkit.history.client;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.bench.client.Target;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A connection through MariaDB Connector/J. Half of the connections use the binary protocol, and half send text. */
public final class JdbcConnection implements SqlConnection {
    /** Far above the longest fault, so only a request that hangs reaches it. */
    public static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(2);

    private final Connection connection;

    public JdbcConnection(Target target, int nodeIndex, String database) throws SQLException {
        String url = "jdbc:mariadb://%s/%s?connectTimeout=%d&socketTimeout=%3$d&useServerPrepStmts=%4$b"
                .formatted(
                        target.endpoints().get(nodeIndex),
                        database,
                        SOCKET_TIMEOUT.toMillis(),
                        ThreadLocalRandom.current().nextBoolean());
        connection = DriverManager.getConnection(url, target.user(), target.password());
    }

    @Override
    public Reply executeSql(String sql, Object... parameters) throws SQLException {
        if (parameters.length == 0) {
            try (Statement statement = connection.createStatement()) {
                return readReply(statement, statement.execute(sql));
            }
        }
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return readReply(statement, statement.execute());
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static Reply readReply(Statement statement, boolean hasRows) throws SQLException {
        if (!hasRows) {
            return new Reply(List.of(), statement.getUpdateCount());
        }
        ResultSet result = statement.getResultSet();
        String[] values = new String[result.getMetaData().getColumnCount()];
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            for (int index = 0; index < values.length; index++) {
                values[index] = requireNonNullElse(result.getString(index + 1), "NULL");
            }
            rows.add(List.of(values));
        }
        return new Reply(rows, rows.size());
    }
}
