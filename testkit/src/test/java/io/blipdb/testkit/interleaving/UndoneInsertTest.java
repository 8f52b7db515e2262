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
import org.junit.jupiter.params.provider.ValueSource;

/** An insert that a rollback has undone keeps no lock, except against the writes that would fail its certified reads. */
@Timeout(300)
class UndoneInsertTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    private static final String UNDONE_INSERT = "SAVEPOINT s; INSERT INTO ticket VALUES (2, 20, 5); ROLLBACK TO s";

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE ticket (id INT PRIMARY KEY, event_id INT, buyer INT UNIQUE,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY);
                INSERT INTO event VALUES (10), (20);
                INSERT INTO ticket VALUES (1, 10, 0);
                SET transaction_isolation = 'READ-COMMITTED'""");
        cluster.executeScript(second, "USE d; SET innodb_lock_wait_timeout = 1; BEGIN");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ-COMMITTED  | DELETE FROM event WHERE id = 20
            READ-COMMITTED  | INSERT INTO ticket VALUES (2, 10, 6)
            READ-COMMITTED  | INSERT INTO ticket VALUES (3, 10, 5)
            REPEATABLE-READ | INSERT INTO ticket VALUES (2, 20, 5)
            REPEATABLE-READ | SELECT * FROM ticket FOR UPDATE NOWAIT
            SERIALIZABLE    | SELECT * FROM ticket FOR UPDATE NOWAIT
            SERIALIZABLE    | SELECT * FROM ticket WHERE buyer = 5 FOR SHARE
            SERIALIZABLE    | UPDATE ticket SET buyer = 1 WHERE id < 9
            """)
    void rollbackToASavepointReleasesTheLocksOfAnInsert(String level, String sql) {
        cluster.executeScript(
                first,
                "SET transaction_isolation = '%s'; BEGIN; INSERT INTO event VALUES (30); %s"
                        .formatted(level, UNDONE_INSERT));
        cluster.runLogRound();

        assertThat(cluster.tryStatement(second, sql)).isZero();

        cluster.executeScript(second, "COMMIT");
        assertThat(cluster.tryStatement(first, "COMMIT")).isZero();
    }

    /** The writer's node is cut off, so the read precedes the release unless the rollback awaits it. */
    @Test
    @ExpectedFailure(issue = "savepoint_rollback_releases_late", message = "the error of NOWAIT.*but was: 3572")
    void rollbackToASavepointIsAnsweredAfterItsRelease() {
        cluster.executeScript(first, "BEGIN; INSERT INTO audit VALUES (1); SAVEPOINT s; INSERT INTO event VALUES (30)");
        Runnable repair = cluster.isolateNode(0);
        CompletableFuture<Response> read = first.submitStatement("ROLLBACK TO s")
                .thenCompose(_ -> second.submitStatement("SELECT * FROM event FOR UPDATE NOWAIT"));
        cluster.runInRealTime(read::isDone, Duration.ofMillis(400));
        repair.run();

        assertThat(cluster.awaitResult(read).errorNumber())
                .as("the error of NOWAIT")
                .isZero();
    }

    /** As in MySQL at REPEATABLE READ. */
    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM event WHERE id = 20", "INSERT INTO ticket VALUES (2, 10, 6)"})
    void writeThatWouldFailASerializableTransactionWaitsForIt(String sql) {
        cluster.executeScript(
                first,
                "SET transaction_isolation = 'SERIALIZABLE'; BEGIN; INSERT INTO event VALUES (30); " + UNDONE_INSERT);
        CompletableFuture<Response> write = cluster.startStatement(second, sql);
        assertThat(write).isNotDone();

        assertThat(cluster.tryStatement(first, "COMMIT")).isZero();

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        cluster.executeScript(second, "COMMIT");
    }

    /** The reader's own lock on the range does not let it insert the key. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM ticket FOR UPDATE", "COMMIT"})
    void insertOfAnUndoneKeyWaitsForASerializableTransaction(String earlierSql) {
        cluster.executeScript(
                first,
                "SET transaction_isolation = 'SERIALIZABLE'; BEGIN; INSERT INTO event VALUES (30); " + UNDONE_INSERT);
        cluster.executeStatement(second, earlierSql);
        CompletableFuture<Response> insert = cluster.startStatement(second, "INSERT INTO ticket VALUES (3, 10, 5)");
        assertThat(insert).isNotDone();

        assertThat(cluster.tryStatement(first, "COMMIT")).isZero();

        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
    }

    @Test
    void replayDoesNotWaitForTheReaderOfAnUndoneKey() {
        cluster.executeScript(
                first,
                "SET transaction_isolation = 'SERIALIZABLE'; BEGIN; SELECT MIN(id) FROM event WHERE id % 10 = 1; "
                        + UNDONE_INSERT + "; INSERT INTO event VALUES (40)");
        cluster.executeScript(
                second, "INSERT INTO event VALUES (30); COMMIT; BEGIN; SELECT * FROM ticket FOR UPDATE NOWAIT");

        assertThat(cluster.startStatement(first, "COMMIT"))
                .isCompletedWithValueMatching(response -> response.errorNumber() == 0);
    }

    @Test
    void rollbackToASavepointReleasesAGeneratedKeyOnItsNode() {
        SimulatedConnection neighbor = cluster.openConnection(0);
        cluster.executeScript(first, "INSERT INTO audit VALUES (); BEGIN; SAVEPOINT s");
        long id = cluster.executeScript(first, "INSERT INTO audit VALUES ()").insertId();
        cluster.executeScript(first, "ROLLBACK TO s");
        cluster.executeScript(neighbor, "SET innodb_lock_wait_timeout = 1; BEGIN");

        assertThat(cluster.tryStatement(neighbor, "INSERT INTO d.audit VALUES (" + id + ")"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO ticket VALUES (3, 20, 6)         | DO 0                                 | DELETE FROM event WHERE id = 20
            INSERT INTO ticket VALUES (3, 20, 6)         | DO 0                                 | SELECT * FROM event WHERE id = 20 FOR UPDATE
            SELECT * FROM ticket WHERE id = 2 FOR UPDATE | DO 0                                 | INSERT INTO ticket VALUES (2, 10, 7)
            DO 0                                         | INSERT INTO ticket VALUES (2, 20, 5) | INSERT INTO ticket VALUES (2, 10, 7)
            DO 0                                         | INSERT INTO ticket VALUES (2, 20, 5) | SELECT * FROM event WHERE id = 20 FOR UPDATE
            """)
    void lockThatAnotherStatementNeedsStays(String before, String after, String sql) {
        cluster.executeScript(
                first,
                "SET transaction_isolation = 'REPEATABLE-READ'; BEGIN; %s; %s; %s"
                        .formatted(before, UNDONE_INSERT, after));

        assertThat(cluster.tryStatement(second, sql)).isEqualTo(1205);
    }

    @Test
    void replayKeepsTheLockOfAKeyThatWasInsertedAgain() {
        cluster.executeScript(
                first,
                "SET transaction_isolation = 'SERIALIZABLE'; BEGIN; SELECT MIN(id) FROM event WHERE id % 10 = 1; "
                        + UNDONE_INSERT + "; INSERT INTO ticket VALUES (2, 20, 5)");
        cluster.executeScript(second, "INSERT INTO event VALUES (30); COMMIT; BEGIN");
        CompletableFuture<Response> insert = cluster.startStatement(second, "INSERT INTO ticket VALUES (2, 10, 7)");

        cluster.executeScript(first, "SELECT * FROM event WHERE id = 30 FOR UPDATE");

        assertThat(insert).isNotDone();
        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(1062);
    }

    @ParameterizedTest
    @CsvSource({"INSERT IGNORE, 0", "INSERT, 1062"})
    void primaryKeyOfARejectedRowIsInsertedByAnotherTransaction(String verb, int expectedError) {
        cluster.executeScript(first, "BEGIN");
        assertThat(cluster.tryStatement(first, verb + " INTO ticket VALUES (2, 20, 0)"))
                .isEqualTo(expectedError);

        assertThat(cluster.tryStatement(second, "INSERT INTO ticket VALUES (2, 10, 7)"))
                .isZero();

        cluster.executeScript(second, "COMMIT");
        cluster.executeScript(first, "INSERT INTO event VALUES (30); COMMIT");
    }

    @Test
    void upsertWaitsForTheUncommittedInsertOfItsPrimaryKey() {
        cluster.executeScript(second, "INSERT INTO ticket VALUES (2, 10, 7)");
        cluster.executeScript(first, "BEGIN");
        CompletableFuture<Response> upsert = cluster.startStatement(
                first, "INSERT INTO ticket VALUES (2, 10, 0) ON DUPLICATE KEY UPDATE event_id = 20");

        cluster.executeScript(second, "COMMIT");

        assertThat(cluster.awaitResult(upsert).errorNumber()).isZero();
        assertThat(cluster.executeScript(first, "COMMIT; SELECT id FROM ticket WHERE event_id = 20")
                        .listKeys())
                .containsExactly("2");
    }
}
