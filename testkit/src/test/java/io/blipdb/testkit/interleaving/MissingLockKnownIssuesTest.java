package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that a statement locks on MySQL 8.4, and that it misses or leaves unlocked here. */
@Timeout(300)
class MissingLockKnownIssuesTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE booking (id INT PRIMARY KEY, event_id INT, seat INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                INSERT INTO event VALUES (1), (2);
                INSERT INTO booking VALUES (9, 2, 0)""");
        cluster.executeScript(second, "USE shop; SET innodb_lock_wait_timeout = 1");
    }

    @Test
    void updateWaitsForARowThatALockingIndexScanHasRejected() {
        cluster.executeScript(first, "BEGIN; SELECT id FROM booking WHERE event_id = 2 AND seat = 7 FOR UPDATE");

        int errorNumber = cluster.tryStatement(second, "UPDATE booking SET seat = 7 WHERE id = 9");

        assertThat(errorNumber).as("the error of UPDATE").isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void skipLockedReturnsAFreeRowWhileLockTablesWaits() {
        cluster.executeScript(first, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(second, "BEGIN; SELECT id FROM event WHERE id = 3 FOR UPDATE");
        CompletableFuture<Response> tableLock =
                cluster.openConnection(2).submitStatement("LOCK TABLES shop.event READ");
        assertThat(cluster.waitUntil(
                        () -> !cluster.getTransactionManager(1).listLockWaits(1).isEmpty()))
                .isTrue();

        List<String> freeRows = cluster.executeStatement(second, "SELECT id FROM event FOR UPDATE SKIP LOCKED")
                .listKeys();
        cluster.executeScript(second, "COMMIT");
        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();

        assertThat(freeRows).as("the free rows").containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"READ, 0", "READ, 1", "WRITE, 0", "WRITE, 1"})
    void firstSkipLockedReadWaitsForAWaitingTableLock(String lockType, int autocommit) {
        cluster.executeScript(first, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50, autocommit = " + autocommit);
        SimulatedConnection locker = cluster.openConnection(2);
        CompletableFuture<Response> tableLock = locker.submitStatement("LOCK TABLES shop.event " + lockType);
        awaitLockWaits(1);
        CompletableFuture<Response> read = second.submitStatement("SELECT id FROM event FOR UPDATE SKIP LOCKED");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        assertThat(read).isNotDone();

        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        assertThat(read).isNotDone();
        cluster.executeScript(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource({"id > 0, SKIP LOCKED", "id > 0, NOWAIT", "id = 1, NOWAIT"})
    void waitingFlushHidesNoRowOfAnotherTable(String condition, String waitPolicy) {
        cluster.executeScript(first, "CREATE TABLE payment (id INT PRIMARY KEY); INSERT INTO payment VALUES (1)");
        cluster.executeScript(first, "DELETE FROM event WHERE id = 2; BEGIN; SELECT id FROM payment FOR UPDATE");
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; BEGIN");
        SimulatedConnection locker = cluster.openConnection(2);
        CompletableFuture<Response> flush = locker.submitStatement("FLUSH TABLES WITH READ LOCK");
        awaitLockWaits(1);
        CompletableFuture<Response> read =
                second.submitStatement("SELECT id FROM event WHERE " + condition + " FOR UPDATE " + waitPolicy);
        CompletableFuture<Response> commit = read.thenCompose(_ -> second.submitStatement("COMMIT"));
        cluster.runUntil(read::isDone, Duration.ofMillis(100));

        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(flush).errorNumber()).isZero();
        cluster.executeScript(locker, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("1");
        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"READ, id = 1", "READ, id > 0", "WRITE, id = 1"})
    void nowaitRefusesALockedRowWithoutWaitingForATableLock(String lockType, String condition) {
        cluster.executeScript(first, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; BEGIN");
        CompletableFuture<Response> tableLock =
                cluster.openConnection(2).submitStatement("LOCK TABLES shop.event " + lockType);
        awaitLockWaits(1);

        CompletableFuture<Response> read =
                second.submitStatement("SELECT id FROM event WHERE " + condition + " FOR UPDATE NOWAIT");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));

        assertThat(read).isDone();
        assertThat(cluster.awaitResult(read).errorNumber()).isEqualTo(3572);
        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();
    }

    @Test
    void nowaitRefusesALockedRowWhileLockTablesWaits() {
        assertThat(readBehindTableLock("id = 1 FOR UPDATE NOWAIT").errorNumber())
                .as("the error of NOWAIT")
                .isEqualTo(3572);
    }

    @Test
    void skipLockedClosesNoLockCycleWhileLockTablesWaits() {
        Response read = readBehindTableLock("id > 0 FOR UPDATE SKIP LOCKED");

        assertThat(read.errorNumber()).as("the error of SKIP LOCKED").isZero();
        assertThat(read.listKeys()).containsExactly("2");
    }

    /** Reads events in a transaction for which the holder of event 1 waits, while LOCK TABLES waits for that holder. */
    private Response readBehindTableLock(String condition) {
        cluster.executeScript(first, "SET innodb_lock_wait_timeout = 1000; BEGIN");
        cluster.executeScript(first, "SELECT id FROM event WHERE id = 1 FOR UPDATE");
        cluster.executeScript(second, "BEGIN; SELECT id FROM booking WHERE id = 9 FOR UPDATE");
        CompletableFuture<Response> rowLock = first.submitStatement("SELECT id FROM booking WHERE id = 9 FOR UPDATE");
        awaitLockWaits(1);
        CompletableFuture<Response> tableLock =
                cluster.openConnection(2).submitStatement("LOCK TABLES shop.event READ");
        awaitLockWaits(2);

        Response read = cluster.awaitResult(second.submitStatement("SELECT id FROM event WHERE " + condition));

        cluster.executeScript(second, "ROLLBACK");
        assertThat(cluster.awaitResult(rowLock).errorNumber()).isZero();
        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();
        return read;
    }

    private void awaitLockWaits(int waitCount) {
        assertThat(cluster.waitUntil(() -> cluster.getTransactionManager(1)
                                .listLockWaits(waitCount)
                                .size()
                        == waitCount))
                .isTrue();
    }
}
