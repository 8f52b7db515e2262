package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** CREATE TABLE ... SELECT beside table locks. */
@Timeout(600)
class TableCreationLockTest {
    private static final int UNKNOWN_TABLE = 1146;
    private static final int LOCK_WAIT_TIMEOUT = 1205;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection creator = cluster.openConnection(0);
    private final SimulatedConnection locker = cluster.openConnection(1);
    private final SimulatedConnection observer = cluster.openConnection(2);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(creator, """
                CREATE DATABASE shop;
                CREATE TABLE shop.event (id INT PRIMARY KEY);
                CREATE TABLE shop.report (id INT);
                INSERT INTO shop.event VALUES (1)""");
    }

    @ParameterizedTest
    @CsvSource({
        "CREATE OR REPLACE TABLE shop.report, LOCK TABLES shop.report READ",
        "CREATE OR REPLACE TABLE shop.report, LOCK TABLES shop.report WRITE",
        "CREATE TABLE shop.copy, FLUSH TABLES WITH READ LOCK"
    })
    void laterTableLockWaitsForTheOnlyExecutionOfTheQuery(String definition, String lockSql) {
        CompletableFuture<Response> creation = startPausedCreation(definition);
        CompletableFuture<Response> locking = cluster.openConnection(2).submitStatement(lockSql);
        checkState(cluster.waitUntil(() -> locking.isDone()
                || !queryValue(observer, "SELECT COUNT(*) FROM performance_schema.data_lock_waits")
                        .equals("0")));
        assertThat(locking).as("the table lock during the query").isNotDone();

        cluster.executeScript(locker, "CREATE TABLE shop.unrelated (id INT); DO RELEASE_LOCK('resume')");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(cluster.awaitResult(locking).errorNumber()).isZero();
        assertThat(queryValue(creator, "SELECT RELEASE_ALL_LOCKS()"))
                .as("the GET_LOCK calls of the query")
                .isEqualTo("2");
    }

    @Test
    void tableLockTimesOutDuringAReplacement() {
        CompletableFuture<Response> creation = startPausedCreation("CREATE OR REPLACE TABLE shop.report");
        cluster.executeStatement(locker, "SET lock_wait_timeout = 1");

        var locking = locker.submitStatement("LOCK TABLES shop.report READ");

        assertThat(cluster.awaitResult(locking).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
        cluster.executeStatement(locker, "DO RELEASE_LOCK('resume')");
        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
    }

    @Test
    void holderReplacesItsTableWhileAnotherLockWaits() {
        cluster.executeStatement(creator, "LOCK TABLES shop.report WRITE, shop.event READ");
        CompletableFuture<Response> locking = locker.submitStatement("LOCK TABLES shop.report READ");
        cluster.runUntil(locking::isDone, Duration.ofMillis(100));

        cluster.executeScript(creator, "CREATE OR REPLACE TABLE shop.report SELECT id FROM shop.event; UNLOCK TABLES");

        assertThat(cluster.awaitResult(locking).errorNumber()).isZero();
    }

    @Test
    void creationThatWaitsForATableLockAdmitsOtherDdl() {
        CompletableFuture<Response> creation = startPausedCreation("CREATE TABLE shop.copy");

        cluster.executeScript(locker, "LOCK TABLES shop.event WRITE; DO RELEASE_LOCK('resume')");
        cluster.waitUntil(creation::isDone);
        var definition = observer.submitStatement("CREATE TABLE shop.unrelated (id INT)");
        boolean hasSucceeded =
                cluster.waitUntil(definition::isDone) && definition.join().errorNumber() == 0;
        cluster.executeStatement(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        cluster.awaitResult(definition);
        assertThat(hasSucceeded)
                .as("the unrelated DDL has succeeded before UNLOCK TABLES")
                .isTrue();
    }

    @Test
    void creationFromALockedTableTimesOut() {
        cluster.executeStatement(locker, "LOCK TABLES shop.event WRITE");
        cluster.executeStatement(creator, "SET lock_wait_timeout = 1");

        var creation = creator.submitStatement("CREATE TABLE shop.copy SELECT id FROM shop.event");
        cluster.waitUntil(creation::isDone);
        cluster.executeStatement(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(creation).errorNumber())
                .as("the creation")
                .isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    /** Returns once the query has started, and before it locks a row. Each execution of it acquires two named locks. */
    @Test
    void tableIsInvisibleUntilItsRowsAreSelected() {
        CompletableFuture<Response> creation = startPausedCreation("CREATE TABLE shop.copy");

        Response read = cluster.awaitResult(observer.submitStatement("SELECT * FROM shop.copy"));
        cluster.executeStatement(locker, "DO RELEASE_LOCK('resume')");

        assertThat(read.errorNumber()).isEqualTo(UNKNOWN_TABLE);
        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
    }

    private CompletableFuture<Response> startPausedCreation(String definition) {
        cluster.executeStatement(locker, "DO GET_LOCK('resume', 0)");
        CompletableFuture<Response> creation = creator.submitStatement(definition
                + " SELECT GET_LOCK('started', 0) + GET_LOCK('resume', 3600) AS id"
                + " UNION ALL (SELECT id FROM shop.event FOR SHARE)");
        checkState(cluster.waitUntil(this::isQueryRunning));
        return creation;
    }

    private String queryValue(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys().getFirst();
    }

    private boolean isQueryRunning() {
        return queryValue(observer, "SELECT IS_FREE_LOCK('started')").equals("0");
    }
}
