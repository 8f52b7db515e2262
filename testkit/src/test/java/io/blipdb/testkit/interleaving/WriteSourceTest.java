package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows that a write reads but does not change: its foreign key parents, joined tables and subqueries. */
@Timeout(300)
class WriteSourceTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(other, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY, price INT);
                CREATE TABLE booking (id INT PRIMARY KEY, event_id INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                CREATE TABLE archive (id INT PRIMARY KEY, price INT);
                INSERT INTO event VALUES (1, 10);
                INSERT INTO archive VALUES (1, 1)""");
        cluster.executeScript(writer, "USE d; SET transaction_isolation = 'REPEATABLE-READ'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE archive JOIN event USING (id) SET archive.price = event.price            | 20
            INSERT INTO archive SELECT 2, price FROM event                                  | 21
            INSERT INTO archive SELECT 2, price FROM event WHERE price = 20                 | 21
            INSERT INTO archive SELECT 2, (SELECT price FROM event) FROM archive FOR UPDATE | 21
            INSERT INTO archive SELECT 2, 5 WHERE NOT EXISTS (SELECT 1 FROM event WHERE price = 20) | 1
            DELETE FROM archive WHERE id IN (SELECT id FROM event WHERE price = 10)         | 1
            """)
    void writeAtRepeatableReadSeesTheLatestCommit(String write, String expectedSum) {
        cluster.executeScript(writer, "BEGIN; SELECT COUNT(*) FROM booking");
        cluster.executeStatement(other, "UPDATE event SET price = 20");

        assertThat(cluster.executeScript(writer, write + "; COMMIT; SELECT SUM(price) FROM archive")
                        .listKeys())
                .containsExactly(expectedSum);
    }

    @ParameterizedTest
    @CsvSource({
        "0, DELETE FROM event, 1452",
        "1, DELETE FROM event, 1452",
        "0, UPDATE event SET price = 0, 0",
        "1, DO 1, 0"
    })
    void insertWaitsForTheLockOfItsParent(int autocommit, String holderSql, int expectedError) {
        cluster.executeScript(other, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(writer, "SELECT id FROM archive; SET autocommit = " + autocommit);
        CompletableFuture<Response> insert = startStatement(writer, "INSERT INTO booking VALUES (1, 1)");
        assertThat(insert).isNotDone();

        cluster.executeScript(other, holderSql + "; COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(expectedError);
    }

    @Test
    void waitForAParentKeepsTheSnapshot() {
        cluster.executeScript(writer, "BEGIN; SELECT price FROM event");
        cluster.executeScript(other, "BEGIN; UPDATE event SET price = 0 WHERE id = 1");
        CompletableFuture<Response> insert = startStatement(writer, "INSERT INTO booking VALUES (1, 1)");
        cluster.executeStatement(other, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
        assertThat(cluster.executeStatement(writer, "SELECT price FROM event").listKeys())
                .containsExactly("10");
    }

    @Test
    void secondChildPassesTheDeletionThatWaitsForTheFirst() {
        cluster.executeScript(writer, "BEGIN; INSERT INTO booking VALUES (1, 1)");
        cluster.executeStatement(other, "BEGIN");
        CompletableFuture<Response> deletion = startStatement(other, "DELETE FROM event WHERE id = 1");

        cluster.executeScript(writer, "INSERT INTO booking VALUES (2, 1); COMMIT");

        assertThat(cluster.awaitResult(deletion).errorNumber()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"INSERT INTO sale (id) VALUES (2), 2", "DELETE FROM sale, 0"})
    void writeThroughAReplacedViewReachesItsNewTable(String write, String expectedCount) {
        cluster.executeScript(writer, "CREATE VIEW sale AS SELECT id FROM event; BEGIN; SELECT id FROM archive");
        cluster.executeStatement(other, "CREATE OR REPLACE VIEW sale AS SELECT id FROM archive");

        assertThat(cluster.executeScript(writer, write + "; COMMIT; SELECT COUNT(*) FROM archive")
                        .listKeys())
                .containsExactly(expectedCount);
    }

    @Test
    @ExpectedFailure(issue = "write_fails_for_changed_source", message = "the error of the write.*but was: 1213")
    void writeCopiesARowThatChangedAfterItsPlainRead() {
        cluster.executeScript(writer, "BEGIN; SELECT price FROM event");
        cluster.executeStatement(other, "UPDATE event SET price = 20");

        assertWriteError("INSERT INTO archive SELECT 2, price FROM event", 0);
    }

    @Test
    @ExpectedFailure(issue = "write_fails_for_changed_source", message = "the error of the write.*but was: 1213")
    void writeCommitsDespiteALaterInsertIntoItsSource() {
        cluster.executeScript(writer, "BEGIN; INSERT INTO archive SELECT id + 1, price FROM event");
        var _ = startStatement(other, "INSERT INTO event VALUES (2, 20)");

        assertWriteError("COMMIT", 0);
    }

    @Test
    @ExpectedFailure(issue = "write_fails_for_changed_source", message = "the error of the write.*but was: 1213")
    void subqueryOfSetReadsARowThatChangedAfterItsPlainRead() {
        cluster.executeScript(writer, "BEGIN; SELECT price FROM event");
        cluster.executeStatement(other, "UPDATE event SET price = 20");

        assertWriteError("SET @price = (SELECT price FROM event WHERE id = 1)", 0);
        assertThat(cluster.executeStatement(writer, "SELECT @price").listKeys()).containsExactly("20");
    }

    @Test
    void childOfASecondParentPassesTheReaderOfTheFirst() {
        cluster.executeScript(other, "INSERT INTO event VALUES (2, 20); BEGIN");
        cluster.executeScript(writer, "BEGIN; INSERT INTO booking VALUES (1, 1)");
        if (startStatement(other, "SELECT id FROM event FOR UPDATE").isDone()) {
            var _ = startStatement(other, "SELECT id FROM booking WHERE event_id = 1 FOR UPDATE");
        }

        assertWriteError("INSERT INTO booking VALUES (2, 2)", 0);
    }

    @Test
    void missingParentFailsDespiteAGapLock() {
        cluster.executeScript(other, "BEGIN; SELECT id FROM event WHERE id = 2 FOR UPDATE");
        cluster.executeScript(writer, "SELECT id FROM archive; SET innodb_lock_wait_timeout = 1");

        assertWriteError("INSERT INTO booking VALUES (1, 2)", 1452);
    }

    private void assertWriteError(String sql, int expectedError) {
        assertThat(cluster.awaitResult(writer.submitStatement(sql)).errorNumber())
                .as("the error of the write")
                .isEqualTo(expectedError);
    }

    /** Returns once {@code sql} has ended or waits for a lock. */
    private CompletableFuture<Response> startStatement(SimulatedConnection connection, String sql) {
        CompletableFuture<Response> response = connection.submitStatement(sql);
        cluster.runUntil(response::isDone, Duration.ofMillis(100));
        return response;
    }
}
