package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At REPEATABLE READ, InnoDB takes a transaction's snapshot at its first plain read. */
@Timeout(300)
class SnapshotStartTest {
    private static final String COUNT_ORDERS = "SELECT COUNT(*) FROM d.orders";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection reader = cluster.openConnection(0);
    private final SimulatedConnection writer = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(reader, """
                CREATE DATABASE d; CREATE TABLE d.orders (id INT PRIMARY KEY);
                CREATE TABLE d.carts (id INT PRIMARY KEY, state INT, KEY (state)); INSERT INTO d.carts VALUES (1, 0);
                SET transaction_isolation = 'REPEATABLE-READ'""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO d.carts VALUES (2, 0)",
                "INSERT INTO d.carts SELECT id + 1, 0 FROM d.carts WHERE state = 9",
                "SET @state = (SELECT state FROM d.carts WHERE id = 1)",
                "UPDATE d.carts SET state = 1 WHERE FALSE",
                "SELECT * FROM d.carts LIMIT 0",
                "UPDATE d.carts SET state = 1 WHERE id = 1",
                "SELECT * FROM d.carts WHERE id = 1 FOR UPDATE",
                "SELECT * FROM d.carts WHERE state = 0 FOR SHARE",
                "SELECT * FROM d.carts WHERE state = 9 FOR UPDATE SKIP LOCKED",
                "SELECT * FROM d.carts WHERE state = 0 LIMIT 1 FOR UPDATE SKIP LOCKED"
            })
    void firstPlainReadSeesTheCommitOfANamedLocksPreviousHolder(String firstStatement) {
        cluster.executeScript(reader, "BEGIN; " + firstStatement);

        awaitOrderUnderNamedLock();

        assertThat(cluster.executeStatement(reader, COUNT_ORDERS).listKeys()).containsExactly("1");
        cluster.executeStatement(writer, "INSERT INTO d.orders VALUES (2)");
        cluster.executeStatement(cluster.openConnection(0), COUNT_ORDERS);
        assertThat(cluster.executeStatement(reader, COUNT_ORDERS).listKeys()).containsExactly("1");
        cluster.executeStatement(reader, "COMMIT");
    }

    @Test
    void plainReadOfAnotherTableFixesTheSnapshot() {
        cluster.executeScript(reader, "BEGIN; SELECT * FROM d.carts");

        awaitOrderUnderNamedLock();

        assertThat(cluster.executeStatement(reader, COUNT_ORDERS).listKeys()).containsExactly("0");
    }

    @Test
    void consistentSnapshotDoesNotMove() {
        cluster.executeScript(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT; INSERT INTO d.carts VALUES (2, 0)");

        awaitOrderUnderNamedLock();

        assertThat(cluster.executeStatement(reader, COUNT_ORDERS).listKeys()).containsExactly("0");
    }

    @Test
    void snapshotOfADumpDoesNotMove() {
        cluster.executeScript(reader, "LOCK TABLES d.orders READ /*!32311 LOCAL */");

        awaitOrderUnderNamedLock();

        assertThat(cluster.executeStatement(reader, COUNT_ORDERS).listKeys()).containsExactly("0");
    }

    private void awaitOrderUnderNamedLock() {
        cluster.executeScript(writer, "DO GET_LOCK('sale', 0); BEGIN; INSERT INTO d.orders VALUES (1)");
        CompletableFuture<Response> lock = cluster.startStatement(reader, "SELECT GET_LOCK('sale', -1)");
        cluster.executeScript(writer, "COMMIT; DO RELEASE_LOCK('sale')");
        assertThat(cluster.awaitResult(lock).listKeys()).containsExactly("1");
    }
}
