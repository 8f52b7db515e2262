package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_STMT_EXECUTE;
import static io.blipdb.testkit.routing.SimulatedClient.COM_STMT_PREPARE;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A routed session that has moved to a node without memory for its prepared statements. All times are virtual. */
@Timeout(300)
class FullStatementPoolTest {
    private static final int COM_STMT_CLOSE = 0x19;
    private static final int COM_RESET_CONNECTION = 0x1F;
    private static final int UNKNOWN_STATEMENT_ERROR = 1243;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();

    /** All simulated nodes share the pools of this process. */
    private final List<SessionMemory> ballasts = List.of(new SessionMemory(), SessionMemory.createOverflow());

    private final SimulatedNode firstNode;

    FullStatementPoolTest() {
        router.executeRequest(client, """
                CREATE DATABASE shop; USE shop;
                CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, seat_id INT)""");
        for (int statementId = 1; statementId <= 2; statementId++) {
            String sql = "INSERT INTO sale (seat_id) VALUES (? + %d0 + LEFT('%s', 1))"
                    .formatted(statementId, "0".repeat(10_000));
            assertThat(sendCommand(COM_STMT_PREPARE, sql)).isZero();
        }
        firstNode = router.findNode(client);
    }

    @AfterEach
    void releaseBallasts() {
        ballasts.forEach(SessionMemory::releaseAll);
    }

    @Test
    void statementsKeepTheirParameterTypesAndNoMemory() {
        moveToFullNode();

        assertThat(executeStatement(1, true)).isZero();
        assertThat(executeStatement(2, true)).isZero();
        assertThat(executeStatement(1, false)).isZero();

        assertThat(router.executeRequest(client, "SELECT seat_id FROM sale ORDER BY id"))
                .containsExactly("17", "27", "17");
        assertThat(cluster.getProcess(router.findNode(client).getId())
                        .getEngine()
                        .getStatusVariables())
                .containsEntry("Prepared_stmt_count", "0");
    }

    @Test
    void openTransactionIsReplayed() {
        router.executeRequest(client, "BEGIN");
        assertThat(executeStatement(1, true)).isZero();
        moveToFullNode();

        assertThat(executeStatement(1, false)).isZero();

        assertThat(router.executeRequest(client, "COMMIT; SELECT seat_id FROM sale"))
                .containsExactly("17", "17");
    }

    @Test
    void closedStatementStaysClosedAfterAnotherMove() {
        moveToFullNode();
        client.sendCommand(COM_STMT_CLOSE, new byte[] {1, 0, 0, 0}, _ -> {});
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        moveAgain();

        assertThat(executeStatement(1, true)).isEqualTo(UNKNOWN_STATEMENT_ERROR);
        assertThat(executeStatement(2, true)).isZero();
    }

    @Test
    void resetClosesTheStatements() {
        moveToFullNode();
        assertThat(sendCommand(COM_RESET_CONNECTION, "")).isZero();

        assertThat(executeStatement(1, true)).isEqualTo(UNKNOWN_STATEMENT_ERROR);
        moveAgain();
        assertThat(executeStatement(2, true)).isEqualTo(UNKNOWN_STATEMENT_ERROR);
    }

    private void moveToFullNode() {
        // Small sessions may exceed a pool by half.
        ballasts.forEach(ballast -> ballast.addUsage(SessionMemory.PROCESS_LIMIT_BYTES * 3 / 2 + (1 << 20)));
        router.pauseNode(firstNode.getId(), ScriptedRouter.BLIP_DURATION.multipliedBy(4));
        assertThat(client.isClosed()).as("the session is closed").isFalse();
    }

    private void moveAgain() {
        int nodeId = router.findNode(client).getId();
        router.pauseNode(nodeId, ScriptedRouter.BLIP_DURATION.multipliedBy(4));
        assertThat(router.findNode(client).getId()).isNotEqualTo(nodeId);
    }

    /** The parameter is the TINYINT 7. Returns the error number, or 0. */
    private int executeStatement(int statementId, boolean sendsTypes) {
        String header = (char) statementId + "\0\0\0" + "\0" + "\1\0\0\0" + "\0";
        return sendCommand(COM_STMT_EXECUTE, header + (sendsTypes ? "\1\1\0" : "\0") + "\7");
    }

    private int sendCommand(int command, String argument) {
        return router.awaitResponse(ScriptedRouter.sendCommand(client, command, argument))
                .errorNumber();
    }
}
