package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The open bugs of a FLUSH TABLES WITH READ LOCK that waits for a row lock. All durations are in virtual time. */
@Timeout(300)
class FlushKnownIssuesTest {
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
                BEGIN;
                SELECT id FROM shop.payment WHERE id = 1 FOR UPDATE""");
    }

    @Test
    void newSkipLockedTransactionWaitsForTheFlush() {
        CompletableFuture<Response> flush = startFlush();
        cluster.executeStatement(holder, "INSERT INTO shop.job VALUES (3)");

        checkQueryWaits("SELECT id FROM shop.job WHERE id = 1 FOR UPDATE SKIP LOCKED", Duration.ofMillis(100), flush);
    }

    @Test
    @ExpectedFailure(issue = "overlapping_transactions_starve_flush", message = "the later transaction has passed")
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
        CompletableFuture<Response> flush = dump.submitStatement("FLUSH TABLES WITH READ LOCK");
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
