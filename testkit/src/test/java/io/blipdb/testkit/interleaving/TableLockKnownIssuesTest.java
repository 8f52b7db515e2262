package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which the wait for a lock on a table ends too early or too late. */
@Timeout(300)
class TableLockKnownIssuesTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final Duration MAX_BLIP_DURATION = Duration.ofSeconds(8);

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(20));

    private final SimulatedConnection locker = cluster.openConnection(0);
    private final SimulatedConnection writer = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(locker, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (0, 100), (1, 100)""");
    }

    @Test
    @ExpectedFailure(issue = "table_lock_times_out_in_blip", message = "the error of UPDATE.*but was: 1205")
    void blipDoesNotCountTowardsTheTimeoutOfAWriteBehindATableLock() {
        cluster.executeStatement(writer, "SET lock_wait_timeout = 1");
        Runnable resume = cluster.pauseNode(2);
        CompletableFuture<Response> unlock = cluster.submitUntilCatalogChanges(locker, 1, "LOCK TABLES shop.seat READ")
                .thenCompose(_ -> locker.submitStatement("UNLOCK TABLES"));
        CompletableFuture<Response> update = writer.submitStatement("UPDATE shop.seat SET price = 90 WHERE id = 1");

        cluster.runInRealTime(update::isDone, MAX_BLIP_DURATION);
        resume.run();

        assertThat(cluster.awaitResult(unlock).errorNumber()).isZero();
        assertThat(cluster.awaitResult(update).errorNumber())
                .as("the error of UPDATE")
                .isZero();
    }

    @Test
    @ExpectedFailure(issue = "lock_tables_ignores_timeout", message = "the end of LOCK TABLES within 5 s")
    void lockTablesEndsAtItsTimeoutAfterAReboot() {
        cluster.executeStatement(locker, "SET lock_wait_timeout = 1");
        cluster.rebootNode(2);

        CompletableFuture<Response> tableLock = locker.submitStatement("LOCK TABLES shop.seat WRITE");
        cluster.runInRealTime(tableLock::isDone, Duration.ofSeconds(5));
        boolean hasStatementEnded = tableLock.isDone();

        assertThat(cluster.awaitResult(tableLock).errorNumber()).isIn(0, LOCK_WAIT_TIMEOUT);
        assertThat(hasStatementEnded).as("the end of LOCK TABLES within 5 s").isTrue();
    }

    /** On MySQL 8.4 the second transaction waits for the change, which ends after the first one's commit. */
    @Test
    @ExpectedFailure(issue = "schema_change_is_held_off", message = "the change after 3 overlapping transactions")
    void schemaChangePrecedesLaterTransactions() {
        List<SimulatedConnection> holders = List.of(writer, cluster.openConnection(2));
        cluster.executeScript(writer, "BEGIN; SELECT price FROM shop.seat WHERE id = 0 FOR UPDATE");
        CompletableFuture<Response> change = locker.submitStatement("ALTER TABLE shop.seat ADD KEY (price)");

        for (int round = 1; round <= 3; round++) {
            cluster.runInRealTime(
                    () -> change.isDone()
                            || !cluster.getTransactionManager(0)
                                    .listLockWaits(1)
                                    .isEmpty(),
                    Duration.ofSeconds(5));
            SimulatedConnection nextHolder = holders.get(round % 2);
            cluster.executeStatement(nextHolder, "BEGIN");
            CompletableFuture<Response> rowLock =
                    nextHolder.submitStatement("SELECT price FROM shop.seat WHERE id = " + round % 2 + " FOR UPDATE");
            cluster.runInRealTime(rowLock::isDone, Duration.ofSeconds(30));
            cluster.executeStatement(holders.get((round - 1) % 2), "COMMIT");
            assertThat(cluster.awaitResult(rowLock).errorNumber()).isZero();
        }
        boolean hasChangeEnded = change.isDone();
        cluster.executeStatement(holders.get(1), "COMMIT");
        assertThat(cluster.waitInRealTime(change::isDone)).isTrue();
        assertThat(change.join().errorNumber()).isZero();

        assertThat(hasChangeEnded)
                .as("the end of the change after 3 overlapping transactions")
                .isTrue();
    }
}
