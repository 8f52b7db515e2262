package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that takes one round causes no 1213 that MySQL would not give, whatever the order of its keys. */
@Timeout(300)
class CallLockOrderTest {
    private static final int CLIENT_COUNT = 18;
    private static final int REPETITION_COUNT = 20;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(0);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(administrator, """
                CREATE DATABASE d; CREATE TABLE d.accounts (id INT PRIMARY KEY, changes INT NOT NULL);
                INSERT INTO d.accounts VALUES (1, 0), (2, 0), (3, 0)""");
        cluster.executeStatement(
                administrator,
                "CREATE PROCEDURE d.transfer(source INT, target INT) BEGIN START TRANSACTION; " + formatChange("source")
                        + formatChange("target") + "COMMIT; END");
    }

    /** With 1 the call's first wait suffices. With more the rows are contended, and the calls are chained. */
    @ParameterizedTest
    @ValueSource(ints = {1, 9, 17})
    void callsAndTransactionsThatLockInOneOrderAllCommit(int callerCount) {
        String body = formatChange("3") + formatChange("1") + formatChange("2");
        cluster.executeStatement(
                administrator, "CREATE PROCEDURE d.sell() BEGIN START TRANSACTION; " + body + "COMMIT; END");

        runClients(false, index -> index < callerCount ? "CALL d.sell()" : "BEGIN; " + body + "COMMIT");

        assertChangeCounts(3);
        // A call's chain can lose one deadlock, and the call another.
        assertThat(countDeadlocks()).isLessThanOrEqualTo(2L * callerCount * REPETITION_COUNT);
    }

    /** If retries in the order of the statements made other calls use it too, each later call would lose a deadlock. */
    @Test
    void deadlocksOfCallsEndAfterTheTransactionThatCausedThem() {
        cluster.executeScript(administrator, "BEGIN; " + formatChange("2") + "DO 0");
        List<CompletableFuture<Void>> clients = startClients(false, _ -> "CALL d.transfer(2, 1)");
        cluster.runUntil(() -> false, Duration.ofMillis(50));

        cluster.executeScript(administrator, formatChange("1") + "ROLLBACK");

        clients.forEach(cluster::awaitResult);
        assertChangeCounts(2);
        assertThat(countDeadlocks()).isBetween(1L, (long) CLIENT_COUNT * REPETITION_COUNT / 2);
    }

    @Test
    void callsInOppositeOrdersAllCommitWithoutADeadlock() {
        runClients(false, index -> index % 2 == 0 ? "CALL d.transfer(1, 2)" : "CALL d.transfer(2, 1)");

        assertChangeCounts(2);
        assertThat(countDeadlocks()).isZero();
    }

    /** MySQL has deadlocks here too. Only the transactions may get 1213. */
    @Test
    void callsCommitBesideTransactionsAndCallsInTheOppositeOrder() {
        runClients(true, index -> switch (index % 4) {
            case 0 -> "CALL d.transfer(1, 2)";
            case 1 -> "CALL d.transfer(2, 1)";
            case 2 -> "BEGIN; " + formatChange("1") + formatChange("2") + "COMMIT";
            default -> "BEGIN; " + formatChange("2") + formatChange("1") + "COMMIT";
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"changes + 1", "ABS(changes) + 1"})
    void callsThatIncrementCountersInOppositeOrdersHaveNoDeadlockAtRepeatableRead(String secondValue) {
        cluster.executeScript(administrator, """
                SET GLOBAL transaction_isolation = 'REPEATABLE-READ';
                CREATE TABLE d.entries (id INT AUTO_INCREMENT PRIMARY KEY, account INT, FOREIGN KEY (account) REFERENCES d.accounts (id))""");
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE d.add_entries(source INT, target INT) BEGIN START TRANSACTION;
                UPDATE d.accounts SET changes = changes + 1 WHERE id = source;
                UPDATE d.accounts SET changes = %s WHERE id = target;
                INSERT INTO d.entries (account) VALUES (source), (target); COMMIT; END""".formatted(secondValue));

        runClients(false, index -> index % 2 == 0 ? "CALL d.add_entries(1, 2)" : "CALL d.add_entries(2, 1)");

        assertChangeCounts(2);
        assertThat(countDeadlocks()).as("deadlocks").isZero();
    }

    /** After its wait each call reserves its first counter. Two waits do not make a row contended. */
    @ParameterizedTest
    @ValueSource(strings = {"changes + 1", "ABS(changes) + 1"})
    void callsThatReserveUncontendedCountersInOppositeOrdersHaveNoDeadlock(String secondValue) {
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE d.increment(source INT, target INT) BEGIN START TRANSACTION;
                UPDATE d.accounts SET changes = changes + 1 WHERE id = source;
                UPDATE d.accounts SET changes = %s WHERE id = target; COMMIT; END""".formatted(secondValue));
        SimulatedConnection first = cluster.openConnection(1);
        SimulatedConnection second = cluster.openConnection(1);
        cluster.executeScript(administrator, "BEGIN; " + formatChange("1") + "DO 0");
        cluster.runUntil(() -> false, Duration.ofMillis(50));
        List<CompletableFuture<Response>> calls = List.of(
                cluster.startStatement(first, "CALL d.increment(1, 2)"),
                cluster.startStatement(second, "CALL d.increment(2, 1)"));
        cluster.runUntil(() -> false, Duration.ofMillis(50));

        cluster.executeStatement(administrator, "ROLLBACK");

        calls.forEach(
                call -> assertThat(cluster.awaitResult(call).errorNumber()).isZero());
        assertThat(cluster.executeStatement(administrator, "SELECT changes FROM d.accounts WHERE id <= 2")
                        .listKeys())
                .containsExactly("2", "2");
        assertThat(countDeadlocks()).as("deadlocks").isZero();
    }

    /**
     * The call keeps its snapshot while it waits for AUTO_INCREMENT values, locks row 2 implicitly, and is stale. Its next execution
     * waits for row 1. The update on its node would then make the lock on row 2 explicit.
     */
    @Test
    void restartedCallHoldsNoLaterRowWhileItWaits() {
        cluster.executeStatement(administrator, "CREATE TABLE d.entries (id INT AUTO_INCREMENT PRIMARY KEY)");
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE d.add_entry() BEGIN START TRANSACTION;
                UPDATE d.accounts SET changes = ABS(changes) + 1 WHERE id = 2;
                IF (SELECT changes FROM d.accounts WHERE id = 2) > 1 THEN
                UPDATE d.accounts SET changes = ABS(changes) + 1 WHERE id = 1; END IF;
                INSERT INTO d.entries VALUES (NULL); COMMIT; END""");
        SimulatedConnection caller = cluster.openConnection(1);
        SimulatedConnection updater = cluster.openConnection(1);
        SimulatedConnection remoteUpdater = cluster.openConnection(2);
        cluster.executeScript(administrator, "BEGIN; " + formatChange("1") + "DO 0");
        // After a recent commit of its node, the call executes without a read barrier.
        cluster.executeStatement(caller, formatChange("3"));
        Runnable resumeApply = cluster.stallApply(1);
        CompletableFuture<Response> call = caller.submitStatement("CALL d.add_entry()");
        cluster.executeStatement(remoteUpdater, formatChange("2"));
        resumeApply.run();
        cluster.runUntil(() -> false, Duration.ofMillis(50));

        CompletableFuture<Response> update = cluster.startStatement(updater, formatChange("2"));
        cluster.executeScript(administrator, formatChange("2") + "COMMIT");

        assertThat(cluster.awaitResult(update).errorNumber()).isZero();
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
        assertThat(cluster.executeStatement(administrator, "SELECT changes FROM d.accounts WHERE id <= 2")
                        .listKeys())
                .containsExactly("2", "4");
        assertThat(countDeadlocks()).as("deadlocks").isZero();
    }

    /** The call yields while its parent is locked. A retry that waited for the parent first would keep its reference. */
    @Test
    void repeatedCallRefersToNoParentBeforeItHasItsOtherRows() {
        cluster.executeStatement(
                administrator,
                "CREATE TABLE d.entries (id INT AUTO_INCREMENT PRIMARY KEY, account INT, FOREIGN KEY (account) REFERENCES d.accounts (id))");
        cluster.executeStatement(
                administrator,
                "CREATE PROCEDURE d.add_entry() BEGIN START TRANSACTION; " + formatChange("3") + formatChange("2")
                        + "INSERT INTO d.entries (account) VALUES (1); COMMIT; END");
        SimulatedConnection parentHolder = cluster.openConnection(2);
        cluster.executeScript(administrator, "BEGIN; " + formatChange("3") + "DO 0");
        CompletableFuture<Response> call = cluster.startStatement(cluster.openConnection(1), "CALL d.add_entry()");
        for (Runnable step : List.<Runnable>of(
                () -> cluster.executeScript(parentHolder, "BEGIN; " + formatChange("1") + "DO 0"),
                () -> cluster.executeStatement(administrator, formatChange("2")),
                () -> cluster.executeStatement(parentHolder, "COMMIT"))) {
            step.run();
            cluster.runUntil(() -> false, Duration.ofMillis(50));
        }

        assertThat(cluster.tryStatement(administrator, formatChange("1"))).isZero();

        cluster.executeStatement(administrator, "COMMIT");
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
        assertThat(countDeadlocks()).isOne();
    }

    /** A retry that took its first row would again close a cycle with a transaction that has its second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL d.transfer(2, 1)",
                "UPDATE d.accounts SET changes = ABS(changes) + 1 WHERE id IN (1, 2)",
                "UPDATE d.accounts SET changes = ABS(changes) + 1 WHERE id <= 2"
            })
    void statementLosesAtMostTwoDeadlocksToTransactionsInOppositeOrders(String statement) {
        int callCount = 4;
        List<CompletableFuture<Void>> clients = startClients(true, index -> {
            String body = formatChange(Integer.toString(1 + index % 2)) + formatChange(Integer.toString(2 - index % 2));
            return ("BEGIN; " + body + "COMMIT; ").repeat(3) + "DO 0";
        });
        cluster.runUntil(() -> false, Duration.ofMillis(50));

        cluster.executeScript(administrator, (statement + "; ").repeat(callCount) + "DO 0");

        clients.forEach(cluster::awaitResult);
        Response retries = cluster.executeStatement(
                administrator,
                "SELECT variable_value FROM performance_schema.global_status WHERE variable_name = 'blipdb_autocommit_retries'");
        assertThat(Long.parseLong(retries.listKeys().getFirst())).as("retries").isLessThanOrEqualTo(2L * callCount);
    }

    private static String formatChange(String id) {
        return "UPDATE d.accounts SET changes = ABS(changes) + 1 WHERE id = " + id + "; ";
    }

    private void runClients(boolean allowsDeadlocks, IntFunction<String> scripts) {
        startClients(allowsDeadlocks, scripts).forEach(cluster::awaitResult);
    }

    private List<CompletableFuture<Void>> startClients(boolean allowsDeadlocks, IntFunction<String> scripts) {
        List<SimulatedConnection> connections = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();
        return IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> runStatements(
                        connections.get(index),
                        Collections.nCopies(
                                        REPETITION_COUNT, scripts.apply(index).split("; ", -1))
                                .stream()
                                .flatMap(Stream::of)
                                .iterator(),
                        allowsDeadlocks))
                .toList();
    }

    private static CompletableFuture<Void> runStatements(
            SimulatedConnection connection, Iterator<String> statements, boolean allowsDeadlocks) {
        if (!statements.hasNext()) {
            return CompletableFuture.allOf();
        }
        String sql = statements.next();
        return connection.submitStatement(sql).thenCompose(response -> {
            assertThat(response.errorNumber())
                    .as(sql)
                    .isIn(0, allowsDeadlocks && !sql.startsWith("CALL") ? Response.CONFLICT : 0);
            return runStatements(connection, statements, allowsDeadlocks);
        });
    }

    private long countDeadlocks() {
        return IntStream.range(0, SqlCluster.MEMBER_COUNT)
                .mapToLong(nodeId -> cluster.getTransactionManager(nodeId)
                        .getStatus()
                        .counters()
                        .get("deadlocks"))
                .sum();
    }

    private void assertChangeCounts(int rowCount) {
        assertThat(cluster.executeStatement(administrator, "SELECT changes FROM d.accounts WHERE id <= " + rowCount)
                        .listKeys())
                .isEqualTo(Collections.nCopies(rowCount, Integer.toString(CLIENT_COUNT * REPETITION_COUNT)));
    }
}
