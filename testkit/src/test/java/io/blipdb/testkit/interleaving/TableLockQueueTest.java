package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.Keys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later statements do not pass one that waits to lock or alter a table, except for DDL that would wait for a failed node. */
@Timeout(300)
class TableLockQueueTest {
    private static final String WRITE_LOCK = "LOCK TABLES shop.seat WRITE";
    private static final String GLOBAL_LOCK = "FLUSH TABLES WITH READ LOCK";
    private static final int CANT_DROP_FIELD_OR_KEY = 1091;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofMinutes(10));

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection first = cluster.openConnection(1);
    private final SimulatedConnection second = cluster.openConnection(2);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(holder, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                CREATE TABLE shop.event (id INT PRIMARY KEY);
                INSERT INTO shop.seat VALUES (1, 100)""");
    }

    @Test
    void waiterKeepsItsPositionInAPauseOfItsNode() {
        cluster.executeScript(holder, "BEGIN; UPDATE shop.seat SET price = 90 WHERE id = 1");
        CompletableFuture<Response> firstLock = startWaiter(first, WRITE_LOCK, 1);
        CompletableFuture<Response> secondLock = startWaiter(second, WRITE_LOCK, 2);
        CompletableFuture<Response> thirdLock = startWaiter(cluster.openConnection(0), WRITE_LOCK, 3);
        Runnable resume = cluster.pauseNode(2);
        cluster.runUntil(() -> false, Duration.ofSeconds(1));
        resume.run();
        cluster.executeStatement(holder, "COMMIT");
        assertThat(cluster.awaitResult(firstLock).errorNumber()).isZero();

        cluster.executeStatement(first, "UNLOCK TABLES");

        assertThat(cluster.waitUntil(() -> secondLock.isDone() || thirdLock.isDone()))
                .isTrue();
        assertThat(thirdLock).isNotDone();
        assertThat(secondLock.join().errorNumber()).isZero();
    }

    /** The first statement could lock {@code shop.event} at once, and waits for the other table. */
    @ParameterizedTest
    @ValueSource(strings = {GLOBAL_LOCK, "LOCK TABLES shop.seat READ, shop.event READ"})
    void alterationWaitsBehindAWaitingLock(String sql) {
        cluster.executeStatement(holder, WRITE_LOCK);
        CompletableFuture<Response> lock = startFirstWaiter(sql);

        CompletableFuture<Response> alteration = startWaiter(second, "ALTER TABLE shop.event ADD KEY (id)", 1);
        cluster.executeStatement(holder, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(lock).errorNumber()).isZero();
        assertThat(alteration).isNotDone();
        cluster.executeStatement(first, "UNLOCK TABLES");
        assertThat(cluster.awaitResult(alteration).errorNumber()).isZero();
    }

    @Test
    void alterationsStartInTheirOrderAndTheHolderPassesThem() {
        cluster.executeStatement(holder, WRITE_LOCK);
        CompletableFuture<Response> addition = startFirstWaiter("ALTER TABLE shop.seat ADD buyer INT");
        CompletableFuture<Response> removal = startWaiter(second, "ALTER TABLE shop.seat DROP buyer", 1);

        cluster.executeScript(holder, "ALTER TABLE shop.seat ADD KEY (price); UNLOCK TABLES");

        assertThat(cluster.awaitResult(addition).errorNumber()).isZero();
        assertThat(cluster.awaitResult(removal).errorNumber()).isZero();
    }

    /** The paused node has the first waiter, a later waiter, or the holder. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 0})
    void definitionsPassTheWaitersInAPauseOfANode(int pausedNodeId) {
        cluster.executeStatement(holder, WRITE_LOCK);
        CompletableFuture<Response> firstLock = startFirstWaiter(GLOBAL_LOCK);
        CompletableFuture<Response> secondLock = startWaiter(second, GLOBAL_LOCK, 1);
        SimulatedConnection definer = cluster.openConnection((pausedNodeId + 1) % 3);
        CompletableFuture<Response> earlierAlteration = startWaiter(definer, "ALTER TABLE shop.event ADD KEY (id)", 2);

        Runnable resume = cluster.pauseNode(pausedNodeId);

        assertThat(cluster.awaitResult(earlierAlteration).errorNumber()).isZero();
        cluster.executeScript(definer, """
                ALTER TABLE shop.event ADD COLUMN name INT, ADD KEY (name);
                CREATE TABLE shop.copy AS SELECT id FROM shop.event""");
        resume.run();
        assertThat(List.of(firstLock, secondLock)).noneMatch(CompletableFuture::isDone);
        cluster.executeStatement(holder, "UNLOCK TABLES");
        assertThat(cluster.awaitResult(firstLock).errorNumber()).isZero();
        assertThat(cluster.awaitResult(secondLock).errorNumber()).isZero();
    }

    @Test
    void instantOrInvalidAlterationDoesNotQueue() {
        cluster.executeStatement(holder, WRITE_LOCK);
        CompletableFuture<Response> lock = startFirstWaiter(GLOBAL_LOCK);

        cluster.executeStatement(second, "ALTER TABLE shop.event ADD name INT");

        assertThat(cluster.tryStatement(second, "ALTER TABLE shop.event DROP missing"))
                .isEqualTo(CANT_DROP_FIELD_OR_KEY);
        assertThat(lock).isNotDone();
    }

    @Test
    void queuedAlterationAddsItsNoteOnce() {
        cluster.executeStatement(holder, WRITE_LOCK);
        CompletableFuture<Response> lock = startFirstWaiter("LOCK TABLES shop.seat READ, shop.event READ");
        CompletableFuture<Response> alteration =
                startWaiter(second, "ALTER TABLE shop.event DROP COLUMN IF EXISTS missing, ADD KEY (id)", 1);

        cluster.executeStatement(
                cluster.openConnection(1), "KILL QUERY " + first.getSession().getId());

        assertThat(cluster.awaitResult(lock).errorNumber()).isNotZero();
        assertThat(cluster.awaitResult(alteration).errorNumber()).isZero();
        assertThat(cluster.executeStatement(second, "SHOW WARNINGS").rows()).hasSize(1);
    }

    /** Returns once the cluster has {@code waitCount} queued requests. */
    private CompletableFuture<Response> startWaiter(SimulatedConnection connection, String sql, int waitCount) {
        CompletableFuture<Response> response = connection.submitStatement(sql);
        assertThat(cluster.waitUntil(() -> response.isDone()
                        || cluster.getTransactionManager(0)
                                        .listLockWaits(waitCount)
                                        .size()
                                == waitCount))
                .isTrue();
        assertThat(response).isNotDone();
        return response;
    }

    /** Returns once the statement is at the head of the queue, where it polls for the table. */
    private CompletableFuture<Response> startFirstWaiter(String sql) {
        assertThat(cluster.waitUntil(() -> !isTurnHeld())).isTrue();
        CompletableFuture<Response> response = first.submitStatement(sql);
        assertThat(cluster.waitUntil(this::isTurnHeld)).isTrue();
        return response;
    }

    private boolean isTurnHeld() {
        return cluster.getTransactionManager(0).getLockHolderIdsByKeyspace().containsKey(Keys.TURN_KEYSPACE_ID);
    }
}
