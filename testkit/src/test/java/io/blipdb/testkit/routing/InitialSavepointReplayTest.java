package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays of a transaction whose savepoint precedes a statement that takes no snapshot. All times are virtual. */
@Timeout(300)
class InitialSavepointReplayTest {
    private static final String LOCK_QUERY = "SELECT price FROM seat WHERE id = 1 FOR UPDATE";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();
    private final SimulatedClient other = router.openClient();
    private final int nodeId;

    InitialSavepointReplayTest() {
        router.executeRequest(other, """
                CREATE DATABASE shop; USE shop;
                CREATE TABLE seat (id INT PRIMARY KEY, price INT);
                CREATE TABLE job (id INT AUTO_INCREMENT PRIMARY KEY);
                INSERT INTO seat VALUES (1, 100), (2, 100)""");
        String name = router.executeRequest(client, "SELECT @@wsrep_node_name").getFirst();
        nodeId = Integer.parseInt(name.substring("node".length()));
        router.executeRequest(client, "USE shop; SET autocommit = 0");
    }

    @ParameterizedTest
    @CsvSource({"DESCRIBE seat, true", "SHOW TABLES, false", "DELETE FROM seat, true", "DELETE FROM seat, false"})
    void transactionMovesWithoutASnapshot(String statement, boolean isCrash) {
        router.executeRequest(client, "SET SESSION transaction_read_only = 1; SAVEPOINT nested");
        var _ = router.tryRequest(client, statement);

        failNode(isCrash);
        router.executeRequest(other, "UPDATE seat SET price = 200");

        assertThat(router.executeRequest(client, "SELECT price FROM seat")).containsOnly("200");
        assertSessionMoved();
    }

    @ParameterizedTest
    @CsvSource({
        "SHOW TABLES, true",
        "SHOW TABLES, false",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, true",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, false"
    })
    void transactionMovesWithItsRowLock(String statement, boolean isCrash) {
        router.executeRequest(client, "SAVEPOINT nested; DESCRIBE seat; " + statement + "; " + LOCK_QUERY);

        failNode(isCrash);

        assertSessionMoved();
        assertThat(router.tryRequest(other, LOCK_QUERY + " NOWAIT").errorNumber())
                .isEqualTo(3572);
        router.executeRequest(client, "DELETE FROM seat; ROLLBACK TO nested; COMMIT");
        assertThat(router.executeRequest(other, LOCK_QUERY + " NOWAIT")).containsExactly("100");
    }

    @Test
    void transactionIsReplayedAfterAConflict() {
        router.executeRequest(client, "SAVEPOINT nested; DESCRIBE seat; " + LOCK_QUERY);
        router.executeRequest(client, "SELECT price > 0 FROM seat WHERE id = 2; INSERT INTO job VALUES ()");
        router.executeRequest(other, "UPDATE seat SET price = 200 WHERE id = 2");

        router.executeRequest(client, "COMMIT");

        assertThat(router.executeRequest(other, "SELECT id FROM job")).hasSize(1);
    }

    private void failNode(boolean isCrash) {
        if (isCrash) {
            cluster.getNodes().getNode(nodeId).kill();
            cluster.runFor(BLIP_DURATION);
        } else {
            router.pauseNode(nodeId, BLIP_DURATION);
        }
    }

    private void assertSessionMoved() {
        assertThat(router.executeRequest(client, "SELECT @@wsrep_node_name")).doesNotContain("node" + nodeId);
    }
}
