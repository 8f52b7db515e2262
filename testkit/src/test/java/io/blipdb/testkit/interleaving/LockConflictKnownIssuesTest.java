package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings that get a lock error, and that succeed on MySQL 8.4. */
@Timeout(300)
class LockConflictKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, price INT);
                CREATE TABLE ticket (id INT PRIMARY KEY, event_id INT, buyer INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                INSERT INTO event VALUES (10, 0), (20, 0);
                INSERT INTO ticket VALUES (1, 10, 0)""");
        cluster.executeStatement(second, "USE shop");
    }

    @Test
    @ExpectedFailure(issue = "writes_deadlock_unlike_innodb", message = "the errors.*1213")
    void transactionsBeginWithEachOthersIgnoredDuplicate() {
        String insert = "INSERT IGNORE INTO event VALUES (%d, 0)";
        cluster.executeScript(first, "BEGIN; " + insert.formatted(10));
        cluster.executeScript(second, "BEGIN; " + insert.formatted(20));

        assertNoErrors(List.of(
                cluster.startStatement(first, insert.formatted(20)),
                cluster.startStatement(second, insert.formatted(10))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DELETE FROM event WHERE id = 5", "SAVEPOINT s; INSERT INTO event VALUES (5, 0); ROLLBACK TO s"})
    void transactionWithoutLocksWaitsForTheGlobalReadLock(String statements) {
        cluster.executeScript(first, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; " + statements);
        cluster.executeStatement(second, "FLUSH TABLES WITH READ LOCK");
        CompletableFuture<Response> insert = cluster.startStatement(first, "INSERT INTO ticket VALUES (2, 20, 0)");

        cluster.executeStatement(second, "UNLOCK TABLES");

        assertNoErrors(List.of(insert));
    }

    @Test
    @ExpectedFailure(issue = "kill_query_in_replay_rolls_back", message = "the killed statement.*but was: 1213")
    void killQueryDuringALongReplayFailsOnlyItsStatement() {
        String connectionId = cluster.executeStatement(first, "SELECT CONNECTION_ID()")
                .listKeys()
                .getFirst();
        cluster.executeScript(first, """
                BEGIN;
                SELECT price INTO @id FROM event WHERE id = 10;
                SELECT 1 FROM event WHERE id = @id FOR UPDATE""");
        cluster.executeScript(
                second, "UPDATE event SET price = 5 WHERE id = 10; BEGIN; SELECT 1 FROM event WHERE id = 5 FOR UPDATE");
        // Its replay waits for the absent key 5.
        CompletableFuture<Response> read =
                cluster.startStatement(first, "SELECT id FROM event WHERE id = 10 FOR UPDATE");

        cluster.executeStatement(cluster.openConnection(0), "KILL QUERY " + connectionId);

        assertThat(cluster.awaitResult(read).errorNumber())
                .as("the killed statement")
                .isEqualTo(1317);
    }

    @Test
    void secondReplayCommitsBesideAnUnrelatedInsert() {
        cluster.executeScript(first, """
                SET innodb_lock_wait_timeout = 1;
                BEGIN;
                SELECT id FROM event WHERE price = 5""");
        cluster.executeStatement(second, "INSERT INTO event VALUES (11, 0)");
        // This statement causes the first replay, and COMMIT the second.
        cluster.executeStatement(first, "UPDATE event SET price = 1 WHERE id = 11");
        cluster.executeScript(second, "INSERT INTO event VALUES (12, 0); BEGIN; INSERT INTO event VALUES (13, 0)");

        assertNoErrors(List.of(cluster.startStatement(first, "COMMIT")));
    }

    private void assertNoErrors(List<CompletableFuture<Response>> responses) {
        assertThat(responses.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .as("the errors")
                .containsOnly(0);
    }
}
