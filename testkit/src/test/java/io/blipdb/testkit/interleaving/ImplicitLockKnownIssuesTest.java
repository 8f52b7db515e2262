package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which a locking read misses an uncommitted write of another node. */
@Timeout(300)
class ImplicitLockKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(0);
    private final SimulatedConnection reader = cluster.openConnection(1);

    @BeforeEach
    void createTableWithoutKey() {
        cluster.executeScript(writer, """
                CREATE DATABASE shop;
                CREATE TABLE shop.job (id INT, is_done BOOLEAN);
                INSERT INTO shop.job VALUES (1, FALSE)""");
    }

    @Test
    void lockingReadConflictsWithAnUncommittedInsert() {
        assertReadConflictsWithInsert("REPEATABLE READ");
    }

    @Test
    void readCommittedLockingReadConflictsWithAnUncommittedInsert() {
        assertReadConflictsWithInsert("READ COMMITTED");
    }

    @Test
    @ExpectedFailure(issue = "read_committed_lock_misses_open_insert", message = "the read after two waits")
    void readCommittedLockingReadWaitsForAnInsertThatFollowsItsSecondWait() {
        cluster.executeScript(
                writer, "CREATE TABLE shop.seat (id INT PRIMARY KEY); BEGIN; INSERT INTO shop.seat VALUES (1)");
        cluster.executeScript(reader, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN");
        CompletableFuture<Response> read = cluster.startStatement(reader, "SELECT id FROM shop.seat FOR UPDATE");

        SimulatedConnection inserter = writer;
        for (int id = 2; id <= 3; id++) {
            SimulatedConnection next = cluster.openConnection(0);
            cluster.executeScript(next, "BEGIN; INSERT INTO shop.seat VALUES (" + id + ")");
            cluster.executeStatement(inserter, "COMMIT");
            cluster.runUntil(read::isDone, Duration.ofMillis(100));
            inserter = next;
        }

        assertThat(read.isDone()).as("the read after two waits has ended").isFalse();
    }

    private void assertReadConflictsWithInsert(String isolationLevel) {
        cluster.executeScript(writer, "BEGIN; INSERT INTO shop.job VALUES (2, FALSE)");
        cluster.runTick();
        cluster.executeScript(reader, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN");

        assertThat(cluster.tryStatement(reader, "SELECT id FROM shop.job FOR UPDATE NOWAIT"))
                .as("the error of NOWAIT")
                .isEqualTo(Response.LOCK_NOT_AVAILABLE);
    }
}
