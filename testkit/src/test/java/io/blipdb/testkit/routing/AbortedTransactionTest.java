package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A routed transaction that a node's crash has rolled back. Clients ignore the errors of statements without tables. */
@Timeout(300)
class AbortedTransactionTest {
    private static final int NODE_COUNT = 5;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient writer = router.openClient();

    @BeforeEach
    void abortTransaction() {
        router.executeRequest(writer, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY, price INT);
                INSERT INTO shop.seat VALUES (1, 100)""");
        SimulatedNode node = router.findNode(writer);
        router.executeRequest(writer, "SET autocommit = 0");
        router.executeRequest(
                writer, "SELECT price FROM shop.seat; SAVEPOINT nested; INSERT INTO shop.seat VALUES (2, 100)");
        router.executeRequest(router.openClient(), "UPDATE shop.seat SET price = 200 WHERE id = 1");
        node.kill();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RELEASE SAVEPOINT nested",
                "ROLLBACK TO nested; SAVEPOINT second",
                "SELECT DATABASE(); USE shop",
                "SHOW WARNINGS; SHOW CREATE TABLE shop.seat"
            })
    void statementWithoutTablesLeavesTheErrorToTheNextWrite(String request) {
        router.executeRequest(writer, request);

        assertTransactionFails("INSERT INTO shop.seat VALUES (3, 100)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "BEGIN", "SET autocommit = 1", "SELECT price FROM shop.seat"})
    void commitOrReadReportsTheError(String statement) {
        router.executeRequest(writer, "SELECT DATABASE()");

        assertTransactionFails(statement);
    }

    /** The interactive mysql program sends this query after USE, and ignores its error. */
    @Test
    void ignoredErrorOfAQueryForColumnNamesCommitsNothing() {
        var _ = router.tryRequest(writer, "SELECT * FROM `seat` LIMIT 0");
        var _ = router.tryRequest(writer, "INSERT INTO shop.seat VALUES (3, 100); COMMIT");

        assertThat(router.executeRequest(router.openClient(), "SELECT id FROM shop.seat WHERE id > 1"))
                .as("the inserted seats")
                .isEmpty();
    }

    @Test
    void errorOutlastsASecondMove() {
        router.executeRequest(writer, "RELEASE SAVEPOINT nested");
        router.findNode(writer).kill();

        assertTransactionFails("COMMIT");
    }

    private void assertTransactionFails(String statement) {
        assertThat(router.tryRequest(writer, statement).errorNumber()).isEqualTo(1213);
        assertThat(router.executeRequest(writer, "SELECT id FROM shop.seat")).containsExactly("1");
    }
}
