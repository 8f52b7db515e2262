package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The short pauses stand for the lag that the replays of many moved transactions cause on their new node. */
@Timeout(300)
class IdleSessionMoveTest {
    private static final int MEMBER_COUNT = 3;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(MEMBER_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    @Test
    void idleTransactionStopsMovingWhileTheNodesLagInTurn() {
        SimulatedClient client = router.openClient();
        router.executeRequest(client, """
                CREATE DATABASE test; USE test; CREATE TABLE job (id INT PRIMARY KEY);
                BEGIN; INSERT INTO job VALUES (1)""");
        pauseNodesInTurn();
        long moveCount = router.getFailoverMoveCount();

        pauseNodesInTurn();

        assertThat(router.getFailoverMoveCount()).isPositive().isEqualTo(moveCount);
        assertThat(router.executeRequest(client, "COMMIT; SELECT id FROM job")).containsExactly("1");
    }

    private void pauseNodesInTurn() {
        for (int index = 0; index < 5 * MEMBER_COUNT; index++) {
            router.pauseNode(index % MEMBER_COUNT, Duration.ofMillis(150));
        }
    }
}
