package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that queues behind LOCK TABLES is granted its row locks before it learns that the table is locked. */
@Timeout(300)
class TableLockWaiterTest {
    private static final String SALE = "UPDATE stock SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection waiter = cluster.openConnection(0);
    private final SimulatedConnection locker = cluster.openConnection(1);

    @ParameterizedTest
    @ValueSource(strings = {SALE, "INSERT INTO stock (remaining) VALUES (5)"})
    void waiterKeepsNoLockThatTheLockingSessionNeeds(String sql) {
        cluster.executeScript(holder, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE stock (id INT AUTO_INCREMENT PRIMARY KEY, remaining INT);
                CREATE TABLE audit (id INT PRIMARY KEY);
                INSERT INTO stock (remaining) VALUES (100)""");
        cluster.executeScript(waiter, "USE d");
        cluster.executeScript(locker, "USE d; SET innodb_lock_wait_timeout = 1");
        for (int round = 0; round < 8; round++) {
            cluster.executeScript(holder, "BEGIN; " + SALE);
            cluster.executeScript(waiter, "BEGIN");
            CompletableFuture<Response> sale = waiter.submitStatement(SALE);
            cluster.runUntil(sale::isDone, Duration.ofMillis(5));
            cluster.executeScript(holder, "COMMIT");
            assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
            cluster.executeScript(waiter, "COMMIT");
        }
        cluster.executeScript(holder, "UPDATE stock SET remaining = 2; BEGIN; " + SALE);
        cluster.executeScript(waiter, "BEGIN; INSERT INTO audit VALUES (1)");
        CompletableFuture<Response> tableLock = locker.submitStatement("LOCK TABLES stock WRITE");
        cluster.runInRealTime(tableLock::isDone, Duration.ofMillis(300));
        CompletableFuture<Response> write = cluster.startStatement(waiter, sql);
        cluster.executeScript(holder, "COMMIT");
        assertThat(cluster.awaitResult(tableLock).errorNumber()).isZero();
        cluster.runInRealTime(write::isDone, Duration.ofMillis(200));
        assertThat(write).isNotDone();

        cluster.executeScript(locker, SALE + "; UPDATE stock SET remaining = 7; UNLOCK TABLES");

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        assertThat(cluster.executeScript(waiter, "COMMIT; SELECT SUM(remaining) FROM stock")
                        .listKeys())
                .containsExactly(sql.equals(SALE) ? "6" : "12");
    }
}
