package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commits that have not been broadcast when their node is evicted. */
@Timeout(300)
class EvictedCommitTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    /** A writeset above 256 KiB is validated on a worker, like a transaction beyond the certification window. */
    @Test
    void commitOfAFormerLockHolderTakesNoEffect() {
        SimulatedConnection holder = cluster.openConnection(2);
        cluster.executeScript(holder, """
                CREATE DATABASE shop;
                CREATE TABLE shop.payout (id INT PRIMARY KEY, report LONGTEXT);
                DO GET_LOCK('payout', 0);
                BEGIN;
                INSERT INTO shop.payout VALUES (1, REPEAT('x', 300000))""");
        Runnable resumeWorker = cluster.stallWorker(2);
        CompletableFuture<Response> commit = holder.submitStatement("COMMIT");
        cluster.evictNode(2).run();
        assertThat(cluster.awaitResult(commit).errorNumber()).isIn(Response.CONNECTION_CLOSED, Response.NOT_PRIMARY);

        resumeWorker.run();
        cluster.runUntil(() -> false, Duration.ofSeconds(1));

        assertThat(cluster.executeStatement(cluster.openConnection(0), "SELECT id FROM shop.payout")
                        .listKeys())
                .as("the payouts")
                .isEmpty();
    }

    /** The client sent the insert during the cut and timed out. TCP retransmits it after the node's return. */
    @Test
    void requestThatArrivesAfterTheEvictionTakesNoEffect() {
        SimulatedConnection writer = cluster.openConnection(2);
        cluster.executeScript(writer, """
                CREATE DATABASE shop;
                CREATE TABLE shop.payout (id INT PRIMARY KEY)""");
        cluster.evictNode(2).run();

        var _ = cluster.awaitResult(writer.submitStatement("INSERT INTO shop.payout VALUES (1)"));

        assertThat(cluster.executeStatement(cluster.openConnection(0), "SELECT id FROM shop.payout")
                        .listKeys())
                .as("the payouts")
                .isEmpty();
    }
}
