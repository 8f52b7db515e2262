package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A corpus of definitions passes through a follower and a replica, which must then give the results of the origin. */
class DefinitionTransferTest {
    /** The corpus file describes the components. */
    private record Scenario(String name, List<String> statements, List<String> probes, String expectedError) {}

    private interface ConnectionFactory {
        Connection openConnection() throws SQLException;
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void followerGivesTheResultsOfTheSource(Product product) throws Exception {
        try (var followed = new FollowedSource(product, directory, "UTC")) {
            SourceServer source = followed.getSource();
            compareScenarios(
                    "from-" + product,
                    source::openConnection,
                    () -> Operator.openConnection(followed.getNode()),
                    () -> {
                        List<String> end = source.readLogEnd();
                        String error = followed.waitForPosition(end);
                        if (!error.isEmpty()) {
                            followed.startAt(end);
                        }
                        return error;
                    });
        }
    }

    @ParameterizedTest
    @EnumSource
    void replicaGivesTheResultsOfTheCluster(Product product) throws Exception {
        try (var servers = new FollowedSource(product, directory, "UTC");
                Connection cluster = Operator.openConnection(servers.getNode())) {
            SourceServer replica = servers.getSource();
            replica.executeSql("SET sql_log_bin = 0; CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'");
            executeScript(cluster, """
                    STOP REPLICA;
                    CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s';
                    GRANT REPLICATION SLAVE ON *.* TO follower;
                    SET GLOBAL binlog_dialect = '%s', log_bin = ON""".formatted(SourceServer.PASSWORD, product));
            startReplica(servers, executeSql(cluster, "SHOW BINARY LOG STATUS"));
            compareScenarios(
                    "to-" + product, () -> Operator.openConnection(servers.getNode()), replica::openConnection, () -> {
                        List<String> end = executeSql(cluster, "SHOW BINARY LOG STATUS");
                        Operator.waitUntil("the replica stops or reaches " + end, () -> {
                            Map<String, String> status = replica.readReplicaStatus();
                            return SourceServer.hasReached(status, end)
                                    || !status.get("Last_SQL_Error").isEmpty();
                        });
                        String error = replica.readReplicaStatus().get("Last_SQL_Error");
                        if (!error.isEmpty()) {
                            startReplica(servers, end);
                        }
                        return error;
                    });
        }
    }

    private static void startReplica(FollowedSource servers, List<String> position) throws SQLException {
        servers.getSource().executeSql("STOP REPLICA");
        servers.getSource()
                .changeSource(
                        servers.getNode(),
                        "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(position.get(0), position.get(1)));
        servers.getSource().executeSql("START REPLICA");
    }

    /** {@code replication} waits for the target, and returns the error that has stopped it, or "". */
    private static void compareScenarios(
            String route, ConnectionFactory origin, ConnectionFactory target, Callable<String> replication)
            throws Exception {
        var assertions = new SoftAssertions();
        List<Scenario> scenarios = readScenarios(route);
        assertThat(scenarios).isNotEmpty();
        for (Scenario scenario : scenarios) {
            String database = "shop" + scenarios.indexOf(scenario);
            try (Connection connection = origin.openConnection()) {
                executeScript(connection, "SET sql_mode = DEFAULT; CREATE DATABASE %1$s; USE %1$s".formatted(database));
                for (String statement : scenario.statements()) {
                    assertions
                            .assertThatCode(() -> executeSql(connection, statement))
                            .as("%s: %s", scenario.name(), statement)
                            .doesNotThrowAnyException();
                }
            }
            String error = replication.call();
            if (!scenario.expectedError().isEmpty()) {
                assertions.assertThat(error).as(scenario.name()).containsPattern(scenario.expectedError());
            } else if (error.isEmpty()) {
                assertions
                        .assertThat(runProbes(target, database, scenario.probes()))
                        .as(scenario.name())
                        .isEqualTo(runProbes(origin, database, scenario.probes()));
            } else {
                assertions.fail(scenario.name() + ": " + error);
            }
        }
        assertions.assertAll();
    }

    /** Returns the rows or the error number of each probe, and commits nothing. */
    private static List<String> runProbes(ConnectionFactory server, String database, List<String> probes)
            throws SQLException {
        List<String> results = new ArrayList<>();
        try (Connection connection = server.openConnection()) {
            executeScript(connection, "USE " + database + "; SET NAMES utf8mb4 COLLATE utf8mb4_general_ci; BEGIN");
            for (String probe : probes) {
                try {
                    results.add(probe + ": " + executeSql(connection, probe));
                } catch (SQLException error) {
                    results.add(probe + ": error " + error.getErrorCode());
                }
            }
            executeSql(connection, "ROLLBACK");
        }
        assertThat(results.getLast()).as("the last probe succeeds").doesNotContain(": error ");
        return results;
    }

    private static List<Scenario> readScenarios(String route) throws IOException {
        String corpus = Resources.toString(Resources.getResource("replication/definition-corpus.txt"), UTF_8);
        return Splitter.on("\n\n")
                .splitToStream(corpus)
                .map(block -> block.lines().toList())
                .filter(lines -> selectLines(lines, "routes ").stream().anyMatch(route::matches))
                .map(lines -> new Scenario(
                        lines.getFirst(),
                        selectLines(lines, "> "),
                        selectLines(lines, "? "),
                        String.join("", selectLines(lines, "! "))))
                .toList();
    }

    private static List<String> selectLines(List<String> lines, String prefix) {
        return lines.stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(prefix.length()))
                .toList();
    }
}
