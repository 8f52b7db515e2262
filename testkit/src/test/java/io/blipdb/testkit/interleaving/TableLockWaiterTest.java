package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            event WRITE | INSERT INTO ticket VALUES (1, 1) | UPDATE event SET sold = sold * 2 | 1
            event WRITE | CALL sell()                      | UPDATE event SET sold = sold * 2 | 3
            event READ  | INSERT INTO ticket VALUES (1, 1) | SELECT * FROM event FOR SHARE    | 1
            """)
    void waiterKeepsNoLockInAnyLockedTable(String tableLock, String waiterSql, String lockerSql, String expectedSum) {
        cluster.executeScript(holder, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY, sold INT);
                CREATE TABLE ticket (id INT PRIMARY KEY, event_id INT, FOREIGN KEY (event_id) REFERENCES event (id));
                INSERT INTO event VALUES (1, 9)""");
        assertThat(cluster.tryStatement(holder, """
                CREATE TRIGGER count_sale AFTER INSERT ON ticket FOR EACH ROW
                UPDATE event SET sold = sold * 2 + 1 WHERE id = NEW.event_id""")).isZero();
        assertThat(cluster.tryStatement(holder, """
                CREATE PROCEDURE sell() BEGIN
                    START TRANSACTION;
                    INSERT INTO ticket VALUES (1, 1);
                    UPDATE event SET sold = sold * 2 + 1 WHERE id = 1;
                    COMMIT;
                END""")).isZero();
        cluster.executeScript(waiter, "USE d");
        cluster.executeScript(locker, "USE d; SET innodb_lock_wait_timeout = 5");
        SimulatedConnection nextHolder = cluster.openConnection(2);
        cluster.executeScript(nextHolder, "USE d; BEGIN");
        cluster.executeScript(holder, "BEGIN; UPDATE event SET sold = 5 WHERE id = 1");
        // The first wait of an autocommit statement keeps no lock. Its second request queues behind LOCK TABLES.
        CompletableFuture<Response> write = waiter.submitStatement(waiterSql);
        awaitLockWaits(1);
        CompletableFuture<Response> nextUpdate = nextHolder.submitStatement("UPDATE event SET sold = 0 WHERE id = 1");
        awaitLockWaits(2);
        CompletableFuture<Response> lockResponse = locker.submitStatement("LOCK TABLES " + tableLock);
        awaitLockWaits(3);
        cluster.executeScript(holder, "COMMIT");
        assertThat(cluster.awaitResult(nextUpdate).errorNumber()).isZero();
        awaitLockWaits(2);
        cluster.executeScript(nextHolder, "COMMIT");
        assertThat(cluster.awaitResult(lockResponse).errorNumber()).isZero();
        cluster.runLogRound();
        assertThat(write).isNotDone();

        cluster.executeScript(locker, lockerSql + "; UNLOCK TABLES");

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        assertThat(cluster.executeScript(waiter, "SELECT SUM(sold) FROM event").listKeys())
                .containsExactly(expectedSum);
    }

    private void awaitLockWaits(int waitCount) {
        assertThat(cluster.waitUntil(() -> cluster.getTransactionManager(0)
                                .listLockWaits(Integer.MAX_VALUE)
                                .size()
                        == waitCount))
                .isTrue();
    }
}
