package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of a parent and the insert of a child, while schema changes restart one of them. */
@Timeout(120)
class ParentDeletionDuringChangeTest {
    private static final String DELETION = "DELETE FROM event WHERE id = 1";
    private static final String INSERT = "INSERT INTO ticket (id, event) VALUES (2, 1)";
    private static final String LOCK_TICKET = "SELECT id FROM ticket WHERE id = 2 FOR UPDATE";
    private static final int MISSING_PARENT = 1452;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection changer = cluster.openConnection(0);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(changer, """
                CREATE DATABASE d; USE d; CREATE TABLE event (id INT PRIMARY KEY, note INT);
                CREATE TABLE ticket (id INT PRIMARY KEY, event INT, FOREIGN KEY (event) REFERENCES event (id) ON DELETE CASCADE);
                INSERT INTO event VALUES (1, 0)""");
    }

    /** Each change makes the waiting insert release its locks. Its third request queues behind the deletion. */
    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"})
    void insertThatTwoChangesHaveRestartedSeesTheDeletion(String level) {
        SimulatedConnection childWriter = beginTransaction(level);
        SimulatedConnection firstHolder = beginTransaction("SERIALIZABLE");
        SimulatedConnection secondHolder = beginTransaction("SERIALIZABLE");
        SimulatedConnection inserter = beginTransaction(level);
        SimulatedConnection deleter = beginTransaction(level);
        cluster.executeStatement(childWriter, "INSERT INTO ticket (id, event) VALUES (1, 1)");
        cluster.executeStatement(firstHolder, LOCK_TICKET);
        CompletableFuture<Response> insert = cluster.startStatement(inserter, INSERT);
        addColumn("price");
        CompletableFuture<Response> secondLock = cluster.startStatement(secondHolder, LOCK_TICKET);
        cluster.executeStatement(firstHolder, "ROLLBACK");
        assertThat(cluster.awaitResult(secondLock).errorNumber()).isZero();
        addColumn("seat");
        CompletableFuture<Response> deletion = cluster.startStatement(deleter, DELETION);
        cluster.executeStatement(secondHolder, "ROLLBACK");
        cluster.runUntil(insert::isDone, Duration.ofMillis(100));
        cluster.executeStatement(childWriter, "ROLLBACK");
        assertThat(cluster.awaitResult(deletion).summary()).startsWith("changed 1");

        cluster.executeStatement(deleter, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(MISSING_PARENT);
    }

    /** The deletion waits through the last step of the copy with a request for both the former and the new parent key. */
    @RepeatedTest(5)
    void deletionThatOutlastsACopyOfTheParentDoesNotDeadlock() {
        SimulatedConnection holder = beginTransaction("SERIALIZABLE");
        SimulatedConnection inserter = beginTransaction("SERIALIZABLE");
        SimulatedConnection deleter = beginTransaction("SERIALIZABLE");
        cluster.executeStatement(holder, "INSERT INTO ticket (id, event) VALUES (1, 1)");
        CompletableFuture<Response> copy =
                cluster.submitUntilCatalogChanges(changer, 1, "ALTER TABLE event MODIFY note VARCHAR(9)");
        assertThat(cluster.waitInRealTime(() -> countLockWaits() > 0)).isTrue();
        SimulatedConnection rangeHolder = beginTransaction("SERIALIZABLE");
        CompletableFuture<Response> rangeLock =
                cluster.startStatement(rangeHolder, "SELECT id FROM ticket WHERE event = 1 FOR UPDATE");
        CompletableFuture<Response> deletion = cluster.startStatement(deleter, DELETION);
        cluster.executeStatement(holder, "ROLLBACK");
        assertThat(cluster.awaitResult(rangeLock).errorNumber()).isZero();
        assertThat(cluster.awaitResult(copy).errorNumber()).isZero();
        CompletableFuture<Response> insert = cluster.startStatement(inserter, INSERT);

        cluster.executeStatement(rangeHolder, "ROLLBACK");

        // The deletion restarts on the new definition, so either statement may be the first.
        List<CompletableFuture<Response>> commits = List.of(
                deletion.thenCompose(_ -> deleter.submitStatement("COMMIT")),
                insert.thenCompose(_ -> inserter.submitStatement("COMMIT")));
        assertThat(commits.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .containsOnly(0);
        assertThat(deletion.join().errorNumber()).as("the deletion").isZero();
        assertThat(insert.join().errorNumber()).as("the insert").isIn(0, MISSING_PARENT);
        assertThat(cluster.executeStatement(changer, "SELECT id FROM ticket").listKeys())
                .isEmpty();
    }

    /** A first statement on a node that has yet to apply the change would be restarted by it too, and lose its position. */
    private void addColumn(String name) {
        cluster.executeStatement(changer, "ALTER TABLE ticket ADD COLUMN " + name + " INT");
        cluster.runLogRound();
    }

    private SimulatedConnection beginTransaction(String level) {
        SimulatedConnection connection = cluster.openConnection(1);
        cluster.executeScript(connection, "USE d; SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN");
        return connection;
    }

    private long countLockWaits() {
        return cluster.getTransactionManager(0).getStatus().counters().getOrDefault("row_lock_waits", 0L);
    }
}
