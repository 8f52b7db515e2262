package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Concurrent upserts of one new secondary unique key. */
@Timeout(300)
class UpsertLockTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    /** The third upsert has queued for the unique key, and the last, which already sees the row, for the row. */
    @Test
    void upsertsCreateAndUpdateOneUniqueKey() {
        SimulatedConnection first = cluster.openConnection(0);
        SimulatedConnection second = cluster.openConnection(1);
        SimulatedConnection third = cluster.openConnection(2);
        cluster.executeScript(
                first, "CREATE DATABASE d; CREATE TABLE d.visit (id INT PRIMARY KEY, page INT UNIQUE, total INT)");
        cluster.awaitResult(startUpsert(first, 1));
        CompletableFuture<Response> secondUpsert = startUpsert(second, 2);
        CompletableFuture<Response> thirdUpsert = startUpsert(third, 3);
        cluster.executeStatement(first, "COMMIT");
        cluster.awaitResult(secondUpsert);
        CompletableFuture<Response> lastUpsert = startUpsert(first, 4);

        cluster.executeStatement(second, "COMMIT");
        cluster.waitUntil(() -> thirdUpsert.isDone() || lastUpsert.isDone());
        cluster.executeStatement(thirdUpsert.isDone() ? third : first, "COMMIT");

        assertThat(List.of(secondUpsert, thirdUpsert, lastUpsert))
                .map(upsert -> cluster.awaitResult(upsert).errorNumber())
                .containsOnly(0);
    }

    /** Begins a transaction, and returns once its upsert has ended or waits for a lock. */
    private CompletableFuture<Response> startUpsert(SimulatedConnection connection, int id) {
        cluster.executeStatement(connection, "BEGIN");
        CompletableFuture<Response> response = connection.submitStatement(
                "INSERT INTO d.visit VALUES (%d, 7, 1) ON DUPLICATE KEY UPDATE total = total + 1".formatted(id));
        cluster.runUntil(response::isDone, Duration.ofMillis(100));
        return response;
    }
}
