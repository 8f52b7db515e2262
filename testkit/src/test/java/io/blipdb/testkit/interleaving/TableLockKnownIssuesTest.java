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

/** Open bugs in which the wait for a lock on a table ends too late. */
@Timeout(300)
class TableLockKnownIssuesTest {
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
