package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** A request above 1 MiB pins its session. Asking for the session's node would reset the backoff. */
    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO test.job VALUES (1)", "SELECT id FROM test.job"})
    void largeRequestAvoidsASilentNodeAfterIdleMoves(String firstStatement) {
        SimulatedClient client = router.openClient();
        router.executeRequest(client, "CREATE DATABASE test; CREATE TABLE test.job (id INT)");
        for (int nodeId = 0; nodeId < MEMBER_COUNT; nodeId++) {
            router.executeRequest(client, "BEGIN; " + firstStatement);
            pauseNodesInTurn();
            for (int offset = 1; offset <= 4 * MEMBER_COUNT; offset++) {
                router.pauseNode(offset % MEMBER_COUNT, Duration.ofMillis(600));
            }
            Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
            cluster.runFor(Duration.ofMillis(400));

            var response =
                    ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "DO '" + "x".repeat(1 << 20) + "'");
            cluster.waitUntil(response::isDone, () -> "the large request is answered during the pause");
            resume.run();

            assertThat(response.join().errorNumber()).isZero();
            router.executeRequest(client, "COMMIT");
            cluster.runFor(ScriptedRouter.BLIP_DURATION);
        }
    }

    private void pauseNodesInTurn() {
        for (int index = 0; index < 5 * MEMBER_COUNT; index++) {
            router.pauseNode(index % MEMBER_COUNT, Duration.ofMillis(150));
        }
    }
}
