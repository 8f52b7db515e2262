package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** CREATE TABLE ... SELECT beside table locks. */
@Timeout(600)
class TableCreationLockTest {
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

    @Test
    @ExpectedFailure(issue = "locked_table_repeats_replacement_query", message = "the GET_LOCK calls.*but was: \"4\"")
    void replacementOfALockedTableExecutesItsQueryOnce() {
        CompletableFuture<Response> creation = startPausedCreation("CREATE OR REPLACE TABLE shop.report", "");

        cluster.executeScript(locker, "LOCK TABLES shop.report READ; DO RELEASE_LOCK('resume')");
        cluster.waitUntil(creation::isDone);
        cluster.executeStatement(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(queryValue(creator, "SELECT RELEASE_ALL_LOCKS()"))
                .as("the GET_LOCK calls of the query")
                .isEqualTo("2");
    }

    @Test
    void repeatedReplacementExcludesANewTableLock() {
        CompletableFuture<Response> creation = startPausedCreation(
                "CREATE OR REPLACE TABLE shop.report", " + RELEASE_LOCK('resume') + RELEASE_LOCK('started')");
        cluster.executeScript(locker, "LOCK TABLES shop.report READ; DO RELEASE_LOCK('resume')");
        checkState(cluster.waitUntil(() -> !isQueryRunning()));
        cluster.waitUntil(creation::isDone);
        cluster.executeScript(locker, "DO GET_LOCK('resume', 3600); UNLOCK TABLES; SET lock_wait_timeout = 1");
        checkState(cluster.waitUntil(this::isQueryRunning));

        var locking = locker.submitStatement("LOCK TABLES shop.report READ");
        assertThat(cluster.awaitResult(locking).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
        cluster.executeStatement(locker, "DO RELEASE_LOCK('resume')");
        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
    }

    @Test
    void creationThatWaitsForATableLockAdmitsOtherDdl() {
        CompletableFuture<Response> creation = startPausedCreation("CREATE TABLE shop.copy", "");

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
    private CompletableFuture<Response> startPausedCreation(String definition, String expressionSuffix) {
        cluster.executeStatement(locker, "DO GET_LOCK('resume', 0)");
        CompletableFuture<Response> creation = creator.submitStatement(definition
                + " SELECT GET_LOCK('started', 0) + GET_LOCK('resume', 3600)" + expressionSuffix + " AS id"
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
