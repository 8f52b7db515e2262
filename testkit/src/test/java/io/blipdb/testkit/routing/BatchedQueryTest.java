package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch answers frequent queries without their session, which no client can tell. */
@Timeout(300)
class BatchedQueryTest {
    private static final String QUERY = "SELECT price FROM shop.seat WHERE id <= 2";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();
    private final SimulatedClient otherClient = router.openClient();

    @BeforeEach
    void createSeats() {
        router.executeRequest(otherClient, """
                CREATE DATABASE shop; CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT, sold_at TIMESTAMP);
                INSERT INTO shop.seat VALUES (1, 10, '2030-01-01 00:00:00+00:00'), (2, 20, '2031-01-01'), (3, 30, NULL)""");
    }

    @Test
    void queryOnALaggingNodeSeesAnAcknowledgedCommit() {
        SimulatedNode node = router.findNode(client);
        SimulatedClient writer = router.openClient();
        for (int count = 0; count < 100 && router.findNode(writer).equals(node); count++) {
            writer = router.openClient();
        }
        executeUntilBatched(QUERY);
        long batchedCount = countBatchedQueries();
        Runnable resume = ProcessFaults.stallDevice(node.getStoreDevice());
        router.executeRequest(writer, "UPDATE shop.seat SET price = price + 1");

        CompletableFuture<Response> response = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, QUERY);
        cluster.runFor(Duration.ofMillis(15));
        assertThat(response).isNotDone();
        resume.run();

        assertThat(router.awaitResponse(response).values()).containsExactly("11", "21");
        assertThat(countBatchedQueries()).isEqualTo(batchedCount + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryChangesTheStatusOfItsSession(boolean movesSession) {
        executeUntilBatched(QUERY);
        SimulatedNode node = router.findNode(client);
        router.executeRequest(client, "UPDATE shop.seat SET price = LAST_INSERT_ID(7) WHERE id = 3");
        assertThat(isBatched(QUERY)).isTrue();
        if (movesSession) {
            var _ = ProcessFaults.pauseNode(node);
        }

        assertThat(router.executeRequest(client, "SELECT CONCAT_WS(' ', FOUND_ROWS(), ROW_COUNT(), LAST_INSERT_ID())"))
                .containsExactly("2 -1 7");
    }

    @Test
    void queryClearsTheWarningsOfThePreviousStatement() {
        executeUntilBatched(QUERY);
        router.executeRequest(client, "DO 1 / 0");
        router.executeRequest(client, QUERY);

        assertThat(router.executeRequest(client, "SHOW WARNINGS")).isEmpty();
    }

    @Test
    void warningReachesTheSession() {
        executeUntilBatched("SELECT IFNULL(price DIV 1, 5) FROM shop.seat WHERE id = 1");

        assertThat(isBatched("SELECT IFNULL(price DIV 0, 5) FROM shop.seat WHERE id = 1"))
                .isFalse();
        assertThat(router.executeRequest(client, "SHOW WARNINGS")).containsExactly("Warning");
    }

    @Test
    void assignmentOfAVariableHappensOnce() {
        router.executeRequest(client, "SET @count = 0");
        for (int count = 1; count <= 200; count++) {
            assertThat(router.executeRequest(client, "SELECT @count := @count + id FROM shop.seat WHERE id = 1"))
                    .containsExactly(Integer.toString(count));
        }
    }

    @Test
    void queryUsesTheSettingsOfItsSession() {
        String query = "SELECT sold_at FROM shop.seat WHERE id <= 2";
        executeUntilBatched(query);

        router.executeRequest(client, "SET time_zone = '+02:00', sql_select_limit = 1");

        assertThat(executeUntilBatched(query)).containsExactly("2030-01-01 02:00:00");
    }

    @Test
    void queryConsumesTheCharacteristicsOfTheNextTransaction() {
        executeUntilBatched(QUERY);
        router.executeRequest(client, "SET TRANSACTION READ ONLY");
        router.executeRequest(client, QUERY);

        router.executeRequest(client, "DELETE FROM shop.seat");
    }

    @Test
    void queryFollowsASchemaChange() {
        executeUntilBatched(QUERY);

        router.executeRequest(otherClient, "ALTER TABLE shop.seat DROP price");

        assertThat(router.tryRequest(client, QUERY).errorNumber()).isEqualTo(1054);
    }

    @Test
    void accountWithoutThePrivilegeIsDeniedThePlanOfAnother() {
        executeUntilBatched(QUERY);
        router.executeRequest(
                otherClient, "CREATE USER keeper; GRANT ALL ON *.* TO keeper; REVOKE SELECT ON *.* FROM root");

        for (int count = 0; count < 100; count++) {
            assertThat(router.tryRequest(client, QUERY).errorNumber()).isEqualTo(1142);
            router.executeRequest(client, "DO 1");
        }
    }

    @Test
    void queryWaitsForATableLock() {
        executeUntilBatched(QUERY);
        router.executeRequest(otherClient, "LOCK TABLES shop.seat WRITE");
        for (int count = 0; count < 200; count++) {
            router.executeRequest(otherClient, QUERY);
        }
        router.executeRequest(client, "SHOW DATABASES");

        CompletableFuture<Response> response = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, QUERY);
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        router.executeRequest(otherClient, "UPDATE shop.seat SET price = 5; UNLOCK TABLES");

        assertThat(router.awaitResponse(response).values()).containsExactly("5", "5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET GLOBAL blipdb_audit_users = 'root'",
                "ALTER USER root WITH MAX_CONCURRENT_STATEMENTS 1",
                "DO GET_LOCK('sale', 0)",
                "LOCK TABLES shop.seat READ",
                "SET autocommit = 0"
            })
    void sessionExecutesItsOwnQueriesAfter(String statement) {
        executeUntilBatched(QUERY);

        router.executeRequest(client, statement);

        for (int count = 0; count < 200; count++) {
            assertThat(isBatched(QUERY)).isFalse();
        }
    }

    @CanIgnoreReturnValue
    private List<String> executeUntilBatched(String query) {
        for (int count = 0; count < 1000; count++) {
            long batchedCount = countBatchedQueries();
            List<String> values = router.executeRequest(client, query);
            if (countBatchedQueries() > batchedCount) {
                return values;
            }
        }
        throw new AssertionError("No batch has answered " + query);
    }

    private boolean isBatched(String query) {
        long batchedCount = countBatchedQueries();
        router.executeRequest(client, query);
        return countBatchedQueries() > batchedCount;
    }

    private long countBatchedQueries() {
        return cluster.getNodes().getNodes().stream()
                .mapToLong(node -> Long.parseLong(cluster.getProcess(node.getId())
                        .getEngine()
                        .getStatusVariables()
                        .get("blipdb_batched_queries")))
                .sum();
    }
}
