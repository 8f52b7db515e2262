package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in which a routed session loses a lock although no node has failed. All times are virtual. */
@Timeout(300)
class RoutedLockKnownIssuesTest {
    private static final int NODE_COUNT = 3;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    @BeforeEach
    void createSchema() {
        router.executeRequest(router.openClient(), """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                CREATE TABLE shop.job (id INT);
                INSERT INTO shop.seat VALUES (1)""");
    }

    @Test
    @ExpectedFailure(issue = "member_removal_frees_named_lock", message = "the result of GET_LOCK.*\"1\"")
    void namedLockOutlastsTheRemovalOfItsMember() {
        SimulatedClient holder = router.openClient();
        int nodeId = findNodeId(holder);
        router.executeRequest(holder, "DO GET_LOCK('job', 0)");
        router.executeRequest(holder, "BEGIN; SELECT id FROM shop.job");
        SimulatedClient waiter = router.openClient();
        while (findNodeId(waiter) == nodeId) {
            waiter = router.openClient();
        }
        router.executeRequest(waiter, "INSERT INTO shop.job VALUES (1)");
        List<Member> remainingMembers = cluster.getNodes().findConfiguredMembers().stream()
                .filter(member -> member.id() != nodeId)
                .toList();
        SimulatedNode otherNode = cluster.getNodes().getNode((nodeId + 1) % NODE_COUNT);

        CompletableFuture<Void> removal = otherNode.getProcess().getGroup().reconfigure(remainingMembers);
        cluster.waitUntil(
                () -> removal.isDone()
                        && !otherNode
                                .getProcess()
                                .getGroup()
                                .getStatus()
                                .view()
                                .memberIds()
                                .contains(nodeId),
                () -> "node " + nodeId + " has left the view");

        assertThat(router.executeRequest(waiter, "SELECT GET_LOCK('job', 0)"))
                .as("the result of GET_LOCK")
                .containsExactly("0");
    }

    private int findNodeId(SimulatedClient client) {
        String name = router.executeRequest(client, "SELECT @@wsrep_node_name").getFirst();
        return Integer.parseInt(name.substring("node".length()));
    }
}
