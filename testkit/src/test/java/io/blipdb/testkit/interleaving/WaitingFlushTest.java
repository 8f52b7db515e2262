package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that run while FLUSH TABLES WITH READ LOCK waits for a row lock in another table. */
@Timeout(300)
class WaitingFlushTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection worker = cluster.openConnection(1);
    private final SimulatedConnection dump = cluster.openConnection(2);

    @BeforeEach
    void lockPayment() {
        cluster.executeScript(holder, """
                CREATE DATABASE shop;
                CREATE TABLE shop.job (id INT PRIMARY KEY);
                CREATE TABLE shop.payment (id INT PRIMARY KEY);
                INSERT INTO shop.job VALUES (1), (2);
                INSERT INTO shop.payment VALUES (1), (2);
                CREATE TABLE shop.ticket (id INT PRIMARY KEY);
                INSERT INTO shop.ticket VALUES (1);
                BEGIN;
                SELECT id FROM shop.payment WHERE id = 1 FOR UPDATE""");
    }

    /** The read may answer at once, or wait for UNLOCK TABLES as in MySQL. */
    @Test
    void skipLockedReturnsTheFreeRowsOfAnotherTable() {
        cluster.executeScript(worker, "SELECT id FROM shop.job FOR UPDATE SKIP LOCKED; BEGIN");
        CompletableFuture<Response> flush = startFlush();

        CompletableFuture<Response> read = worker.submitStatement("SELECT id FROM shop.job FOR UPDATE SKIP LOCKED");
        cluster.runUntil(read::isDone, Duration.ofMillis(200));
        cluster.executeStatement(holder, "COMMIT");
        if (read.isDone()) {
            cluster.executeStatement(worker, "COMMIT");
        }
        finishFlush(flush);

        assertThat(cluster.awaitResult(read).listKeys()).as("the free jobs").containsExactly("1", "2");
    }

    /** The FLUSH waits for the holder, so the holder cannot wait for the FLUSH. */
    @Test
    void lockHolderWritesAnotherTable() {
        CompletableFuture<Response> flush = startFlush();

        Response insert = cluster.awaitResult(holder.submitStatement("INSERT INTO shop.job VALUES (3)"));
        cluster.executeStatement(holder, "COMMIT");
        finishFlush(flush);

        assertThat(insert.errorNumber()).as("the error of the insert").isZero();
    }

    @Test
    void lockHolderLocksTheFreeRowsOfAnotherTable() {
        CompletableFuture<Response> flush = startFlush();

        Response read = cluster.awaitResult(holder.submitStatement("SELECT id FROM shop.job FOR UPDATE SKIP LOCKED"));
        cluster.executeStatement(holder, "COMMIT");
        finishFlush(flush);

        assertThat(read.errorNumber()).isZero();
        assertThat(read.listKeys()).containsExactly("1", "2");
    }

    /** Otherwise overlapping transactions could starve the FLUSH. */
    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO shop.job VALUES (3)", "SELECT id FROM shop.job WHERE id = 2 FOR UPDATE SKIP LOCKED"
            })
    void newTransactionDoesNotPassWithTheLockHolder(String statement) {
        CompletableFuture<Response> flush = startFlush();
        cluster.executeStatement(holder, statement);
        cluster.executeStatement(worker, "BEGIN");

        CompletableFuture<Response> deletion = worker.submitStatement("DELETE FROM shop.job WHERE id = 1");
        cluster.runUntil(deletion::isDone, Duration.ofMillis(100));
        assertThat(deletion).isNotDone();
        cluster.executeStatement(holder, "COMMIT");
        cluster.runUntil(() -> flush.isDone() || deletion.isDone(), Duration.ofSeconds(10));
        if (deletion.isDone()) {
            cluster.executeStatement(worker, "COMMIT");
        }
        finishFlush(flush);

        assertThat(cluster.awaitResult(deletion).errorNumber()).isZero();
    }

    /** If the read failed the attempt of the FLUSH, the queued transaction would get its lock. */
    @Test
    void skipLockedOfTheLockHolderKeepsTheQueuePositionOfTheFlush() {
        CompletableFuture<Response> flush = startFlush();
        cluster.executeStatement(worker, "BEGIN");
        CompletableFuture<Response> deletion = worker.submitStatement("DELETE FROM shop.payment WHERE id = 2");
        assertThat(cluster.waitUntil(
                        () -> cluster.getTransactionManager(1).listLockWaits(2).size() == 2))
                .isTrue();

        cluster.executeStatement(holder, "SELECT id FROM shop.job WHERE id = 2 FOR UPDATE SKIP LOCKED");
        cluster.runUntil(deletion::isDone, Duration.ofMillis(100));

        assertThat(deletion).as("the queued deletion").isNotDone();
        cluster.executeStatement(holder, "COMMIT");
        finishFlush(flush);
        assertThat(cluster.awaitResult(deletion).errorNumber()).isZero();
    }

    /** The holder waits for the worker, the worker is queued behind the FLUSH, and the FLUSH waits for the holder. */
    @Test
    void cycleThroughTheQueuePositionOfTheFlushFailsNoTransaction() {
        cluster.executeScript(worker, "BEGIN; SELECT id FROM shop.ticket WHERE id = 1 FOR UPDATE");
        CompletableFuture<Response> flush = startFlush();
        CompletableFuture<Response> workerDeletion = worker.submitStatement("DELETE FROM shop.payment WHERE id = 2");
        cluster.runUntil(workerDeletion::isDone, Duration.ofMillis(100));

        CompletableFuture<Response> holderDeletion = holder.submitStatement("DELETE FROM shop.ticket WHERE id = 1");

        assertThat(cluster.awaitResult(workerDeletion).errorNumber()).isZero();
        cluster.executeStatement(worker, "COMMIT");
        assertThat(cluster.awaitResult(holderDeletion).errorNumber()).isZero();
        cluster.executeStatement(holder, "COMMIT");
        finishFlush(flush);
    }

    @Test
    void newSkipLockedTransactionWaitsForTheFlush() {
        CompletableFuture<Response> flush = startFlush();
        cluster.executeStatement(holder, "INSERT INTO shop.job VALUES (3)");

        checkQueryWaits("SELECT id FROM shop.job WHERE id = 1 FOR UPDATE SKIP LOCKED", Duration.ofMillis(100), flush);
    }

    @Test
    void newTransactionWaitsForAFlushThatWaitsLong() {
        checkQueryWaits("SELECT id FROM shop.payment WHERE id = 2 FOR UPDATE", Duration.ofSeconds(3), startFlush());
    }

    /** The table lock denies the first request. The second makes the FLUSH defer that lock, before the first read resumes. */
    @Test
    void nowaitLocksAFreeRowAfterTheFlushDefersItsTable() {
        String nowaitQuery = "SELECT id FROM shop.job WHERE id = 1 FOR UPDATE NOWAIT";
        String holderQuery = "SELECT id FROM shop.job WHERE id = 2 FOR UPDATE";
        SimulatedConnection reader = cluster.openConnection(0);
        // With cached plans, neither query runs on a real thread.
        cluster.executeScript(holder, holderQuery + "; COMMIT");
        cluster.executeScript(reader, "BEGIN; " + nowaitQuery + "; COMMIT; BEGIN");
        cluster.executeStatement(reader, "SELECT id FROM shop.payment WHERE id = 2 FOR UPDATE");
        cluster.executeScript(holder, "BEGIN; SELECT id FROM shop.payment WHERE id = 1 FOR UPDATE");
        CompletableFuture<Response> flush = startFlush();

        CompletableFuture<Response> read = reader.submitStatement(nowaitQuery);
        cluster.executeStatement(holder, holderQuery);
        int errorNumber = cluster.awaitResult(read).errorNumber();
        cluster.executeStatement(reader, "COMMIT");
        cluster.executeStatement(holder, "COMMIT");
        finishFlush(flush);

        assertThat(errorNumber).as("the error of NOWAIT").isZero();
    }

    /** {@code statement} has chosen its locks before {@code change} gives the name {@code ticket} another keyspace. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FLUSH TABLES WITH READ LOCK                     | ALTER TABLE shop.ticket MODIFY id VARCHAR(9)
            FLUSH TABLES WITH READ LOCK                     | TRUNCATE shop.ticket
            LOCK TABLES shop.payment READ, shop.ticket READ | ALTER TABLE shop.ticket MODIFY id VARCHAR(9)
            LOCK TABLES shop.payment READ, shop.ticket READ | RENAME TABLE shop.ticket TO shop.old, shop.job TO shop.ticket
            """)
    void writerOfATableThatWasReplacedDuringTheWaitDoesNotFail(String statement, String change) {
        CompletableFuture<Response> lock = startWaitingStatement(statement);
        CompletableFuture<Response> replacement = cluster.openConnection(1).submitStatement(change);
        cluster.runInRealTime(replacement::isDone, Duration.ofMillis(700));
        cluster.executeStatement(worker, "BEGIN");
        CompletableFuture<Response> firstWrite = cluster.startStatement(worker, "INSERT INTO shop.ticket VALUES (8)");

        cluster.executeStatement(holder, "COMMIT");
        cluster.runInRealTime(lock::isDone, Duration.ofMillis(300));
        assertThat(cluster.waitInRealTime(() -> lock.isDone() || firstWrite.isDone()))
                .isTrue();
        boolean isWriterQueued = !firstWrite.isDone();
        if (isWriterQueued) {
            finishFlush(lock);
        }

        assertThat(cluster.awaitResult(firstWrite).errorNumber()).isZero();
        assertThat(cluster.tryStatement(worker, "INSERT INTO shop.ticket VALUES (9)"))
                .as("the second write")
                .isZero();
        cluster.executeStatement(worker, "COMMIT");
        if (!isWriterQueued) {
            assertThat(cluster.waitInRealTime(lock::isDone)).isTrue();
            finishFlush(lock);
        }
        assertThat(cluster.waitInRealTime(replacement::isDone)).isTrue();
        assertThat(replacement.join().errorNumber()).isZero();
    }

    private void checkQueryWaits(String query, Duration holdTime, CompletableFuture<Response> flush) {
        cluster.executeStatement(worker, "BEGIN");
        CompletableFuture<Response> read = worker.submitStatement(query);
        cluster.runUntil(read::isDone, holdTime);
        boolean hasPassed = read.isDone();
        cluster.executeStatement(holder, "COMMIT");
        if (hasPassed) {
            cluster.executeStatement(worker, "COMMIT");
        }
        finishFlush(flush);

        assertThat(hasPassed).as("the later transaction has passed the FLUSH").isFalse();
        assertThat(cluster.awaitResult(read).listKeys()).hasSize(1);
    }

    private CompletableFuture<Response> startFlush() {
        return startWaitingStatement("FLUSH TABLES WITH READ LOCK");
    }

    private CompletableFuture<Response> startWaitingStatement(String statement) {
        CompletableFuture<Response> flush = dump.submitStatement(statement);
        assertThat(cluster.waitUntil(
                        () -> !cluster.getTransactionManager(1).listLockWaits(1).isEmpty()))
                .isTrue();
        return flush;
    }

    private void finishFlush(CompletableFuture<Response> flush) {
        assertThat(cluster.awaitResult(flush).errorNumber()).isZero();
        cluster.executeStatement(dump, "UNLOCK TABLES");
    }
}
