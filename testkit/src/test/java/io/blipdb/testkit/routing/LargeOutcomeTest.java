package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static io.blipdb.testkit.routing.SimulatedClient.COM_STMT_EXECUTE;
import static io.blipdb.testkit.routing.SimulatedClient.COM_STMT_PREPARE;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits after which the state of a routed session is too large for a writeset. All times are virtual. */
@Timeout(300)
class LargeOutcomeTest {
    private static final int WARNING_COUNT = 200;
    private static final String SALE_QUERY = "SELECT seat_id FROM sale ORDER BY id";

    /** Statement 1, with one parameter of type TINYINT and value 7. */
    private static final String EXECUTION = "\1\0\0\0" + "\0" + "\1\0\0\0" + "\0" + "\1" + "\1\0" + "\7";

    private final Scheduler scheduler = new Scheduler(1);
    private int pinAnswerCount;

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster, CountingSink::new);
    private final SimulatedClient writer = router.openClient();

    LargeOutcomeTest() {
        router.executeRequest(writer, """
                CREATE DATABASE shop; USE shop;
                CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, seat_id INT);
                INSERT INTO sale VALUES (1, 1)""");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void insertWithManyWarningsOutlivesTheCrashOfItsNode(boolean isCommittedBeforeCrash) {
        sendWithCrash(COM_QUERY, createInsert(WARNING_COUNT, 7), isCommittedBeforeCrash);

        assertThat(router.executeRequest(writer, "SHOW WARNINGS")).hasSize(WARNING_COUNT);
        assertThat(router.executeRequest(writer, SALE_QUERY)).containsExactly("1", "7");
    }

    @Test
    void firstExecutionOfALongStatementOutlivesTheCrashOfItsNode() {
        String sql = "INSERT INTO sale (seat_id) VALUES (? + LEFT('%s', 1))".formatted("0".repeat(10_000));
        Response preparation = router.awaitResponse(ScriptedRouter.sendCommand(writer, COM_STMT_PREPARE, sql));
        assertThat(preparation.errorNumber()).isZero();

        sendWithCrash(COM_STMT_EXECUTE, EXECUTION, true);

        assertThat(router.executeRequest(writer, SALE_QUERY)).containsExactly("1", "7");
    }

    /** The router has stored the outcomes of both commits, and the second one is not in the log. */
    @Test
    void requestContinuesAfterTheOutcomeThatHasCommitted() {
        SimulatedNode node = router.findNode(writer);
        int initialCount = pinAnswerCount;
        CompletableFuture<Response> response = ScriptedRouter.sendCommand(
                writer, COM_QUERY, createInsert(WARNING_COUNT, 7) + "; " + createInsert(WARNING_COUNT + 1, 8));
        cluster.waitUntil(() -> pinAnswerCount == initialCount + 2, () -> "the router has stored both outcomes");
        node.kill();

        assertThat(router.awaitResponse(response).errorNumber()).isZero();
        assertThat(countRecoveredCommits()).isOne();
        assertThat(router.executeRequest(writer, SALE_QUERY)).containsExactly("1", "7", "8");
    }

    @Test
    void requestBeyondTheLimitOfStoredOutcomesIsPinned() {
        int statementCount = 60;
        int initialCount = pinAnswerCount;

        router.executeRequest(writer, (createInsert(1000, 7) + ";").repeat(statementCount));

        assertThat(pinAnswerCount - initialCount).isBetween(2, statementCount - 1);
        assertThat(router.executeRequest(writer, SALE_QUERY)).hasSize(1 + statementCount);
    }

    /** The savepoint makes the call run statement by statement. */
    @Test
    @ExpectedFailure(issue = "large_outcome_closes_routed_writer", message = "the error of the request.*but was: -1")
    void callThatEndsWithItsCommitOutlivesTheCrashOfItsNode() {
        router.executeRequest(writer, """
                CREATE PROCEDURE sell_seat()
                BEGIN
                    START TRANSACTION;
                    SAVEPOINT before_sale;
                    INSERT INTO sale (seat_id) VALUES (7);
                    COMMIT;
                END""");

        sendWithCrash(COM_QUERY, "CALL sell_seat()", false);

        assertThat(router.executeRequest(writer, SALE_QUERY)).containsExactly("1", "7");
    }

    private static String createInsert(int warningCount, int seatId) {
        return "INSERT IGNORE INTO sale VALUES " + "(1, 1), ".repeat(warningCount) + "(NULL, " + seatId + ")";
    }

    /** The router stores the outcome, and the response is lost. */
    private void sendWithCrash(int command, String argument, boolean isCommittedBeforeCrash) {
        SimulatedNode node = router.findNode(writer);
        int initialCount = pinAnswerCount;
        CompletableFuture<Response> response = ScriptedRouter.sendCommand(writer, command, argument);
        cluster.waitUntil(() -> pinAnswerCount > initialCount, () -> "the router has answered the PIN");
        if (isCommittedBeforeCrash) {
            var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).responses());
            cluster.runFor(Duration.ofMillis(20));
        }
        node.kill();

        assertThat(router.awaitResponse(response).errorNumber())
                .as("the error of the request")
                .isZero();
        assertThat(countRecoveredCommits()).isEqualTo(isCommittedBeforeCrash ? 1 : 0);
    }

    private long countRecoveredCommits() {
        return router.getStatus().counters().get(RouterCounter.RECOVERED_COMMITS);
    }

    private final class CountingSink extends ForwardingSink {
        CountingSink(FrameSink delegate) {
            super(delegate);
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            pinAnswerCount += type == FrameType.PINNED ? 1 : 0;
            delegate.sendFrame(type, streamId, bodyWriter);
        }
    }
}
