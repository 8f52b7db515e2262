package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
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
import org.junit.jupiter.params.provider.ValueSource;

/** ALTER TABLE that locks its table while it visits rows: on request, or to add an AUTO_INCREMENT column. */
@Timeout(300)
class LockingChangeTest {
    private static final String PENDING_CHANGES = "SELECT table_name FROM performance_schema.blipdb_schema_changes";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection client = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);
    private final SimulatedConnection changer = cluster.openConnection(2);

    /** Each of these rows is a batch, so a copy stays pending during the next steps of a test. */
    @BeforeEach
    void createTable() {
        cluster.executeScript(client, """
                CREATE DATABASE shop;
                CREATE TABLE shop.sale (id INT PRIMARY KEY, price INT, picture MEDIUMBLOB)""");
        for (int id = 1; id <= 20; id++) {
            cluster.executeStatement(client, "INSERT INTO shop.sale VALUES (" + id + ", 1, REPEAT('x', 600000))");
        }
    }

    @Test
    void insertsWaitForAnAddedAutoIncrementColumnAndNotForEachOther() {
        CompletableFuture<Response> change = startChange("ADD number INT AUTO_INCREMENT UNIQUE");
        cluster.executeStatement(other, "SET innodb_lock_wait_timeout = 1");

        cluster.executeScript(client, "BEGIN; INSERT INTO shop.sale (id) VALUES (21)");
        cluster.executeStatement(other, "INSERT INTO shop.sale (id) VALUES (22)");

        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
        cluster.executeStatement(client, "COMMIT");
        assertThat(queryValues(other, "SELECT id FROM shop.sale WHERE number <> id OR id > 20 ORDER BY number"))
                .containsExactly("21", "22");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD number INT AUTO_INCREMENT UNIQUE       | 0
            MODIFY price DECIMAL(10), LOCK = SHARED    | 0
            MODIFY price DECIMAL(10), LOCK = EXCLUSIVE | 1205
            """)
    void lockOutlastsTheNodeOfTheChange(String action, int expectedReadError) {
        cluster.stopSchemaChangeRecovery();
        var _ = startChange(action);
        Runnable resume = cluster.pauseUntilEvicted(2);
        cluster.executeStatement(client, "SET lock_wait_timeout = 1");

        assertThat(getErrorNumber(client, "DELETE FROM shop.sale WHERE id = 1")).isEqualTo(1205);
        assertThat(getErrorNumber(client, "SELECT price FROM shop.sale WHERE id = 1"))
                .isEqualTo(expectedReadError);
        resume.run();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHARED", "EXCLUSIVE"})
    void changeDoesNotStartBeforeAnEarlierWriterEnds(String lockType) {
        cluster.executeScript(client, "BEGIN; UPDATE shop.sale SET price = 2 WHERE id = 1");
        CompletableFuture<Response> change =
                changer.submitStatement("ALTER TABLE shop.sale MODIFY price DECIMAL(10, 2), LOCK = " + lockType);

        cluster.runUntil(change::isDone, Duration.ofSeconds(2));

        assertThat(change).isNotDone();
        assertThat(queryValues(other, PENDING_CHANGES))
                .as("what another node could continue")
                .isEmpty();
        cluster.executeStatement(client, "COMMIT");
        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
        assertThat(queryValues(other, "SELECT price FROM shop.sale WHERE id = 1"))
                .containsExactly("2.00");
    }

    /** The change waits for the row lock, and the write would wait for the change. */
    @Test
    void writeOfATransactionThatHoldsARowOfTheLockedTableIsADeadlock() {
        CompletableFuture<Response> change = startChange("MODIFY price DECIMAL(10), LOCK = SHARED");
        cluster.executeScript(client, "BEGIN; SELECT price FROM shop.sale WHERE id = 1 FOR SHARE");

        assertThat(getErrorNumber(client, "UPDATE shop.sale SET price = 2 WHERE id = 1"))
                .isEqualTo(1213);
        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
    }

    /** The other nodes may yet complete the change, so no error would be true. */
    @ParameterizedTest
    @ValueSource(strings = {"SHARED", "EXCLUSIVE"})
    void lossOfTheQuorumClosesTheConnection(String lockType) {
        CompletableFuture<Response> change = startChange("MODIFY price DECIMAL(10), LOCK = " + lockType);

        Runnable rejoin = cluster.evictNode(2);

        assertThat(cluster.awaitResult(change).errorNumber()).isEqualTo(Response.CONNECTION_CLOSED);
        rejoin.run();
    }

    @Test
    void changeThatHasEndedTakesNoLock() {
        CompletableFuture<Response> change = startChange("MODIFY price DECIMAL(10), LOCK = EXCLUSIVE");
        Runnable resume = cluster.pauseUntilEvicted(2);
        checkState(
                cluster.waitInRealTime(() -> queryValues(other, PENDING_CHANGES).isEmpty()));
        cluster.executeStatement(client, "LOCK TABLES shop.sale WRITE");

        resume.run();

        assertThat(cluster.awaitResult(change).errorNumber()).isIn(0, Response.CONNECTION_CLOSED);
        cluster.executeStatement(other, "SET lock_wait_timeout = 1");
        assertThat(getErrorNumber(other, "SELECT price FROM shop.sale")).isEqualTo(1205);
        cluster.executeScript(client, "INSERT INTO shop.sale (id) VALUES (21); UNLOCK TABLES");
        assertThat(queryValues(other, "SELECT COUNT(*) FROM shop.sale")).containsExactly("21");
    }

    private CompletableFuture<Response> startChange(String action) {
        CompletableFuture<Response> change = changer.submitStatement("ALTER TABLE shop.sale " + action);
        checkState(cluster.waitUntil(() -> !queryValues(other, PENDING_CHANGES).isEmpty()));
        return change;
    }

    private int getErrorNumber(SimulatedConnection connection, String sql) {
        return cluster.awaitResult(connection.submitStatement(sql)).errorNumber();
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }
}
