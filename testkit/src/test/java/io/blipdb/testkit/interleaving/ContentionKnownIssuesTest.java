package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Bugs in which a lock that no client holds hides a row or fails a transaction. All times are virtual. */
@Timeout(300)
class ContentionKnownIssuesTest {
    private static final String INCREMENT = "UPDATE shop.event SET sold = sold + 1 WHERE id = 1";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(cluster.openConnection(0), """
                CREATE DATABASE shop;
                CREATE TABLE shop.event (id INT PRIMARY KEY, sold INT, price INT);
                INSERT INTO shop.event VALUES (1, 0, 0), (2, 0, 0)""");
    }

    @Test
    void plainReadAtReadCommittedHidesNoRow() {
        assertPlainReadHidesNoRow("READ-COMMITTED");
    }

    @Test
    void plainReadAtRepeatableReadHidesNoRow() {
        assertPlainReadHidesNoRow("REPEATABLE-READ");
    }

    private void assertPlainReadHidesNoRow(String level) {
        String read = "SET transaction_isolation = '" + level + "'; BEGIN; SELECT sold FROM shop.event WHERE id = 2";
        createContention(read + "; UPDATE shop.event SET sold = ABS(sold) + 1 WHERE id = 2; COMMIT");
        SimulatedConnection buyer = cluster.openConnection(0);
        cluster.executeScript(cluster.openConnection(0), read);

        CompletableFuture<Response> claim = buyer.submitStatement("SELECT id FROM shop.event FOR UPDATE SKIP LOCKED");

        assertThat(cluster.awaitResult(claim).listKeys()).as("the free rows").containsExactly("1", "2");
    }

    @Test
    void nowaitIgnoresAnUpdateLockWhileLockTablesWaits() {
        String read = "SET transaction_isolation = 'REPEATABLE-READ'; BEGIN; SELECT sold FROM shop.event WHERE id = 2";
        createContention(read + "; UPDATE shop.event SET sold = ABS(sold) + 1 WHERE id = 2; COMMIT");
        SimulatedConnection holder = cluster.openConnection(1);
        cluster.executeScript(holder, "BEGIN; SELECT id FROM shop.event WHERE id = 1 FOR UPDATE");
        SimulatedConnection reader = cluster.openConnection(0);
        cluster.executeScript(reader, read);
        SimulatedConnection locker = cluster.openConnection(2);
        CompletableFuture<Response> tableLock = locker.submitStatement("LOCK TABLES shop.event READ");
        awaitLockWaits(1);

        CompletableFuture<Response> claim =
                cluster.openConnection(1).submitStatement("SELECT id FROM shop.event WHERE id = 2 FOR UPDATE NOWAIT");
        cluster.runUntil(claim::isDone, Duration.ofMillis(100));
        cluster.executeScript(reader, "COMMIT");
        cluster.executeScript(holder, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();
        cluster.executeScript(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(claim).listKeys()).containsExactly("2");
    }

    @Test
    void incrementsOfOneRowDoNotDeadlockAfterALongWait() {
        List<SimulatedConnection> buyers = List.of(cluster.openConnection(0), cluster.openConnection(1));
        SimulatedConnection holder = cluster.openConnection(2);
        createContention("BEGIN; " + INCREMENT + "; COMMIT");
        cluster.executeScript(holder, "BEGIN; SELECT price FROM shop.event WHERE id = 1 FOR UPDATE");
        cluster.executeStatement(holder, "UPDATE shop.event SET price = 5 WHERE id = 2");
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "BEGIN"));
        List<CompletableFuture<Response>> updates =
                buyers.stream().map(buyer -> buyer.submitStatement(INCREMENT)).toList();
        awaitLockWaits(buyers.size());
        cluster.runUntil(() -> false, Duration.ofSeconds(4));

        cluster.executeStatement(holder, "COMMIT");

        assertThat(updates.stream().map(cluster::awaitResult).map(Response::errorNumber))
                .as("the errors of UPDATE")
                .containsOnly(0);
    }

    private void awaitLockWaits(int waitCount) {
        assertThat(cluster.waitUntil(() -> cluster.getTransactionManager(2)
                                .listLockWaits(waitCount)
                                .size()
                        == waitCount))
                .isTrue();
    }

    /** Executes {@code script} repeatedly and concurrently on all nodes. */
    private void createContention(String script) {
        List<String> statements =
                List.of(String.join("; ", Collections.nCopies(5, script)).split("; ", -1));
        List<SimulatedConnection> connections = IntStream.range(0, 9)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();
        CompletableFuture<?> completion = CompletableFuture.allOf(connections.stream()
                .map(connection -> submitStatements(connection, statements.iterator()))
                .toArray(CompletableFuture<?>[]::new));
        cluster.runUntil(completion::isDone, Duration.ofMinutes(1));
        assertThat(completion).isCompleted();
    }

    private static CompletableFuture<Response> submitStatements(
            SimulatedConnection connection, Iterator<String> statements) {
        CompletableFuture<Response> response = connection.submitStatement(statements.next());
        return statements.hasNext() ? response.thenCompose(_ -> submitStatements(connection, statements)) : response;
    }
}
