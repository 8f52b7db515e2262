package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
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
    @ExpectedFailure(issue = "implicit_locks_do_not_exclude", message = "the error of NOWAIT.*but was: 0")
    void lockingReadConflictsWithAnUncommittedInsert() {
        assertReadConflictsWithInsert("REPEATABLE READ");
    }

    @Test
    @ExpectedFailure(issue = "read_committed_lock_misses_open_insert", message = "the error of NOWAIT.*but was: 0")
    void readCommittedLockingReadConflictsWithAnUncommittedInsert() {
        assertReadConflictsWithInsert("READ COMMITTED");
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
