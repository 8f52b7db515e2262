package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.assertj.core.api.SoftAssertions;

/** Runs the scenarios of a corpus file on an origin, and compares a target that has received them. */
final class DefinitionCorpus {
    /** The corpus file describes the components. */
    record Scenario(String name, List<String> statements, List<String> probes, String expectedError) {}

    interface ConnectionFactory {
        Connection openConnection() throws SQLException;
    }

    private DefinitionCorpus() {}

    /** {@code replication} waits for the target, and returns the error that has stopped it, or "". */
    static void compareScenarios(
            List<Scenario> scenarios, ConnectionFactory origin, ConnectionFactory target, Callable<String> replication)
            throws Exception {
        var assertions = new SoftAssertions();
        assertThat(scenarios).isNotEmpty();
        for (Scenario scenario : scenarios) {
            String database = "shop" + scenarios.indexOf(scenario);
            String error = "";
            try (Connection connection = origin.openConnection()) {
                executeScript(connection, "SET sql_mode = DEFAULT; CREATE DATABASE %1$s; USE %1$s".formatted(database));
                for (String statement : scenario.statements()) {
                    executeSql(connection, statement);
                }
            } catch (SQLException refusal) {
                error = refusal.getMessage();
            }
            error += replication.call();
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

    static List<Scenario> readScenarios(String fileName, String route) throws IOException {
        String corpus = Resources.toString(Resources.getResource("replication/" + fileName), UTF_8);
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
