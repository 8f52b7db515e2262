package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each statement of a transaction has the privileges that are current when it starts, also on a node that lags. */
@Timeout(300)
class CurrentPrivilegesTest {
    private static final int LAGGING_NODE_ID = 0;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(1);
    private final SimulatedConnection clerk;

    CurrentPrivilegesTest() {
        execute(
                administrator,
                "CREATE DATABASE d",
                "CREATE TABLE d.t (id INT PRIMARY KEY)",
                "CREATE TABLE d.other (id INT PRIMARY KEY)",
                "INSERT INTO d.t VALUES (1)",
                "CREATE USER clerk, owner",
                "CREATE ROLE seller",
                "GRANT SELECT, DELETE ON d.* TO clerk, owner",
                "GRANT INSERT ON d.* TO seller",
                "GRANT seller TO clerk",
                "CREATE PROCEDURE d.p() DO 1",
                "CREATE DEFINER = owner VIEW d.v AS SELECT * FROM d.t");
        clerk = cluster.openConnection(LAGGING_NODE_ID, "clerk");
        execute(clerk, "SET ROLE seller");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SERIALIZABLE | REVOKE DELETE ON d.* FROM clerk | DELETE FROM d.t | 1142
            SERIALIZABLE | REVOKE SELECT ON d.* FROM clerk | SELECT * FROM d.t | 1142
            REPEATABLE READ | REVOKE SELECT ON d.* FROM clerk | SELECT * FROM d.t | 1142
            READ COMMITTED | REVOKE SELECT ON d.* FROM clerk | SELECT * FROM d.t | 1142
            SERIALIZABLE | DROP USER clerk | SELECT * FROM d.t | 1142
            SERIALIZABLE | DROP USER clerk | SHOW CREATE TABLE d.t | 1142
            SERIALIZABLE | REVOKE seller FROM clerk | INSERT INTO d.t VALUES (2) | 1142
            SERIALIZABLE | REVOKE SELECT ON d.* FROM owner | SELECT * FROM d.v | 1356
            SERIALIZABLE | GRANT UPDATE ON d.* TO clerk | UPDATE d.t SET id = 1 | 0
            """)
    void laterStatementSeesAnAcknowledgedChange(String isolationLevel, String change, String sql, int expectedError) {
        execute(clerk, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel, "BEGIN", "SELECT * FROM d.other");

        executeWhileNodeLags(change);

        assertThat(cluster.tryStatement(clerk, sql)).isEqualTo(expectedError);
        execute(clerk, "COMMIT");
        assertThat(cluster.executeStatement(administrator, "SELECT * FROM d.t").listKeys())
                .isEqualTo(List.of("1"));
    }

    @Test
    void denialSeesACommittedGrant() {
        execute(clerk, "BEGIN", "SELECT * FROM d.other");

        assertThat(awaitAfterChange(
                                "GRANT UPDATE ON d.* TO clerk", () -> clerk.submitStatement("UPDATE d.t SET id = 1"))
                        .errorNumber())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER VIEW d.v AS SELECT 1",
                "RENAME TABLE d.v TO d.w",
                "DROP VIEW d.v",
                "DROP DATABASE d",
                "DROP PROCEDURE d.p",
                "CREATE OR REPLACE PROCEDURE d.p() DO 2",
                "SET GLOBAL blipdb_audit_users = 'clerk'",
                "FLUSH TABLES WITH READ LOCK"
            })
    void changeThatLaterStatementsCheckLocallyWaitsForEveryNode(String change) {
        executeWhileNodeLags(change);
    }

    @Test
    void newRoutineWaitsForNoNodeAndIsUsableOnEach() {
        execute(administrator, "GRANT CREATE ROUTINE ON d.* TO clerk");
        SimulatedConnection creator = cluster.openConnection(1, "clerk");
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> creation =
                cluster.submitUntilCatalogChanges(creator, 1, "CREATE PROCEDURE d.added() DO 1");
        boolean hasReturned = cluster.waitInRealTime(creation::isDone);
        CompletableFuture<Response> call = cluster.startStatement(clerk, "CALL d.added()");
        resume.run();

        assertThat(hasReturned).isTrue();
        assertThat(cluster.awaitResult(creation).errorNumber()).isZero();
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"REVOKE DELETE ON d.* FROM clerk", "DROP VIEW d.v", "SET GLOBAL blipdb_audit_users = 'clerk'"})
    void killedWaitForANodeClosesTheConnection(String change) {
        SimulatedConnection other = cluster.openConnection(1);
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> outcome = cluster.submitUntilCatalogChanges(administrator, 1, change);

        execute(other, "KILL QUERY " + administrator.getSession().getId());

        assertThat(cluster.waitInRealTime(outcome::isDone)).isTrue();
        assertThat(outcome.join().errorNumber()).isEqualTo(Response.CONNECTION_CLOSED);
        resume.run();
    }

    @Test
    void laterReadWaitsForAnAcknowledgedTableLock() {
        execute(clerk, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "BEGIN", "SELECT * FROM d.other");
        executeWhileNodeLags("LOCK TABLES d.t WRITE");

        CompletableFuture<Response> read = cluster.startStatement(clerk, "SELECT * FROM d.t");

        assertThat(read).isNotDone();
        execute(administrator, "UNLOCK TABLES");
        assertThat(cluster.awaitResult(read).listKeys()).isEqualTo(List.of("1"));
    }

    @Test
    void killedWaitForANodeReleasesTheTableLock() {
        SimulatedConnection other = cluster.openConnection(1);
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> lock = cluster.submitUntilCatalogChanges(administrator, 1, "LOCK TABLES d.t WRITE");

        execute(other, "KILL QUERY " + administrator.getSession().getId());

        assertThat(cluster.awaitResult(lock).errorNumber()).isEqualTo(1317);
        resume.run();
        execute(other, "SELECT * FROM d.t");
    }

    /** The write precedes the eviction, so its lease was valid. */
    @ParameterizedTest
    @CsvSource({"REVOKE seller FROM clerk, 1213", "CREATE USER other, 0"})
    void writeOfAnEvictedNodeCommitsOnlyWithItsPrivileges(String change, int expectedError) {
        // An insert into a table without keys takes no lock, whose loss would fail the commit anyway.
        execute(administrator, "CREATE TABLE d.log (line INT)");
        execute(
                clerk,
                "INSERT INTO d.log VALUES (0)",
                "BEGIN",
                "SELECT * FROM d.other",
                "INSERT INTO d.log VALUES (1)");
        Runnable rejoin = cluster.evictNode(LAGGING_NODE_ID);
        execute(administrator, change);
        rejoin.run();
        execute(clerk, "SELECT 1");

        assertThat(cluster.tryStatement(clerk, "COMMIT")).isEqualTo(expectedError);
    }

    @Test
    void preparationInATransactionSeesAnAcknowledgedChange() {
        execute(clerk, "BEGIN", "SELECT * FROM d.other");
        int errorNumber = awaitAfterChange("DROP USER clerk", () -> {
            var outcome = new CompletableFuture<Integer>();
            clerk.getSession()
                    .prepareStatement(
                            "SELECT * FROM d.t",
                            _ -> outcome.complete(0),
                            error -> outcome.complete(error.getCode().getNumber()));
            return outcome;
        });
        assertThat(errorNumber).isEqualTo(1142);
    }

    @Test
    void killOfAnotherUserSeesAnAcknowledgedChange() {
        execute(administrator, "GRANT SUPER ON *.* TO clerk");
        SimulatedConnection target = cluster.openConnection(LAGGING_NODE_ID, "owner");
        execute(clerk, "SELECT * FROM d.t");
        String kill = "KILL " + target.getSession().getId();

        assertThat(awaitAfterChange("REVOKE SUPER ON *.* FROM clerk", () -> clerk.submitStatement(kill))
                        .errorNumber())
                .isEqualTo(1095);
        assertThat(target.isKilled()).isFalse();
    }

    @Test
    void sequenceSeesAnAcknowledgedChange() {
        execute(administrator, "CREATE SEQUENCE d.s");
        execute(clerk, "SELECT * FROM d.t", "SELECT NEXTVAL(d.s)");

        assertThat(awaitAfterChange("REVOKE seller FROM clerk", () -> clerk.submitStatement("SELECT NEXTVAL(d.s)"))
                        .errorNumber())
                .isEqualTo(1142);
    }

    @Test
    void writeThatPrecedesTheChangeCommits() {
        execute(clerk, "BEGIN", "DELETE FROM d.t");
        execute(administrator, "REVOKE DELETE ON d.* FROM clerk");
        execute(clerk, "COMMIT");
        assertThat(cluster.executeStatement(administrator, "SELECT * FROM d.t").rows())
                .isEmpty();
    }

    @Test
    void statementsWithoutTablesDoNotWait() {
        execute(clerk, "BEGIN", "SELECT * FROM d.other");
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        var _ = cluster.submitUntilCatalogChanges(administrator, 1, "REVOKE SELECT ON d.* FROM clerk");
        execute(clerk, "SELECT 1", "SET @a = 1", "SHOW STATUS", "SHOW VARIABLES", "SHOW PROCESSLIST", "COMMIT");
        resume.run();
    }

    /** Asserts that {@code change} returns only after the session's node has applied it. */
    private void executeWhileNodeLags(String change) {
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> acknowledgement = cluster.submitUntilCatalogChanges(administrator, 1, change);
        cluster.runUntil(acknowledgement::isDone, Duration.ofMillis(200));
        boolean hasReturned = acknowledgement.isDone();
        resume.run();
        assertThat(hasReturned).as("%s has returned", change).isFalse();
        assertThat(cluster.awaitResult(acknowledgement).errorNumber())
                .as(change)
                .isZero();
    }

    /** Starts {@code request} once {@code change} has committed, but before the session's node has applied it. */
    private <T> T awaitAfterChange(String change, Supplier<CompletableFuture<T>> request) {
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> acknowledgement = cluster.submitUntilCatalogChanges(administrator, 1, change);
        CompletableFuture<T> outcome = request.get();
        cluster.runUntil(outcome::isDone, Duration.ofMillis(10));
        resume.run();
        assertThat(cluster.awaitResult(acknowledgement).errorNumber())
                .as(change)
                .isZero();
        return cluster.awaitResult(outcome);
    }

    private void execute(SimulatedConnection connection, String... statements) {
        for (String sql : statements) {
            cluster.executeStatement(connection, sql);
        }
    }
}
