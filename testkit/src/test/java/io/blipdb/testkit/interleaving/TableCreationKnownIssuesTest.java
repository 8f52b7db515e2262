package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of CREATE TABLE ... SELECT beside table locks. */
@Timeout(600)
class TableCreationKnownIssuesTest {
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
        CompletableFuture<Response> creation = startPausedCreation("CREATE OR REPLACE TABLE shop.report");

        cluster.executeScript(locker, "LOCK TABLES shop.report READ; DO RELEASE_LOCK('resume')");
        cluster.waitUntil(creation::isDone);
        cluster.executeStatement(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(queryValue(creator, "SELECT RELEASE_ALL_LOCKS()"))
                .as("the GET_LOCK calls of the query")
                .isEqualTo("2");
    }

    @Test
    @ExpectedFailure(issue = "repeated_creation_blocks_ddl", message = "the unrelated DDL has succeeded")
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
    @ExpectedFailure(issue = "creation_ignores_lock_wait_timeout", message = "the creation.*but was: 0")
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
    private CompletableFuture<Response> startPausedCreation(String definition) {
        cluster.executeStatement(locker, "DO GET_LOCK('resume', 0)");
        CompletableFuture<Response> creation = creator.submitStatement(definition
                + " SELECT GET_LOCK('started', 0) + GET_LOCK('resume', 3600) AS id"
                + " UNION ALL (SELECT id FROM shop.event FOR SHARE)");
        checkState(cluster.waitUntil(
                () -> queryValue(observer, "SELECT IS_FREE_LOCK('started')").equals("0")));
        return creation;
    }

    private String queryValue(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys().getFirst();
    }
}
