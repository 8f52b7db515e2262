package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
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
    private static final String READ_STATE = """
            SELECT JSON_ARRAY(@unit, @other IS NULL, ROW_COUNT(), @@warning_count, @@error_count, \
              LAST_INSERT_ID() = (SELECT MAX(id) FROM sale))""";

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

    /** The router takes the response and the session's state from the commit, since the node's own response is late. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SET unit = 5                                             | 0
            SET unit = 5, @other = LAST_INSERT_ID(); SELECT unit     | 0
            SET unit = 5; INSERT INTO seat VALUES (1)                | 1062
            SET @other = 7; SIGNAL SQLSTATE '45000'                  | 1644
            SIGNAL SQLSTATE '01000'                                  | 0
            SELECT id INTO unit FROM seat WHERE id = 9               | 0
            SELECT id FROM seat; INSERT INTO booking VALUES (1)      | 1062""")
    void recoveredCallLeavesTheSameStateAsAnAnsweredOne(String statements, int errorNumber) {
        router.executeRequest(client, "CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY)");
        router.executeRequest(
                client, "CREATE PROCEDURE buy(OUT unit INT) BEGIN INSERT INTO sale VALUES (); " + statements + "; END");
        assertThat(router.tryRequest(client, "CALL buy(@unit)").errorNumber()).isEqualTo(errorNumber);
        var expectedState = router.executeRequest(client, READ_STATE);
        router.executeRequest(client, "SET @unit = NULL, @other = NULL");
        int nodeId = router.findNode(client).getId();

        assertThat(router.sendWithLateResponse(client, nodeId, SimulatedClient.COM_QUERY, "CALL buy(@unit)"))
                .isEqualTo(errorNumber);

        assertThat(router.executeRequest(client, READ_STATE)).isEqualTo(expectedState);
        assertThat(router.executeRequest(client, "SELECT COUNT(*) FROM sale")).containsExactly("2");
        assertThat(router.getStatus().counters().get(RouterCounter.RECOVERED_COMMITS))
                .isPositive();
    }
}
