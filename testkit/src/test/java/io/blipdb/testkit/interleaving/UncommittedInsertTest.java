package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The statements on another node that wait for an uncommitted insert. The expected errors are those of MySQL 8.4. */
@Timeout(300)
class UncommittedInsertTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final String BEGIN_READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN";
    private static final String INSERT = "INSERT INTO seat VALUES (3, 7, 0)";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);
    private final SimulatedConnection reader = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(writer, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, buyer INT, price INT, KEY (buyer));
                INSERT INTO shop.seat VALUES (1, 0, 0), (9, 0, 0)""");
        for (SimulatedConnection connection : List.of(writer, reader)) {
            cluster.executeScript(connection, "USE shop; SET innodb_lock_wait_timeout = 1");
        }
        cluster.executeStatement(writer, "BEGIN");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM seat WHERE id = 3 FOR UPDATE NOWAIT | 3572
            SELECT id FROM seat WHERE id > 2 FOR UPDATE NOWAIT | 3572
            SELECT id FROM seat WHERE buyer = 7 FOR SHARE | 1205
            SELECT id FROM seat WHERE id > 3 FOR UPDATE | 0
            SELECT price FROM seat ORDER BY id LIMIT 1 FOR UPDATE | 0
            SELECT id FROM seat FOR UPDATE SKIP LOCKED | 0
            UPDATE seat SET price = 1 WHERE id = 3 | 1205
            UPDATE seat SET price = 1 WHERE buyer = 7 | 1205
            UPDATE seat SET price = 1 WHERE id > 1 | 0
            DELETE FROM seat WHERE id > 1 | 1205
            """)
    void readCommittedSeesAnUncommittedRow(String sql, int expectedError) {
        cluster.executeStatement(writer, INSERT);
        cluster.executeScript(reader, BEGIN_READ_COMMITTED);

        assertError(reader, sql, expectedError);
        // A later statement has its barrier before its execution.
        cluster.executeStatement(reader, "SELECT id FROM seat WHERE id = 1 FOR UPDATE");
        assertError(reader, sql, expectedError);
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, 1, 1205", "ROLLBACK, 0, 0"})
    void readCommittedLocksOnlyACommittedRowAfterItsWait(String ending, int expectedRowCount, int expectedError) {
        cluster.executeStatement(writer, INSERT);
        cluster.executeScript(reader, BEGIN_READ_COMMITTED);
        CompletableFuture<Response> read = reader.submitStatement("SELECT id FROM seat WHERE id = 3 FOR UPDATE");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        assertThat(read).isNotDone();

        cluster.executeStatement(writer, ending);

        assertThat(cluster.awaitResult(read).errorNumber()).isZero();
        assertThat(cluster.awaitResult(read).rows()).hasSize(expectedRowCount);
        assertError(writer, INSERT, expectedError);
    }

    @Test
    void readCommittedWaitsForALockedAbsentKeyOnlyAfterItsInsert() {
        String read = "SELECT id FROM seat WHERE id = 3 FOR UPDATE";
        cluster.executeStatement(writer, read);
        cluster.executeScript(reader, BEGIN_READ_COMMITTED);
        assertError(reader, read, 0);

        cluster.executeStatement(writer, INSERT);

        assertError(reader, read, LOCK_WAIT_TIMEOUT);
    }

    @Test
    void insertOfALockedAbsentKeyPassesItsWaiters() {
        String read = "SELECT id FROM seat WHERE id = 3 FOR UPDATE";
        cluster.executeStatement(writer, read);
        cluster.executeStatement(reader, "BEGIN");
        CompletableFuture<Response> waitingRead = reader.submitStatement(read);
        cluster.runUntil(waitingRead::isDone, Duration.ofMillis(100));

        cluster.executeScript(writer, INSERT + "; COMMIT");

        assertThat(cluster.awaitResult(waitingRead).rows()).hasSize(1);
    }

    /** After its commit, the node of the writer starts an autocommit statement without a barrier. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM seat WHERE id = 9 FOR UPDATE | INSERT INTO seat VALUES (9, 0, 0)
            SELECT id FROM seat WHERE id = 9 FOR UPDATE | DELETE FROM seat WHERE id = 9 AND price = 7
            INSERT INTO seat VALUES (3, 7, 0) | DELETE FROM seat WHERE id = 3
            """)
    void autocommitWriteWithoutEffectWaitsForALockThatItsNodeHasNotApplied(String lock, String write) {
        cluster.executeScript(
                writer,
                "COMMIT; SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; UPDATE seat SET price = 1 WHERE id = 1");
        Runnable resume = cluster.stallApply(0);
        cluster.executeScript(reader, "BEGIN; " + lock);
        CompletableFuture<Response> response = writer.submitStatement(write);
        cluster.runLogRound();

        resume.run();

        assertThat(cluster.awaitResult(response).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void nowaitLocksARangeWithALockedAbsentKey() {
        cluster.executeStatement(writer, "SELECT id FROM seat WHERE id = 5 FOR UPDATE");
        cluster.executeStatement(reader, "BEGIN");

        assertError(reader, "SELECT price FROM seat WHERE id >= 1 FOR UPDATE NOWAIT", 0);
        assertError(writer, INSERT, LOCK_WAIT_TIMEOUT);
        assertError(writer, "INSERT INTO seat VALUES (6, 0, 0)", LOCK_WAIT_TIMEOUT);
    }

    @Test
    void nowaitFailsForAKeyThatWasLockedBeforeItsInsert() {
        cluster.executeScript(writer, "SELECT id FROM seat WHERE id = 3 FOR UPDATE; " + INSERT);
        cluster.executeStatement(reader, "BEGIN");

        assertError(reader, "SELECT price FROM seat WHERE id >= 1 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
    }

    @Test
    void insertLocksTheKeysBeyondItsFirstRequest() {
        cluster.executeStatement(
                writer,
                IntStream.range(10, 20_011)
                        .mapToObj(id -> "(" + id + ", 7, 0)")
                        .collect(joining(",", "INSERT INTO seat VALUES ", "")));
        cluster.executeStatement(reader, "BEGIN");

        assertError(reader, "SELECT id FROM seat WHERE id = 20010 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
        assertError(reader, "INSERT INTO seat VALUES (10010, 0, 0)", LOCK_WAIT_TIMEOUT);
        assertError(reader, INSERT, 0);
    }

    @Test
    void largeInsertExcludesOnAnotherNode() {
        cluster.executeStatement(
                writer,
                IntStream.range(10, 1011)
                        .mapToObj(id -> "(" + id + ", 7, 0)")
                        .collect(joining(",", "INSERT INTO seat VALUES ", "")));
        cluster.executeStatement(reader, "BEGIN");

        assertError(reader, "SELECT id FROM seat WHERE id = 10 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
        assertError(reader, "INSERT INTO seat VALUES (1010, 0, 0)", LOCK_WAIT_TIMEOUT);
        assertError(reader, "SELECT id FROM seat WHERE buyer = 7 FOR UPDATE", LOCK_WAIT_TIMEOUT);
        assertError(reader, INSERT, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM seat WHERE buyer = 7 AND price = 5 FOR UPDATE
            SELECT id FROM seat WHERE buyer = 7 AND price = 5 FOR UPDATE NOWAIT
            DELETE FROM seat WHERE buyer = 7 AND price = 5
            """)
    void replayDoesNotWaitForALaterInsert(String sql) {
        cluster.executeScript(reader, BEGIN_READ_COMMITTED + "; " + sql + "; UPDATE seat SET price = 1 WHERE id = 1");
        // The committed insert causes the replay.
        cluster.executeScript(writer, "INSERT INTO seat VALUES (4, 7, 0); COMMIT; BEGIN; " + INSERT);

        assertError(reader, "COMMIT", 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO account VALUES (3, 1) | 1062
            INSERT IGNORE INTO account VALUES (3, 1) | 0
            INSERT INTO account VALUES (3, 1) ON DUPLICATE KEY UPDATE code = 2 | 0
            """)
    void readCommittedIgnoresARowThatWasRejectedAsADuplicate(String insert, int expectedError) {
        cluster.executeScript(writer, """
                CREATE TABLE account (id INT PRIMARY KEY, code INT UNIQUE);
                INSERT INTO account VALUES (1, 1);
                BEGIN""");
        assertError(writer, insert, expectedError);
        cluster.executeScript(reader, BEGIN_READ_COMMITTED);

        assertError(reader, "SELECT id FROM account WHERE id = 3 FOR UPDATE NOWAIT", 0);
    }

    /** The keys and index entries of its 6,400 rows fill a request, which also has to lock the rows that were read. */
    @Test
    void largeInsertFromAQueryDoesNotLockTheRangeOfItsKeys() {
        String numbers = IntStream.range(0, 80).mapToObj(id -> "(" + id + ")").collect(joining(","));
        cluster.executeScript(writer, """
                CREATE TABLE number (id INT PRIMARY KEY);
                CREATE TABLE source (id INT PRIMARY KEY);
                INSERT INTO number VALUES %s;
                INSERT INTO source SELECT 80 * high.id + low.id FROM number high, number low;
                BEGIN;
                INSERT INTO seat SELECT 10 + 2 * id, id, 0 FROM source""".formatted(numbers));

        assertError(reader, "INSERT INTO seat VALUES (11, 7, 0)", 0);
        assertError(reader, "INSERT INTO seat VALUES (12, 7, 0)", LOCK_WAIT_TIMEOUT);
    }

    private void assertError(SimulatedConnection connection, String sql, int expectedError) {
        assertThat(cluster.awaitResult(connection.submitStatement(sql)).errorNumber())
                .as(sql)
                .isEqualTo(expectedError);
    }
}
