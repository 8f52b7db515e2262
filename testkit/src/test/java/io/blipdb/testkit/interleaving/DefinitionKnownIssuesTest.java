package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of DDL beside locks. The expected results are those of MySQL 8.4. */
@Timeout(600)
class DefinitionKnownIssuesTest {
    private static final String TABLE_COPY = "ALTER TABLE shop.seat MODIFY price DECIMAL(10, 2)";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(holder, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100)""");
    }

    @Test
    @ExpectedFailure(issue = "auto_increment_reset_repeats_open_id", message = "the id after the reset")
    void autoIncrementResetSkipsTheIdOfAnOpenTransaction() {
        String insert = "INSERT INTO shop.sale () VALUES ()";
        cluster.executeScript(holder, "CREATE TABLE shop.sale (id INT AUTO_INCREMENT PRIMARY KEY); BEGIN; " + insert);
        List<String> firstId = queryValues(holder, "SELECT LAST_INSERT_ID()");

        cluster.executeStatement(other, "ALTER TABLE shop.sale AUTO_INCREMENT = 1");
        CompletableFuture<Response> secondInsert = other.submitStatement(insert);

        assertThat(cluster.awaitResult(secondInsert).errorNumber())
                .as("the error of inserting the id after the reset")
                .isZero();
        assertThat(queryValues(other, "SELECT LAST_INSERT_ID()"))
                .as("the id after the reset")
                .isNotEqualTo(firstId);
    }

    @Test
    @ExpectedFailure(
            issue = "node_failure_frees_named_lock_during_schema_change",
            message = "the lock is free during the change")
    void schemaChangeDoesNotOutlastTheNamedLockOfItsSession() {
        cluster.stopSchemaChangeRecovery();
        String pendingChanges = "SELECT table_name FROM performance_schema.blipdb_schema_changes";
        insertLargeRows();
        cluster.executeStatement(holder, "DO GET_LOCK('migration', 0)");
        CompletableFuture<Response> _ = holder.submitStatement(TABLE_COPY);
        waitForRow(other, pendingChanges);

        Runnable rejoin = cluster.evictNode(0);
        checkState(cluster.waitUntil(() -> !cluster.getTransactionManager(1).isMemberInView(0)));
        boolean isFree = queryValues(other, "SELECT GET_LOCK('migration', 0)").contains("1");
        boolean isPending = !queryValues(other, pendingChanges).isEmpty();
        rejoin.run();

        assertThat(isFree && isPending).as("the lock is free during the change").isFalse();
    }

    @Test
    @ExpectedFailure(issue = "killed_alter_is_published", message = "the killed statement has ended")
    void killCancelsAChangeThatWaitsForOtherDdl() {
        SimulatedConnection client = cluster.openConnection(0);
        SimulatedConnection dropper = cluster.openConnection(0);
        String connectionId = queryValues(client, "SELECT CONNECTION_ID()").getFirst();
        insertLargeRows();
        cluster.executeScript(holder, """
                CREATE TABLE shop.draft (id INT PRIMARY KEY) SELECT 1 AS id;
                BEGIN;
                SELECT * FROM shop.draft FOR UPDATE""");
        CompletableFuture<Response> change = client.submitStatement(TABLE_COPY);
        waitForRow(other, "SELECT 1 FROM performance_schema.blipdb_schema_changes");
        var _ = dropper.submitStatement("DROP TABLE shop.draft");
        // The waiters are the DROP, the session's publication and that of SchemaChangeRecovery.
        waitForLockWaiters(3);

        cluster.executeStatement(holder, "KILL QUERY " + connectionId);
        cluster.runUntil(change::isDone, Duration.ofSeconds(2));
        boolean hasEndedBeforeCommit = change.isDone();
        // After the COMMIT, the threads of a waiting cancellation and of the recovery's publication race.
        cluster.executeStatement(holder, "COMMIT");
        int errorNumber = cluster.awaitResult(change).errorNumber();

        assertThat(hasEndedBeforeCommit).as("the killed statement has ended").isTrue();
        assertThat(errorNumber).as("the error of the killed statement").isEqualTo(1317);
    }

    /** Each batch takes virtual time, so a copy of these rows stays pending during the next steps of a test. */
    private void insertLargeRows() {
        cluster.executeStatement(holder, "ALTER TABLE shop.seat ADD picture MEDIUMBLOB");
        for (int id = 2; id <= 20; id++) {
            cluster.executeStatement(holder, "INSERT INTO shop.seat VALUES (" + id + ", 100, REPEAT('x', 600000))");
        }
    }

    private void waitForRow(SimulatedConnection connection, String sql) {
        checkState(cluster.waitUntil(() -> !queryValues(connection, sql).isEmpty()), "No row from %s", sql);
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }

    /** Polls in real time, which SchemaChangeRecovery uses, so that no lock wait times out in virtual time. */
    private void waitForLockWaiters(int waiterCount) {
        checkState(cluster.waitUntil(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            return queryValues(holder, "SELECT 1 FROM performance_schema.data_lock_waits")
                            .size()
                    >= waiterCount;
        }));
    }
}
