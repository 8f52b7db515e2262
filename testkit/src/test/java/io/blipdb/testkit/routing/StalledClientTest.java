package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.protocol.FrameSink;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeouts of a routed client that holds row locks and does not read its responses. All times are virtual. */
@Timeout(300)
class StalledClientTest {
    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient writer = router.openClient();

    @BeforeEach
    void stallLockHolder() {
        router.executeRequest(writer, """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100), (2, 100)""");
        router.executeRequest(writer, "SET net_write_timeout = 3; BEGIN; UPDATE shop.seat SET price = 200");
        writer.setPendingBytes(FrameSink.MAX_CHUNK_BYTES);
    }

    @Test
    void clientThatStopsReadingLosesItsLocksAtTheWriteTimeout() {
        var _ = ScriptedRouter.sendCommand(writer, COM_QUERY, "UPDATE shop.seat SET price = 300");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(router.executeRequest(router.openClient(), "SELECT price FROM shop.seat FOR UPDATE NOWAIT"))
                .containsExactly("100", "100");
    }

    @Test
    void idleTimeBeforeAndAfterAStallDoesNotCountTowardsTheWriteTimeout() {
        cluster.runFor(Duration.ofSeconds(5));
        CompletableFuture<Response> update =
                ScriptedRouter.sendCommand(writer, COM_QUERY, "UPDATE shop.seat SET price = 300");
        cluster.runFor(Duration.ofSeconds(2));
        writer.setPendingBytes(0);
        assertThat(router.awaitResponse(update).errorNumber()).isZero();
        cluster.runFor(Duration.ofSeconds(5));

        router.executeRequest(writer, "COMMIT");
        assertThat(router.executeRequest(writer, "SELECT price FROM shop.seat")).containsExactly("300", "300");
    }
}
