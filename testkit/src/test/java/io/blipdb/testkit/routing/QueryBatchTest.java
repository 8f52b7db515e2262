package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.parser.RequestText;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A frequent autocommit query waits for its barrier before it reaches its session, which no client can tell. */
@Timeout(300)
class QueryBatchTest {
    private static final String QUERY = "SELECT price FROM shop.seat WHERE id = 1";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient reader = router.openClient();
    private SimulatedNode node;

    /** A temporary table keeps the session on its node. */
    @BeforeEach
    void makeQueryFrequent() {
        router.executeRequest(reader, """
                CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 10); CREATE TEMPORARY TABLE shop.cart (id INT)""");
        node = router.findNode(reader);
        for (int count = 0; count < 1000 && !isKnownQuery(); count++) {
            router.executeRequest(reader, QUERY);
        }
        assertThat(isKnownQuery()).isTrue();
    }

    @Test
    void queryOnALaggingNodeSeesAnAcknowledgedCommit() {
        SimulatedClient writer = openClientOnAnotherNode();
        Runnable resume = ProcessFaults.stallDevice(node.getStoreDevice());
        router.executeRequest(writer, "UPDATE shop.seat SET price = 20");
        long statementCount = getStatementCount();

        CompletableFuture<Response> response = ScriptedRouter.sendCommand(reader, COM_QUERY, QUERY);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(getStatementCount()).as("the started statements").isEqualTo(statementCount);
        resume.run();
        assertThat(router.awaitResponse(response).values()).containsExactly("20");
    }

    @Test
    void queryThatOutwaitsItsBatchStillSeesAnAcknowledgedCommit() {
        SimulatedClient writer = openClientOnAnotherNode();
        Runnable resume = ProcessFaults.stallDevice(node.getStoreDevice());
        router.executeRequest(writer, "UPDATE shop.seat SET price = 20");

        CompletableFuture<Response> response = ScriptedRouter.sendCommand(reader, COM_QUERY, QUERY);
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        resume.run();

        assertThat(router.awaitResponse(response).values()).containsExactly("20");
    }

    @Test
    void queryTimesOutWhileItsNodeIsCutOff() {
        router.executeRequest(reader, "SET max_execution_time = 50");
        var _ = new NetworkFaults(cluster.getNodes()).isolateNode(node);

        assertThat(router.tryRequest(reader, QUERY).errorNumber()).isEqualTo(3024);
    }

    @Test
    void queryOfAnOpenTransactionKeepsItsSnapshot() {
        SimulatedClient writer = openClientOnAnotherNode();
        router.executeRequest(reader, "SET autocommit = 0");
        router.executeRequest(reader, QUERY);
        router.executeRequest(writer, "UPDATE shop.seat SET price = 20");

        assertThat(router.executeRequest(reader, QUERY)).containsExactly("10");
    }

    private SimulatedClient openClientOnAnotherNode() {
        SimulatedClient client = router.openClient();
        for (int count = 0; count < 100 && router.findNode(client).equals(node); count++) {
            client = router.openClient();
        }
        router.executeRequest(client, "CREATE TEMPORARY TABLE shop.cart (id INT)");
        assertThat(router.findNode(client)).isNotEqualTo(node);
        return client;
    }

    private boolean isKnownQuery() {
        return cluster.getProcess(node.getId()).getEngine().isKnownQuery(RequestText.of(QUERY));
    }

    private long getStatementCount() {
        return cluster.getProcess(node.getId()).getEngine().getStatementCount();
    }
}
