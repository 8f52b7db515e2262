package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node answers the later statements of a transaction only within 200 ms of its contact with a quorum. */
@Timeout(300)
class OpenTransactionQuorumTest {
    private static final int NODE_ID = 2;
    private static final Duration LEASE_DURATION = Duration.ofMillis(200);
    private static final String READ = "SELECT id FROM shop.seat WHERE id = 2";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(10));

    private final SimulatedConnection connection = cluster.openConnection(NODE_ID);

    @BeforeEach
    void beginTransaction() {
        // It has barriers at real times.
        cluster.stopSchemaChangeRecovery();
        cluster.executeScript(connection, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                CREATE TABLE shop.log (line INT);
                CREATE PROCEDURE shop.count_seats() SELECT COUNT(*) INTO @count FROM shop.seat;
                INSERT INTO shop.seat VALUES (1), (2);
                INSERT INTO shop.log VALUES (0);
                BEGIN;
                SELECT id FROM shop.seat WHERE id = 1;
                SELECT * FROM shop.log""");
    }

    @ParameterizedTest
    @ValueSource(strings = {READ, "INSERT INTO shop.log VALUES (1)", "CALL shop.count_seats()"})
    void isolatedNodeRefusesALaterStatement(String sql) {
        Runnable heal = cluster.isolateNode(NODE_ID);
        cluster.runUntil(() -> false, LEASE_DURATION);

        int errorNumber = cluster.tryStatement(connection, sql);
        heal.run();

        assertThat(errorNumber).isEqualTo(Response.NOT_PRIMARY);
    }

    @Test
    void blipOnlyDelaysALaterRead() {
        Runnable heal = cluster.isolateNode(NODE_ID);
        cluster.runUntil(() -> false, LEASE_DURATION);
        CompletableFuture<Response> read = connection.submitStatement(READ);
        cluster.runUntil(read::isDone, Duration.ofSeconds(8).minus(LEASE_DURATION));
        boolean isAnsweredWithoutQuorum = read.isDone();

        heal.run();

        assertThat(isAnsweredWithoutQuorum).isFalse();
        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("2");
        cluster.executeStatement(connection, "COMMIT");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 190, 2000})
    void laterReadsOfAConnectedNodeAwaitNoRound(int intervalMillis) {
        long initialRoundCount = getRoundCount();

        for (int index = 0; index < 5; index++) {
            cluster.runUntil(() -> false, Duration.ofMillis(intervalMillis));
            cluster.executeStatement(connection, READ);
        }

        assertThat(getRoundCount()).isEqualTo(initialRoundCount);
    }

    private long getRoundCount() {
        return cluster.getTransactionManager(NODE_ID).getStatus().counters().get("barrier_rounds");
    }
}
