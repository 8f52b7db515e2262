package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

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

/** An uncommitted sale of the last unit of a hot counter keeps its reservation when its session moves. */
@Timeout(300)
class SaleMoveTest {
    private static final String SALE = "UPDATE stock SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient buyer = router.openClient();
    private final SimulatedClient other = router.openClient();
    private final int nodeId = findNodeId();

    @BeforeEach
    void beginSale() {
        router.executeRequest(other, """
                CREATE DATABASE shop; USE shop; SET innodb_lock_wait_timeout = 3;
                CREATE TABLE stock (id INT PRIMARY KEY, remaining INT);
                INSERT INTO stock VALUES (1, 1)""");
        router.executeRequest(buyer, "USE shop");
        // Every node sees these waits, which make the counter hot.
        for (int round = 0; round < 8; round++) {
            router.executeRequest(other, "BEGIN; SELECT id FROM stock WHERE id = 1 FOR UPDATE");
            CompletableFuture<Response> wait = ScriptedRouter.sendCommand(
                    buyer, COM_QUERY, "BEGIN; SELECT id FROM stock WHERE id = 1 FOR UPDATE; COMMIT");
            cluster.runFor(Duration.ofMillis(20));
            router.executeRequest(other, "COMMIT");
            assertThat(router.awaitResponse(wait).errorNumber()).isZero();
        }
        router.executeRequest(buyer, "BEGIN; SAVEPOINT s; " + SALE);
    }

    @Test
    void waitingSaleDoesNotGetTheUnitWhileTheChannelIsReplaced() {
        var otherRouter = new ScriptedRouter("other", cluster);
        CompletableFuture<Response> sale =
                ScriptedRouter.sendCommand(otherRouter.openClient(), COM_QUERY, "USE shop; " + SALE);
        cluster.runFor(Duration.ofMillis(100));

        router.resetChannels();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(sale).isNotDone();
        router.executeRequest(buyer, "COMMIT");
        assertThat(otherRouter.awaitResponse(sale).errorNumber()).isZero();
    }

    @Test
    void saleKeepsItsUnitAfterAPauseOfItsNode() {
        moveBuyer();

        assertThat(router.tryRequest(other, SALE).errorNumber()).isEqualTo(1205);

        assertThat(router.executeRequest(buyer, "COMMIT; SELECT remaining FROM stock"))
                .containsExactly("0");
    }

    @Test
    void movedReservationOutlastsARollbackToASavepoint() {
        moveBuyer();

        router.executeRequest(buyer, "ROLLBACK TO s");

        assertThat(router.tryRequest(other, SALE).errorNumber()).isEqualTo(1205);
        router.executeRequest(buyer, "COMMIT");
        assertThat(router.tryRequest(other, SALE).errorNumber()).isZero();
    }

    private void moveBuyer() {
        router.pauseNode(nodeId, Duration.ofSeconds(2));
        assertThat(findNodeId()).isNotEqualTo(nodeId);
    }

    private int findNodeId() {
        return router.findNode(buyer).getId();
    }
}
