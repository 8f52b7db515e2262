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
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction queries the owner of a named lock, and is then replayed for a move. */
@Timeout(300)
class MovedLockOwnerTest {
    private static final int MEMBER_COUNT = 3;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(MEMBER_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();

    MovedLockOwnerTest() {
        router.executeRequest(client, """
                CREATE DATABASE test; USE test; CREATE TABLE job (id INT PRIMARY KEY);
                BEGIN; INSERT INTO job VALUES (1)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IS_FREE_LOCK('job'); SELECT GET_LOCK('job', 0); SELECT IS_FREE_LOCK('job')",
                "SELECT IF(IS_USED_LOCK('job') = CONNECTION_ID(), -1, GET_LOCK('job', 0)), IS_USED_LOCK('job')"
            })
    void replayIgnoresALockThatTheSessionTookLater(String sql) {
        router.executeRequest(client, sql);
        pauseEachNode();

        assertThat(router.executeRequest(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()"))
                .containsExactly("1");
    }

    @Test
    void replayDiffersIfAnotherSessionHasTakenTheLock() {
        router.executeRequest(client, "SELECT IS_FREE_LOCK('job')");
        router.executeRequest(router.openClient(), "DO GET_LOCK('job', 0)");
        pauseEachNode();

        assertThat(router.tryRequest(client, "COMMIT").errorNumber()).isEqualTo(1213);
    }

    private void pauseEachNode() {
        for (int nodeId = 0; nodeId < MEMBER_COUNT; nodeId++) {
            router.pauseNode(nodeId, BLIP_DURATION);
        }
    }
}
