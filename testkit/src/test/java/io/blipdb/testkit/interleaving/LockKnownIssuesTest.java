package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which the writes of an open transaction lock too few or too many keys. */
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
    void largeInsertExcludesOnAnotherNode() {
        assertLastInsertIsLocked(1);
    }

    @Test
    @ExpectedFailure(issue = "large_insert_does_not_exclude", message = "the error of NOWAIT")
    void largeInsertOfScatteredKeysExcludesOnAnotherNode() {
        assertLastInsertIsLocked(2);
    }

    private void assertLastInsertIsLocked(int idStep) {
        String rows = IntStream.range(10, 50_011)
                .mapToObj(id -> "(" + id * idStep + ", 0)")
                .collect(joining(","));
        cluster.executeStatement(writer, "INSERT INTO d.stock VALUES " + rows);

        assertIsLocked(50_010 * idStep);
    }

    /** The keys of 2,760 rows are just below the 8 MiB of the lock table. */
    @Test
    @ExpectedFailure(issue = "full_lock_table_blocks_unrelated_insert", message = "the last insert.*but was: 1205")
    void insertDoesNotWaitForOtherKeysThatFillTheLockTable() {
        cluster.executeStatement(writer, "CREATE TABLE d.item (name VARBINARY(3000) PRIMARY KEY)");
        for (int firstId = 0; firstId < 2760; firstId += 920) {
            cluster.executeScript(cluster.openConnection(0), "BEGIN; " + formatInsert(firstId, 920));
        }
        SimulatedConnection importer = cluster.openConnection(1);
        cluster.executeScript(importer, "SET innodb_lock_wait_timeout = 1; BEGIN");

        assertThat(cluster.awaitResult(importer.submitStatement(formatInsert(3000, 200)))
                        .errorNumber())
                .as("the last insert")
                .isZero();
    }

    private static String formatInsert(int firstId, int rowCount) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> "('" + Strings.padEnd(String.valueOf(id), 3000, 'x') + "')")
                .collect(joining(",", "INSERT INTO d.item VALUES ", ""));
    }

    private void assertIsLocked(int id) {
        SimulatedConnection reader = cluster.openConnection(1);
        cluster.executeStatement(reader, "BEGIN");
        Response response = cluster.awaitResult(
                reader.submitStatement("SELECT id FROM d.stock WHERE id = " + id + " FOR UPDATE NOWAIT"));

        assertThat(response.errorNumber()).as("the error of NOWAIT").isEqualTo(3572);
    }
}
