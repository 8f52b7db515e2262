package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A Connector/J connection with one-line statements. */
final class JdbcClient implements AutoCloseable {
    private final Connection connection;

    JdbcClient(int port, String databaseAndProperties, String user, String password) throws SQLException {
        connection = DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:" + port + "/" + databaseAndProperties, user, password);
    }

    static void assertFailsWith(int expectedErrorNumber, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getErrorCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedErrorNumber));
    }

    Connection getConnection() {
        return connection;
    }

    void execute(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, parameters)) {
            statement.execute();
        }
    }

    List<Object> queryRow(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, parameters);
                ResultSet rows = statement.executeQuery()) {
            assertThat(rows.next()).isTrue();
            List<Object> values = new ArrayList<>();
            for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                values.add(rows.getObject(i));
            }
            return values;
        }
    }

    PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql, PreparedStatement.RETURN_GENERATED_KEYS);
        for (int i = 0; i < parameters.length; i++) {
            // Connector/J truncates a BigInteger to a signed BIGINT.
            statement.setObject(
                    i + 1, parameters[i] instanceof BigInteger number ? new BigDecimal(number) : parameters[i]);
        }
        return statement;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
