package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A real MySQL or MariaDB process with a row-format binary log and GTIDs, on a free loopback port. */
final class SourceServer implements AutoCloseable {
    static final String PASSWORD = "source-secret-7731";

    enum Product {
        MYSQL,
        MARIADB
    }

    private final Product product;
    private final String systemTimeZone;
    private final int port;
    private final Path logFile;
    private final List<String> command;
    private Process process;

    SourceServer(Product product, Path directory, String... extraOptions) throws Exception {
        this(product, directory, "UTC", List.of(extraOptions));
    }

    /** {@code systemTimeZone} is the value of the environment variable TZ. */
    SourceServer(Product product, Path directory, String systemTimeZone, List<String> extraOptions) throws Exception {
        this.systemTimeZone = systemTimeZone;
        this.product = product;
        port = FreePorts.findPort();
        logFile = Files.createDirectories(directory).resolve("server.log");
        String user = System.getProperty("user.name");
        if (user.equals("root") && extraOptions.contains("--wsrep-on")) {
            // The rsync daemon of a state transfer cannot write as root.
            user = "mysql";
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(user));
            Files.setPosixFilePermissions(directory.getParent(), PosixFilePermissions.fromString("rwx--x--x"));
        }
        List<String> options = List.of(
                "--no-defaults",
                "--user=" + user,
                "--datadir=" + directory.resolve("data"),
                // A MariaDB that starts deletes the temporary tables of every server that shares its directory.
                "--tmpdir=" + directory,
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
                                : List.<String>of(),
                        extraOptions)
                .flatMap(List::stream)
                .toList();
        process = startProcess();
        executeSql("CREATE USER IF NOT EXISTS follower IDENTIFIED BY '" + PASSWORD
                + "'; GRANT REPLICATION SLAVE ON *.* TO follower");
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
            Operator.executeScript(connection, script);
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

    void loadDump(Path dump) throws Exception {
        Operator.runProcess(0, Operator.createClientCommand("mariadb", port, "").redirectInput(dump.toFile()));
    }

    /** Makes this server a replica of {@code node}. The {@code position} options are spelled as for MySQL. */
    void changeSource(LocalNode node, String position) throws SQLException {
        String sql =
                "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'follower', SOURCE_PASSWORD = '%s', %s"
                        .formatted(node.getMember().getSqlAddress().getPort(), PASSWORD, position);
        executeSql(
                product == Product.MYSQL
                        ? sql
                        : sql.replace("REPLICATION SOURCE", "MASTER").replace("SOURCE_", "MASTER_"));
    }

    Map<String, String> readReplicaStatus() throws SQLException {
        try (Connection connection = openConnection()) {
            return readReplicaStatus(connection);
        }
    }

    /** Returns the row of SHOW REPLICA STATUS under MySQL's column names. */
    static Map<String, String> readReplicaStatus(Connection connection) throws SQLException {
        Map<String, String> status = new HashMap<>();
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SHOW REPLICA STATUS")) {
            assertThat(row.next()).isTrue();
            for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                status.put(
                        row.getMetaData()
                                .getColumnLabel(column)
                                .replace("Master", "Source")
                                .replace("Slave", "Replica"),
                        row.getString(column));
            }
        }
        return status;
    }

    void waitForPosition(List<String> position) throws Exception {
        Operator.waitUntil(product + " reaches " + position, () -> hasReached(readReplicaStatus(), position));
    }

    /** Returns whether a replica has applied its source's log up to the file and offset that start {@code position}. */
    static boolean hasReached(Map<String, String> status, List<String> position) {
        assertThat(status.get("Last_IO_Error") + status.get("Last_SQL_Error")).isEmpty();
        int order = status.get("Relay_Source_Log_File").compareTo(position.get(0));
        return order > 0
                || (order == 0 && Long.parseLong(status.get("Exec_Source_Log_Pos")) >= Long.parseLong(position.get(1)));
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
        var builder = new ProcessBuilder(command);
        builder.environment().put("TZ", systemTimeZone);
        Process started = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            Operator.waitUntil(
                    product + " starts",
                    () -> !started.isAlive()
                            || Files.readString(logFile)
                                    .contains(
                                            command.contains("--wsrep-on")
                                                    ? "Synchronized with group, ready for connections"
                                                    : "ready for connections"));
        } catch (AssertionError timeout) {
            started.destroyForcibly().waitFor();
        }
        if (!started.isAlive()) {
            throw new IllegalStateException(Files.readString(logFile));
        }
        return started;
    }
}
