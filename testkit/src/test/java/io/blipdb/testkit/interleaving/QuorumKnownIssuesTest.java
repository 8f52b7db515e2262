package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which a node without a quorum answers with data. */
@Timeout(300)
class QuorumKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(10));

    /**
     * The read follows the partition by 1 s, which is within the 5 s of a real node's view lease. A simulated node has that
     * lease while it is primary, so a fix that only shortens the lease must also give it the virtual clock.
     */
    @Test
    @ExpectedFailure(issue = "cut_off_node_answers_open_transaction", message = "the error of the read.*but was: 0")
    void isolatedNodeRefusesTheReadOfAnOpenTransaction() {
        SimulatedConnection reader = cluster.openConnection(2);
        cluster.executeScript(reader, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                INSERT INTO shop.seat VALUES (1), (2);
                BEGIN;
                SELECT id FROM shop.seat WHERE id = 1""");
        Runnable heal = cluster.isolateNode(2);
        cluster.runUntil(() -> false, Duration.ofSeconds(1));

        int errorNumber = cluster.tryStatement(reader, "SELECT id FROM shop.seat WHERE id = 2");
        heal.run();

        assertThat(errorNumber).as("the error of the read").isEqualTo(Response.NOT_PRIMARY);
    }
}
