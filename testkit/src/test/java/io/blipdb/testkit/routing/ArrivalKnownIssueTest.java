package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.RegistrationKiller;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An open race between KILL and the creation of a routed session, at its login or after a move. */
@Timeout(300)
class ArrivalKnownIssueTest {
    private static final int NODE_COUNT = 3;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    /** An exception in the handler of a peer's KILL stops the node. */
    @Test
    @ExpectedFailure(
            issue = "kill_of_arriving_session_stops_node",
            message = "the outcome of KILL.*NullPointerException")
    void killOfASessionThatHasJustBeenRegisteredSucceeds() throws ReflectiveOperationException {
        router.openClient();
        var killer = new RegistrationKiller();
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            killer.observeEngine(cluster.getProcess(nodeId).getEngine());
        }

        router.startLogin();
        cluster.waitUntil(killer.getOutcome()::isDone, () -> "a node has registered the session");

        assertThat(killer.getOutcome()).as("the outcome of KILL").isCompletedWithValue("KILLED");
    }
}
