package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The conditions that stored programs leave are part of the status that a router holds. */
@Timeout(300)
class RoutedProgramErrorTest {
    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();

    @BeforeEach
    void createSchema() {
        router.executeRequest(client, """
                CREATE DATABASE test; USE test; CREATE TABLE seat (id INT PRIMARY KEY); INSERT INTO seat VALUES (1); \
                CREATE TABLE booking (seat_id INT)""");
        router.executeRequest(client, "CREATE PROCEDURE sell() INSERT INTO seat VALUES (1)");
        router.executeRequest(client, """
                CREATE PROCEDURE sell_with_handler() BEGIN
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  START TRANSACTION; INSERT INTO seat VALUES (1); COMMIT;
                END""");
        router.executeRequest(client, "CREATE PROCEDURE refuse() SIGNAL SQLSTATE '45000' SET TABLE_NAME = 'seat'");
        router.executeRequest(
                client, "CREATE TRIGGER take AFTER INSERT ON booking FOR EACH ROW INSERT INTO seat VALUES (1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CALL sell()                                                | 1062
            CALL sell_with_handler()                                   | 1062
            CALL refuse()                                              | 1644
            INSERT INTO booking VALUES (1)                             | 1062
            BEGIN; INSERT INTO seat VALUES (2); CALL sell()            | 1062
            INSERT INTO seat VALUES (2); CALL sell_with_handler()      | 1062""")
    void errorReachesTheClientAndSurvivesAMove(String request, int errorNumber) {
        var node = router.findNode(client);
        assertThat(router.tryRequest(client, request).errorNumber()).isEqualTo(errorNumber);

        ProcessFaults.pauseNode(node);

        assertThat(router.executeRequest(client, "SHOW WARNINGS")).containsExactly("Error");
        assertThat(router.getFailoverMoveCount()).isPositive();
    }
}
