package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs a client program on a real MySQL and on one node, each time in a new database, and compares its result. */
final class ServerComparison implements AutoCloseable {
    /** Returns what it has observed. An exception is a failure of its setup, not a result. */
    interface ClientProgram {
        String runClient(Connector connector) throws SQLException;
    }

    interface Connector {
        /** Any account but root must have no password. */
        ClientSession openSession(String user) throws SQLException;

        default ClientSession openSession() throws SQLException {
            return openSession("root");
        }
    }

    record ClientSession(Connection connection) {
        /** Returns the values of all rows, or the count of affected rows. */
        @CanIgnoreReturnValue
        String executeStatement(String sql) throws SQLException {
            try (Statement statement = connection.createStatement()) {
                if (!statement.execute(sql)) {
                    return statement.getUpdateCount() + " affected";
                }
                List<String> values = new ArrayList<>();
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                        values.add(rows.getString(column));
                    }
                }
                return values.toString();
            }
        }

        /** Returns the result or error number of the last statement. Any earlier one must succeed. */
        @CanIgnoreReturnValue
        String executeScript(String script) throws SQLException {
            List<String> statements = List.of(script.split(";\\s+", -1));
            for (String sql : statements.subList(0, statements.size() - 1)) {
                executeStatement(sql);
            }
            try {
                return executeStatement(statements.getLast());
            } catch (SQLException error) {
                if (error.getErrorCode() <= 0) {
                    throw error;
                }
                return "error " + error.getErrorCode();
            }
        }
    }

    private final Closer closer = Closer.create();
    private final int mysqlPort;
    private final int nodePort;
    private final String nodePassword;
    private int databaseCount;

    ServerComparison(Path directory) throws IOException {
        try {
            LocalCluster cluster = closer.register(LocalCluster.create(directory.resolve("cluster"), 1));
            ReferenceServer mysql = ReferenceServer.start(Files.createDirectory(directory.resolve("mysql")));
            closer.register(mysql::close);
            cluster.start();
            mysqlPort = mysql.port();
            nodePort = cluster.getNodes().getFirst().getMember().ports().sql();
            nodePassword = cluster.readRootPassword();
        } catch (IOException failure) {
            closer.close();
            throw failure;
        }
    }

    void assertSameResult(String script) throws SQLException {
        assertSameResult(
                "mysql",
                "jdbcCompliantTruncation=false",
                connector -> connector.openSession().executeScript(script));
    }

    /** {@code driver} is the scheme of the JDBC URL, and {@code options} its query. */
    void assertSameResult(String driver, String options, ClientProgram program) throws SQLException {
        String urlTemplate = createUrlTemplate(driver, options);
        String expected = runProgram(program, urlTemplate.formatted(mysqlPort), "");
        String actual = runProgram(program, urlTemplate.formatted(nodePort), nodePassword);
        assertThat(actual)
                .withFailMessage("MySQL: %s, BlipDB: %s", expected, actual)
                .isEqualTo(expected);
    }

    /** Returns the result of {@code script} on the node alone. */
    String executeOnNode(String script) throws SQLException {
        return runOnNode("", connector -> connector.openSession().executeScript(script));
    }

    String executeOnMySql(String script) throws SQLException {
        return runOnMySql("", connector -> connector.openSession().executeScript(script));
    }

    /** {@code options} is the query of Connector/J's URL. */
    String runOnNode(String options, ClientProgram program) throws SQLException {
        return runProgram(program, createUrlTemplate("mysql", options).formatted(nodePort), nodePassword);
    }

    String runOnMySql(String options, ClientProgram program) throws SQLException {
        return runProgram(program, createUrlTemplate("mysql", options).formatted(mysqlPort), "");
    }

    /** Returns the JDBC URL of a new database, with a placeholder for the port. */
    private String createUrlTemplate(String driver, String options) {
        databaseCount++;
        return "jdbc:%s://127.0.0.1:%%d/case%d?createDatabaseIfNotExist=true&%s"
                .formatted(driver, databaseCount, options);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private static String runProgram(ClientProgram program, String url, String password) throws SQLException {
        List<Connection> connections = new ArrayList<>();
        try {
            return program.runClient(user -> {
                connections.add(DriverManager.getConnection(
                        user.equals("root") ? url : url.replace("createDatabaseIfNotExist=true&", ""),
                        user,
                        user.equals("root") ? password : ""));
                return new ClientSession(connections.getLast());
            });
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }
}
