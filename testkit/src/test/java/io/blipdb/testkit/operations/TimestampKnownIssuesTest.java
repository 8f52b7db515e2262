package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs in a named time zone. In Berlin, 02:10 occurred at the epoch seconds 1729987800 and 1729991400. */
class TimestampKnownIssuesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1729987800, 1729991400", "1729991400, 1730077800"})
    @ExpectedFailure(issue = "timestamp_misses_its_displayed_value", message = "the rows with the displayed time")
    void timestampOfTheRepeatedHourEqualsItsText(long insertSecond, long querySecond) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1)) {
            cluster.start();
            try (Connection connection = Operator.openConnection(cluster.getNode("node1"))) {
                executeScript(connection, """
                        CREATE DATABASE shop; USE shop; SET time_zone = 'Europe/Berlin', timestamp = %d;
                        CREATE TABLE sale (id INT PRIMARY KEY, sold_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);
                        INSERT INTO sale (id) VALUES (1); SET timestamp = %d""".formatted(insertSecond, querySecond));

                assertThat(executeSql(connection, "SELECT CAST(sold_at AS CHAR) FROM sale"))
                        .containsExactly("2024-10-27 02:10:00");
                assertThat(executeSql(connection, "SELECT id FROM sale WHERE sold_at = '2024-10-27 02:10:00'"))
                        .as("the rows with the displayed time")
                        .containsExactly("1");
            }
        }
    }
}
