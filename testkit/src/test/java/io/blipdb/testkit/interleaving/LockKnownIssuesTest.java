package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The writes of an open transaction that still lock only on their own node. */
@Timeout(300)
class LockKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);

    @BeforeEach
    void beginTransaction() {
        for (String sql : new String[] {
            "CREATE DATABASE d",
            "CREATE TABLE d.stock (id INT PRIMARY KEY, remaining INT NOT NULL)",
            "INSERT INTO d.stock VALUES (1, 1), (2, 1)",
            "BEGIN",
            "SELECT id FROM d.stock WHERE id = 1 FOR UPDATE"
        }) {
            cluster.executeStatement(writer, sql);
        }
    }

    @Test
    @ExpectedFailure(issue = "large_insert_does_not_exclude", message = "the error of NOWAIT")
    void largeInsertExcludesOnAnotherNode() {
        String rows =
                IntStream.range(10, 1011).mapToObj(id -> "(" + id + ", 0)").collect(joining(","));
        cluster.executeStatement(writer, "INSERT INTO d.stock VALUES " + rows);

        assertIsLocked(10);
    }

    private void assertIsLocked(int id) {
        SimulatedConnection reader = cluster.openConnection(1);
        cluster.executeStatement(reader, "BEGIN");
        Response response = cluster.awaitResult(
                reader.submitStatement("SELECT id FROM d.stock WHERE id = " + id + " FOR UPDATE NOWAIT"));

        assertThat(response.errorNumber()).as("the error of NOWAIT").isEqualTo(3572);
    }
}
