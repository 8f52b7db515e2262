package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Interleavings that get a lock error, and that succeed on MySQL 8.4. */
@Timeout(300)
class LockConflictKnownIssuesTest {
    /** Virtual time, which exceeds the duration of a statement that does not wait for a lock. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(100);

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

        assertNoErrors(
                List.of(startStatement(first, insert.formatted(20)), startStatement(second, insert.formatted(10))));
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
        CompletableFuture<Response> read = startStatement(first, "SELECT id FROM event WHERE id = 10 FOR UPDATE");

        cluster.executeStatement(cluster.openConnection(0), "KILL QUERY " + connectionId);

        assertThat(cluster.awaitResult(read).errorNumber())
                .as("the killed statement")
                .isEqualTo(1317);
    }

    @Test
    @ExpectedFailure(issue = "read_committed_lock_fails_for_new_row", message = "the errors.*1213")
    void readCommittedLocksARowThatWasAbsentAtAnEarlierRead() {
        String query = "SELECT id FROM event WHERE id = 15 FOR UPDATE";
        cluster.executeScript(first, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; " + query);
        cluster.executeStatement(second, "INSERT INTO event VALUES (15, 0)");

        assertNoErrors(List.of(startStatement(first, query)));
    }

    @Test
    @ExpectedFailure(issue = "second_replay_waits_for_open_insert", message = "the errors.*1213")
    void secondReplayCommitsBesideAnUnrelatedInsert() {
        cluster.executeScript(first, """
                SET innodb_lock_wait_timeout = 1, transaction_isolation = 'READ-COMMITTED';
                BEGIN;
                DELETE FROM event WHERE price = 5""");
        cluster.executeStatement(second, "INSERT INTO event VALUES (11, 0)");
        // This statement causes the first replay, and COMMIT the second.
        cluster.executeStatement(first, "UPDATE event SET price = 1 WHERE id = 11");
        cluster.executeScript(second, "INSERT INTO event VALUES (12, 0); BEGIN; INSERT INTO event VALUES (13, 0)");

        assertNoErrors(List.of(startStatement(first, "COMMIT")));
    }

    @Test
    @ExpectedFailure(issue = "savepoint_rollback_keeps_insert_locks", message = "the errors.*1205")
    void parentIsDeletedAfterTheRollbackOfItsChildToASavepoint() {
        cluster.executeScript(first, "BEGIN; SAVEPOINT s; INSERT INTO ticket VALUES (2, 20, 0); ROLLBACK TO s");
        cluster.executeStatement(second, "SET innodb_lock_wait_timeout = 1");

        assertNoErrors(List.of(startStatement(second, "DELETE FROM event WHERE id = 20")));
    }

    @Test
    @ExpectedFailure(issue = "rejected_row_blocks_insert", message = "the errors.*1205")
    void primaryKeyOfARejectedRowIsInsertedByAnotherTransaction() {
        cluster.executeScript(first, """
                ALTER TABLE ticket ADD UNIQUE (buyer);
                SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
                BEGIN;
                INSERT IGNORE INTO ticket VALUES (2, 20, 0)""");
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 1; BEGIN");

        assertNoErrors(List.of(startStatement(second, "INSERT INTO ticket VALUES (2, 10, 7)")));
    }

    /** Returns once {@code sql} has ended or waits for a lock. */
    private CompletableFuture<Response> startStatement(SimulatedConnection connection, String sql) {
        CompletableFuture<Response> response = connection.submitStatement(sql);
        cluster.runUntil(response::isDone, RESPONSE_TIMEOUT);
        return response;
    }

    private void assertNoErrors(List<CompletableFuture<Response>> responses) {
        assertThat(responses.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .as("the errors")
                .containsOnly(0);
    }
}
