package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.Session;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts, locks, variables and KILL act as on one server, whichever nodes the connections use. */
@Timeout(300)
class SingleServerBehaviorTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        execute(
                administrator,
                "CREATE DATABASE d",
                "CREATE TABLE d.t (id INT PRIMARY KEY)",
                "CREATE USER clerk",
                "GRANT ALL ON d.* TO clerk");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER USER clerk ACCOUNT LOCK",
                "ALTER USER clerk REQUIRE SSL",
                "ALTER USER clerk IDENTIFIED BY 'new'"
            })
    void outdatedLoginOnALaggingNodeReadsOnlyTheStatus(String change) {
        execute(cluster.openConnection(0), "SELECT * FROM d.t");
        Runnable resume = cluster.stallApply(0);
        execute(administrator, change);
        SimulatedConnection clerk = cluster.openConnection(0, "clerk");
        execute(clerk, "SHOW STATUS");
        assertThat(clerk.getSession().getMigration().isMovable()).isFalse();
        CompletableFuture<Response> insert = clerk.submitStatement("INSERT INTO d.t VALUES (1)");
        resume.run();

        assertThat(cluster.awaitResult(insert).errorNumber()).isIn(Response.CONNECTION_CLOSED, Response.NOT_PRIMARY);
        assertThat(query(administrator, "SELECT * FROM d.t")).isEmpty();
    }

    @Test
    void nodeWithoutAQuorumAnswersOnlyMonitorsAndConfirmsTheirLoginsLater() {
        execute(cluster.openConnection(0), "SELECT * FROM d.t");
        Runnable rejoin = cluster.evictNode(0);
        execute(administrator, "ALTER USER clerk ACCOUNT LOCK");
        SimulatedConnection monitor = cluster.openConnection(0);
        SimulatedConnection clerk = cluster.openConnection(0, "clerk");

        execute(monitor, "SHOW STATUS", "SHOW VARIABLES", "USE performance_schema", "SELECT 1");
        assertThat(List.of(
                        "SHOW PROCESSLIST",
                        "USE d",
                        "SET GLOBAL slow_query_log = OFF",
                        "SET ROLE NONE",
                        "PREPARE s FROM 'SELECT * FROM d.t'",
                        "CREATE TEMPORARY TABLE d.copy LIKE d.t",
                        "DO GET_LOCK('job', 0)"))
                .allSatisfy(
                        sql -> assertThat(getErrorNumber(monitor, sql)).as(sql).isEqualTo(Response.NOT_PRIMARY));
        var preparation = new CompletableFuture<Integer>();
        monitor.getSession()
                .prepareStatement(
                        "SELECT * FROM d.t",
                        _ -> preparation.complete(0),
                        error -> preparation.complete(error.getCode().getNumber()));
        assertThat(cluster.awaitResult(preparation)).isEqualTo(Response.NOT_PRIMARY);

        rejoin.run();
        execute(monitor, "SELECT * FROM d.t");
        assertThat(getErrorNumber(clerk, "DO GET_LOCK('job', 0)")).isEqualTo(Response.CONNECTION_CLOSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT GET_LOCK('job', 0)", "SELECT RELEASE_LOCK('job')", "INSERT INTO d.t VALUES (1)"})
    void evictedHolderCannotActUnderItsNamedLock(String sql) {
        SimulatedConnection holder = cluster.openConnection(0);
        execute(holder, "DO GET_LOCK('job', 0)");
        Runnable resume = cluster.pauseUntilEvicted(0);
        assertThat(query(administrator, "SELECT GET_LOCK('job', 0)")).containsExactly("1");
        CompletableFuture<Response> response = holder.submitStatement(sql);
        resume.run();

        assertThat(cluster.awaitResult(response).errorNumber()).isIn(Response.CONNECTION_CLOSED, Response.NOT_PRIMARY);
        assertThat(cluster.waitUntil(holder::isDisconnected)).isTrue();
        assertThat(query(administrator, "SELECT * FROM d.t")).isEmpty();
    }

    @Test
    void movedSessionKeepsItsIdAndItsNamedLocks() {
        SimulatedConnection connection = cluster.openConnection(0);
        String id = query(connection, "SELECT CONNECTION_ID()").getFirst();
        execute(connection, "DO GET_LOCK('job', 0), GET_LOCK('job', 0)");

        int moveCount = 0;
        for (int nodeId : List.of(2, 0, 2)) {
            Session previous = connection.getSession();
            byte[] settings = previous.getMigration().exportSettings();
            previous.getMigration().closeForMove();
            assertThat(query(administrator, "SELECT GET_LOCK('job', 0.3)")).containsExactly("0");
            connection = cluster.reopenConnection(nodeId, previous.getId());
            assertThat(importSettings(connection, settings, ++moveCount)).isZero();
            assertThat(query(administrator, "SELECT IS_USED_LOCK('job')")).containsExactly(id);
        }

        byte[] outdatedSettings = connection.getSession().getMigration().exportSettings();
        for (int nodeId : List.of(1, 2)) {
            SimulatedConnection delayedMove = cluster.reopenConnection(nodeId, Long.parseLong(id));
            assertThat(importSettings(delayedMove, outdatedSettings, moveCount - 1))
                    .isEqualTo(1317);
        }
        assertThat(query(connection, "SELECT RELEASE_ALL_LOCKS()")).containsExactly("2");
        assertThat(query(administrator, "SELECT GET_LOCK('job', 0)")).containsExactly("1");
        assertThat(importSettings(cluster.reopenConnection(0, Long.parseLong(id)), outdatedSettings, moveCount + 1))
                .isEqualTo(1317);
    }

    @Test
    void killReachesAConnectionOnAnotherNode() {
        SimulatedConnection target = cluster.openConnection(0);
        SimulatedConnection clerk = cluster.openConnection(2, "clerk");
        long id = target.getSession().getId();
        execute(administrator, "DO GET_LOCK('job', 0)");
        CompletableFuture<Response> waiting = target.submitStatement("DO GET_LOCK('job', -1)");

        assertThat(getErrorNumber(clerk, "KILL " + id)).isEqualTo(1095);
        assertThat(getErrorNumber(administrator, "KILL " + (id + 1))).isEqualTo(1094);
        execute(administrator, "KILL QUERY " + id);
        assertThat(cluster.awaitResult(waiting).errorNumber()).isEqualTo(1317);
        assertThat(target.isKilled()).isFalse();
        execute(administrator, "KILL " + id);
        assertThat(target.isKilled()).isTrue();
    }

    @Test
    void readLockBlocksAWriterOnAnotherNodeUntilUnlock() {
        SimulatedConnection reader = cluster.openConnection(2);
        execute(administrator, "LOCK TABLES d.t READ");
        execute(reader, "LOCK TABLES d.t READ");
        CompletableFuture<Response> insert = cluster.openConnection(0).submitStatement("INSERT INTO d.t VALUES (1)");
        execute(administrator, "UNLOCK TABLES", "DO SLEEP(0.2)");

        assertThat(query(reader, "SELECT * FROM d.t")).isEmpty();
        assertThat(insert).isNotDone();
        execute(reader, "UNLOCK TABLES");
        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ", "WRITE"})
    void tableLockWaitsForTheHolderOfARowLock(String mode) {
        SimulatedConnection worker = cluster.openConnection(0);
        execute(worker, "INSERT INTO d.t VALUES (1)", "BEGIN", "SELECT * FROM d.t WHERE id = 1 FOR UPDATE");
        CompletableFuture<Response> lock = administrator.submitStatement("LOCK TABLES d.t " + mode);
        execute(worker, "DO SLEEP(0.2)", "UPDATE d.t SET id = 2 WHERE id = 1");

        assertThat(lock).isNotDone();
        execute(worker, "COMMIT");
        assertThat(cluster.awaitResult(lock).errorNumber()).isZero();
        assertThat(query(administrator, "SELECT * FROM d.t")).containsExactly("2");
    }

    @Test
    void readOnlyStopsACommitOnANodeThatHasNotAppliedIt() {
        SimulatedConnection clerk = cluster.openConnection(0, "clerk");
        execute(clerk, "BEGIN", "INSERT INTO d.t VALUES (1)");
        Runnable resume = cluster.stallApply(0);
        execute(administrator, "SET GLOBAL read_only = ON");
        CompletableFuture<Response> commit = clerk.submitStatement("COMMIT");
        cluster.runUntil(commit::isDone, Duration.ofMillis(10));
        resume.run();

        assertThat(cluster.awaitResult(commit).errorNumber()).isNotZero();
        assertThat(getErrorNumber(cluster.openConnection(2, "clerk"), "INSERT INTO d.t VALUES (2)"))
                .isEqualTo(1290);
        assertThat(query(administrator, "SELECT * FROM d.t")).isEmpty();
    }

    private int importSettings(SimulatedConnection connection, byte[] settings, int moveCount) {
        return cluster.awaitResult(connection.importSettings(settings, moveCount));
    }

    private void execute(SimulatedConnection connection, String... statements) {
        for (String sql : statements) {
            cluster.executeStatement(connection, sql);
        }
    }

    private List<String> query(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }

    private int getErrorNumber(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql)).errorNumber();
    }
}
