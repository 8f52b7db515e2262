package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One routed session, and one fault of its node or route at a chosen moment. */
@Timeout(300)
class SessionMoveFaultTest {
    private static final int MEMBER_COUNT = 3;
    private static final int COM_RESET_CONNECTION = 0x1F;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(MEMBER_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();

    SessionMoveFaultTest() {
        router.executeRequest(client, """
                CREATE DATABASE test; USE test;
                CREATE TABLE job (id INT PRIMARY KEY, status INT); INSERT INTO job VALUES (1, 0)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO GET_LOCK('job', 0); BEGIN; SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); UPDATE job SET status = 1"
            })
    void idleHolderKeepsItsNamedLockBeyondTheEvictionOfItsNode(String sql) {
        router.executeRequest(client, sql);
        int nodeId = findClientNodeId();
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        SimulatedNode peer = cluster.getNodes().getNode((nodeId + 1) % MEMBER_COUNT);
        cluster.waitUntil(
                () -> !peer.getProcess().getTransactionManager().isMemberInView(nodeId), () -> "the node is evicted");

        List<String> otherResult = router.executeRequest(router.openClient(), "SELECT GET_LOCK('job', 0)");
        resume.run();

        assertThat(otherResult).containsExactly("0");
        assertThat(router.executeRequest(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()"))
                .containsExactly("1");
    }

    @Test
    void namedLockSurvivesALateResponseAfterWhichItsHolderCannotMove() {
        router.executeRequest(client, "DO GET_LOCK('job', 0)");

        assertThat(router.sendWithLateResponse(
                        client,
                        findClientNodeId(),
                        SimulatedClient.COM_QUERY,
                        "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
                .isZero();
        assertThat(router.executeRequest(client, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    @Test
    void resetOfANamedLockHolderSurvivesALateResponse() {
        router.executeRequest(client, "DO GET_LOCK('job', 0)");

        assertThat(router.sendWithLateResponse(client, findClientNodeId(), COM_RESET_CONNECTION, ""))
                .isZero();
        assertThat(router.executeRequest(router.openClient(), "SELECT GET_LOCK('job', -1)"))
                .containsExactly("1");
    }

    @Test
    void variableKeepsItsReplayedValueAtTheNextMove() {
        router.executeRequest(
                client, "BEGIN; SELECT status INTO @status FROM job WHERE id = 1; INSERT INTO job VALUES (2, 0)");
        int firstNodeId = findClientNodeId();
        SimulatedClient other = router.openClient();
        router.executeRequest(other, "UPDATE test.job SET status = 7 WHERE id = 1");
        other.disconnect();
        router.pauseNode(firstNodeId, BLIP_DURATION);
        assertThat(router.executeRequest(client, "COMMIT; SELECT @status")).containsExactly("7");

        router.pauseNode(findClientNodeId(), BLIP_DURATION);
        assertThat(router.executeRequest(client, "SELECT @status")).containsExactly("7");
    }

    @Test
    @ExpectedFailure(issue = "transaction_pinned_after_external_effect", message = "the outcome of COMMIT")
    void idleTransactionAfterAnExternalEffectOutlivesItsNode() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); SET GLOBAL long_query_time = 5");
        SimulatedNode node = cluster.getNodes().getNode(findClientNodeId());
        node.kill();
        cluster.runFor(BLIP_DURATION);

        assertThat(router.tryRequest(client, "COMMIT").errorNumber())
                .as("the outcome of COMMIT")
                .isIn(0, 1213);
    }

    /** {@code client} must be the only one. */
    private int findClientNodeId() {
        cluster.waitUntil(() -> cluster.countConnections() == 1, () -> "the nodes hold one session");
        return IntStream.range(0, MEMBER_COUNT)
                .filter(nodeId -> cluster.getProcess(nodeId).getConnectionCount() > 0)
                .findFirst()
                .orElseThrow();
    }
}
