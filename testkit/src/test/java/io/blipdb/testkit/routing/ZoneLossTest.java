package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The two nodes of the router's zone crash while updates wait for row locks. All times are virtual. */
@Timeout(300)
class ZoneLossTest {
    private static final int CLIENT_COUNT = 60;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(5), new Trace(scheduler, null));

    @Test
    void updatesOutliveASuddenLoss() {
        assertUpdatesSucceed(() -> {});
    }

    @Test
    void updatesOutliveALossAfterAStall() {
        assertUpdatesSucceed(() -> {
            var _ = ProcessFaults.pauseNode(cluster.getNodes().getNode(0));
        });
    }

    private void assertUpdatesSucceed(Runnable firstFault) {
        cluster.setNodesPerZone(2);
        var router = new ScriptedRouter("router", cluster);
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, """
                CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100); BEGIN; SELECT id FROM shop.seat FOR UPDATE""");
        List<CompletableFuture<Response>> updates = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            updates.add(ScriptedRouter.sendCommand(
                    router.openClient(), COM_QUERY, "UPDATE shop.seat SET price = " + index + " WHERE id = 1"));
        }
        cluster.runFor(Duration.ofSeconds(1));

        firstFault.run();
        cluster.runFor(Duration.ofMillis(400));
        cluster.getNodes().getNode(0).kill();
        cluster.getNodes().getNode(1).kill();
        cluster.runFor(Duration.ofSeconds(3));
        router.executeRequest(holder, "ROLLBACK");

        assertThat(updates.stream().map(update -> router.awaitResponse(update).errorNumber()))
                .as("the errors of the updates")
                .containsOnly(0);
    }
}
