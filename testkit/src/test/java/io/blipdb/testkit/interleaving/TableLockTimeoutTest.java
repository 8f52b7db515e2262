package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code lock_wait_timeout} ends every wait for a table, by a clock that stops during a blip. That clock is virtual here. */
@Timeout(300)
class TableLockTimeoutTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final Duration MAX_BLIP_DURATION = Duration.ofSeconds(8);

    /** Twice the timeout of the sessions. */
    private static final Duration BLIP_DURATION = Duration.ofSeconds(2);

    private static final String UPDATE = "UPDATE shop.seat SET price = 90 WHERE id = 1";
    private static final String WRITE_LOCK = "LOCK TABLES shop.seat WRITE";
    private static final String GLOBAL_LOCK = "FLUSH TABLES WITH READ LOCK";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofMinutes(10));

    private final SimulatedConnection locker = openConnection(0);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(cluster.openConnection(0), """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT, KEY (price));
                INSERT INTO shop.seat VALUES (0, 100), (1, 100)""");
    }

    @Test
    void blipDoesNotCountTowardsTheTimeoutOfATableLockOrOfAWriteBehindIt() {
        SimulatedConnection writer = openConnection(1);
        // After the blip, workers that poll in real time have the rest of this timeout.
        List.of(locker, writer)
                .forEach(connection -> cluster.executeStatement(connection, "SET lock_wait_timeout = 6"));
        Runnable resume = cluster.pauseNode(2);
        CompletableFuture<Response> lock = cluster.submitUntilCatalogChanges(locker, 1, "LOCK TABLES shop.seat READ");
        CompletableFuture<Response> unlock = lock.thenCompose(_ -> locker.submitStatement("UNLOCK TABLES"));
        CompletableFuture<Response> update = writer.submitStatement(UPDATE);

        cluster.runInRealTime(update::isDone, MAX_BLIP_DURATION);
        resume.run();

        assertThat(cluster.waitInRealTime(update::isDone)).isTrue();
        assertThat(List.of(lock, unlock, update))
                .extracting(response -> cluster.awaitResult(response).errorNumber())
                .containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pauseOfTheNodeOfTheHolderOrOfTheWaitersDoesNotCount(int pausedNodeId) {
        cluster.executeStatement(cluster.openConnection(0), WRITE_LOCK);
        List<CompletableFuture<Response>> responses = startWaiters();
        Runnable resume = cluster.pauseNode(pausedNodeId);

        cluster.runInRealTime(() -> false, BLIP_DURATION);
        resume.run();

        assertThat(responses).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void everyWaitEndsWithoutABlip() {
        cluster.executeStatement(cluster.openConnection(0), WRITE_LOCK);

        assertThat(startWaiters())
                .extracting(response -> cluster.awaitResult(response).errorNumber())
                .containsOnly(LOCK_WAIT_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {WRITE_LOCK, GLOBAL_LOCK, "DROP TABLE shop.seat", "ALTER TABLE shop.seat DROP KEY price"})
    void waitForARowLockOfAPausedNodeEndsOnlyAfterTheBlip(String sql) {
        cluster.executeScript(openConnection(2), "BEGIN; " + UPDATE);
        Runnable resume = cluster.pauseNode(2);
        CompletableFuture<Response> response = locker.submitStatement(sql);

        cluster.runInRealTime(response::isDone, BLIP_DURATION);
        boolean hasEndedInBlip = response.isDone();
        resume.run();

        assertThat(hasEndedInBlip).isFalse();
        assertThat(cluster.awaitResult(response).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {WRITE_LOCK, GLOBAL_LOCK, "DROP TABLE shop.seat"})
    void waiterBlocksNobodyWhileABlipExtendsItsTimeout(String sql) {
        cluster.executeScript(openConnection(2), "BEGIN; " + UPDATE);
        Runnable resume = cluster.pauseNode(2);
        CompletableFuture<Response> response = locker.submitStatement(sql);
        cluster.runInRealTime(this::hasLockWait, MAX_BLIP_DURATION);

        assertThat(cluster.waitInRealTime(() -> !hasLockWait())).isTrue();
        cluster.runInRealTime(this::hasLockWait, BLIP_DURATION);
        assertThat(hasLockWait()).as("a new request of the waiter").isFalse();
        cluster.executeScript(openConnection(1), """
                UPDATE shop.seat SET price = 80 WHERE id = 0;
                CREATE TABLE shop.event (id INT PRIMARY KEY)""");

        assertThat(response).isNotDone();
        resume.run();
        assertThat(cluster.awaitResult(response).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    /** The wait for the previous process would outlast that of {@link SqlCluster#awaitResult}. */
    @ParameterizedTest
    @ValueSource(strings = {WRITE_LOCK, GLOBAL_LOCK})
    void lockEndsAtItsTimeoutAfterARebootAndExcludesNobody(String sql) {
        cluster.rebootNode(2);
        long catalogVersion = cluster.getTransactionManager(0).getLocalCatalogVersion();

        assertThat(cluster.tryStatement(locker, sql)).isEqualTo(LOCK_WAIT_TIMEOUT);

        assertThat(cluster.getTransactionManager(0).getLocalCatalogVersion()).isEqualTo(catalogVersion);
    }

    @Test
    void lockEndsAtItsTimeoutAfterTheRemovalOfAMember() {
        Runnable resume = cluster.pauseNode(2);
        cluster.removeMember(2);

        assertThat(cluster.tryStatement(locker, WRITE_LOCK)).isEqualTo(LOCK_WAIT_TIMEOUT);

        cluster.executeStatement(cluster.openConnection(1), UPDATE);
        resume.run();
    }

    private List<CompletableFuture<Response>> startWaiters() {
        List<String> statements = List.of(
                UPDATE,
                "SELECT * FROM shop.seat",
                WRITE_LOCK,
                "LOCK TABLES shop.seat READ",
                "LOCK TABLES shop.seat READ /*!32311 LOCAL */",
                GLOBAL_LOCK,
                "ALTER TABLE shop.seat COMMENT 'a'",
                "TRUNCATE shop.seat");
        List<SimulatedConnection> waiters =
                statements.stream().map(_ -> openConnection(1)).toList();
        List<CompletableFuture<Response>> responses = IntStream.range(0, waiters.size())
                .mapToObj(index -> waiters.get(index).submitStatement(statements.get(index)))
                .toList();
        cluster.runUntil(() -> false, Duration.ofMillis(100));
        return responses;
    }

    private boolean hasLockWait() {
        return !cluster.getTransactionManager(0).listLockWaits(1).isEmpty();
    }

    private SimulatedConnection openConnection(int nodeId) {
        SimulatedConnection connection = cluster.openConnection(nodeId);
        cluster.executeStatement(connection, "SET lock_wait_timeout = 1");
        return connection;
    }
}
