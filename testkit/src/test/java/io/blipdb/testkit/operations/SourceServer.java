package io.blipdb.testkit.operations;

import io.blipdb.server.local.FreePorts;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** A real MySQL or MariaDB process with a row-format binary log and GTIDs, on a free loopback port. */
final class SourceServer implements AutoCloseable {
    static final String PASSWORD = "source-secret-7731";

    enum Product {
        MYSQL,
        MARIADB
    }

    private final Product product;
    private final int port;
    private final Path logFile;
    private final List<String> command;
    private Process process;

    SourceServer(Product product, Path directory) throws Exception {
        this.product = product;
        port = FreePorts.findPort();
        logFile = Files.createDirectories(directory).resolve("server.log");
        List<String> options = List.of(
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + directory.resolve("data"),
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=0");
        String mysqld = Operator.HOME.resolve("build/tools/mysql/bin/mysqld").toString();
        boolean isMySql = product == Product.MYSQL;
        SystemCommands.runCommand(Stream.of(
                        List.of(isMySql ? mysqld : "mariadb-install-db"),
                        options,
                        isMySql
                                ? List.of("--initialize-insecure")
                                : List.of("--auth-root-authentication-method=normal", "--skip-test-db"))
                .flatMap(List::stream)
                .toArray());
        command = Stream.of(
                        List.of(isMySql ? mysqld : "/usr/sbin/mariadbd"),
                        options,
                        List.of(
                                "--socket=" + directory.resolve("server.sock"),
                                "--bind-address=127.0.0.1",
                                "--port=" + port,
                                "--server-id=1",
                                "--log-bin=binlog",
                                "--binlog-format=ROW",
                                "--sync-binlog=0",
                                "--max-allowed-packet=64M",
                                "--character-set-server=utf8mb4",
                                "--performance-schema=OFF"),
                        isMySql
                                ? List.of("--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency")
                                : List.<String>of())
                .flatMap(List::stream)
                .toList();
        process = startProcess();
        executeSql("CREATE USER follower IDENTIFIED BY '" + PASSWORD + "'; GRANT REPLICATION SLAVE ON *.* TO follower");
    }

    int getPort() {
        return port;
    }

    Connection openConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + port + "/?allowMultiQueries=true", "root", "");
    }

    /** Executes the statements of {@code script}, which are separated by a semicolon and whitespace, in one session. */
    void executeSql(String script) throws SQLException {
        try (Connection connection = openConnection()) {
            for (String sql : script.split(";\\s+", -1)) {
                Operator.executeSql(connection, sql);
            }
        }
    }

    /** Returns the file and offset of the end of the binary log. */
    List<String> readLogEnd() throws SQLException {
        try (Connection connection = openConnection()) {
            return Operator.executeSql(
                            connection, product == Product.MYSQL ? "SHOW BINARY LOG STATUS" : "SHOW MASTER STATUS")
                    .subList(0, 2);
        }
    }

    String readGtidSet() throws SQLException {
        try (Connection connection = openConnection()) {
            return Operator.executeSql(
                            connection,
                            product == Product.MYSQL ? "SELECT @@gtid_executed" : "SELECT @@gtid_binlog_pos")
                    .getFirst();
        }
    }

    void restart() throws Exception {
        process.destroy();
        process.waitFor();
        process = startProcess();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Process startProcess() throws Exception {
        Process started = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Operator.waitUntil(
                product + " starts",
                () -> !started.isAlive() || Files.readString(logFile).contains("ready for connections"));
        if (!started.isAlive()) {
            throw new IllegalStateException(Files.readString(logFile));
        }
        return started;
    }
}
