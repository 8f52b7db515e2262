package io.blipdb.testkit.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalProcess;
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
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What an operator does: runs commands, connects and waits. */
final class Operator {
    static final String ROOT_PASSWORD = "operations-test";
    static final Path HOME = Path.of(System.getProperty("blipdb.home"));

    private Operator() {}

    static LocalCluster createCluster(Path directory, int nodeCount) throws IOException {
        return createCluster(directory, nodeCount, 50);
    }

    static LocalCluster createCluster(Path directory, int nodeCount, int drainTimeoutSeconds) throws IOException {
        return LocalCluster.create(
                directory,
                LocalCluster.createLoopbackMembers(nodeCount),
                ROOT_PASSWORD,
                Map.of("drain_timeout", "\"%ds\"".formatted(drainTimeoutSeconds), "warm_up_timeout", "\"0s\""));
    }

    /** Runs {@code ./blipdb}, checks its exit code and returns its output. */
    static String runBlipDb(int expectedExitCode, Object... arguments) throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder(Stream.concat(Stream.of(HOME.resolve("blipdb")), Stream.of(arguments))
                        .map(Object::toString)
                        .toList());
        builder.environment().put("BLIPDB_ROOT_PASSWORD", ROOT_PASSWORD);
        return runProcess(expectedExitCode, builder);
    }

    static String runProcess(int expectedExitCode, ProcessBuilder builder) throws Exception {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
        return output;
    }

    static String formatConfigOption(LocalNode node) {
        return "--config=" + node.getConfig().file();
    }

    static void sendSignal(String signal, List<? extends LocalProcess> processes) throws Exception {
        for (LocalProcess process : processes) {
            runProcess(0, new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.getPid()));
        }
    }

    static Connection openConnection(LocalNode node) throws SQLException {
        return openConnection(node.getMember().getSqlAddress());
    }

    static Connection openConnection(HostAndPort address) throws SQLException {
        return DriverManager.getConnection("jdbc:mysql://" + address + "/?socketTimeout=60000", "root", ROOT_PASSWORD);
    }

    /** Executes {@code sql} and returns the values of all rows and columns. */
    static List<String> executeSql(Connection connection, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            for (ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
                    rows != null && rows.next(); ) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(rows.getString(column));
                }
            }
        }
        return values;
    }

    static List<String> executeSql(LocalNode node, String sql) throws SQLException {
        try (Connection connection = openConnection(node)) {
            return executeSql(connection, sql);
        }
    }

    /** Executes the statements of {@code script}, which are separated by a semicolon and whitespace. */
    static void executeScript(Connection connection, String script) throws SQLException {
        for (String sql : script.split(";\\s+", -1)) {
            executeSql(connection, sql);
        }
    }

    /** Returns the command of a MySQL or MariaDB client program that connects to {@code node} as root. */
    static ProcessBuilder createClientCommand(String program, LocalNode node, String... arguments) {
        return createClientCommand(program, node.getMember().getSqlAddress().getPort(), ROOT_PASSWORD, arguments);
    }

    static ProcessBuilder createClientCommand(String program, int port, String password, String... arguments) {
        var builder = new ProcessBuilder(
                Lists.newArrayList(program, "--no-defaults", "--host=127.0.0.1", "--port=" + port, "--user=root"));
        builder.command().addAll(List.of(arguments));
        builder.environment().put("MYSQL_PWD", password);
        return builder;
    }

    static void waitForLogMessage(LocalNode node, String message) throws Exception {
        waitUntil(
                node.getName() + " logs '" + message + "'",
                () -> Files.readString(node.getLogFile()).contains(message));
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNanos).as(description).isNegative();
            Thread.sleep(20);
        }
    }
}
