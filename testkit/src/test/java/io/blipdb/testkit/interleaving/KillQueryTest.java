package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.Session;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class KillQueryTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, variant -> variant);

    @Test
    void killQueryReachesItsTargetOnce() {
        Session target = cluster.openConnection(0).getSession();
        target.getMigration().allowMoves();

        cluster.executeStatement(cluster.openConnection(0), "KILL QUERY " + target.getId());

        int requestCount =
                target.getMigration().getKillHistory().getRequestIds().size();
        assertThat(requestCount).as("the number of requests").isEqualTo(1);
    }

    @Test
    void killQueryDuringAReplayFailsOnlyItsStatement() {
        SimulatedConnection first = cluster.openConnection(0);
        SimulatedConnection second = cluster.openConnection(1);
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, price INT);
                INSERT INTO event VALUES (10, 0), (20, 0)""");
        cluster.executeStatement(second, "USE shop");
        String connectionId = cluster.executeStatement(first, "SELECT CONNECTION_ID()")
                .listKeys()
                .getFirst();
        cluster.executeScript(first, """
                BEGIN;
                UPDATE event SET price = 7 WHERE id = 20;
                SELECT price INTO @id FROM event WHERE id = 10;
                SELECT 1 FROM event WHERE id = @id FOR UPDATE""");
        cluster.executeScript(
                second, "UPDATE event SET price = 5 WHERE id = 10; BEGIN; SELECT 1 FROM event WHERE id = 5 FOR UPDATE");
        // Its replay waits for the absent key 5.
        CompletableFuture<Response> read = first.submitStatement("SELECT id FROM event WHERE id = 10 FOR UPDATE");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));

        cluster.executeStatement(cluster.openConnection(0), "KILL QUERY " + connectionId);
        cluster.executeStatement(second, "ROLLBACK");

        assertThat(cluster.awaitResult(read).errorNumber())
                .as("the killed statement")
                .isEqualTo(1317);
        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.executeStatement(second, "SELECT id FROM event WHERE price = 7")
                        .listKeys())
                .containsExactly("20");
    }
}
