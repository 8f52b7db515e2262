package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The router answers a plain BEGIN itself, and the node executes it without a response. */
@Timeout(300)
class EarlyBeginTest {
    private static final String LIST_JOBS = "SELECT name FROM test.job ORDER BY name";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster, CorruptingSink::new);
    private final SimulatedClient client = router.openClient();
    private final SimulatedClient observer = router.openClient();

    private boolean corruptsBegin;

    @BeforeEach
    void createSchema() {
        router.executeRequest(client, """
                CREATE DATABASE test; CREATE TABLE test.job (name CHAR(1))""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "begin", "START TRANSACTION"})
    void beginNeedsNoNodeAndStillOpensTheTransaction(String statement) {
        assertThat(isAnsweredEarly(statement)).isTrue();

        assertThat(router.executeRequest(client, "SELECT ROW_COUNT()")).containsExactly("0");
        assertInsertIsRolledBack();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "SET autocommit = 0",
                "SET sql_mode = 'NO_BACKSLASH_ESCAPES'",
                "SET TRANSACTION READ ONLY",
                "LOCK TABLES test.job WRITE",
                "DO 1 / 0"
            })
    void sessionWithAnyOtherStateWaitsForItsNode(String earlierStatement) {
        router.executeRequest(client, earlierStatement);

        assertThat(isAnsweredEarly("BEGIN")).isFalse();
    }

    @Test
    void secondBeginCommitsTheFirstTransaction() {
        router.executeRequest(client, "BEGIN");
        router.executeRequest(client, "BEGIN");
        router.executeRequest(client, "INSERT INTO test.job VALUES ('a')");
        router.executeRequest(client, "BEGIN");
        router.executeRequest(client, "ROLLBACK");

        assertThat(router.executeRequest(observer, LIST_JOBS)).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void beginThatItsNodeHasMissedFollowsTheSession(int idleMillis) {
        ProcessFaults.pauseNode(router.findNode(client));
        router.executeRequest(client, "BEGIN");
        cluster.runFor(Duration.ofMillis(idleMillis));

        assertInsertIsRolledBack();
        assertThat(router.getFailoverMoveCount()).isPositive();
    }

    /** The request continues behind its commit, where a repeated BEGIN would leave the second row uncommitted. */
    @Test
    void recoveredCommitEndsTheTransaction() {
        int nodeId = router.findNode(client).getId();
        router.executeRequest(client, "BEGIN");

        String sql = "INSERT INTO test.job VALUES ('a'); COMMIT; INSERT INTO test.job VALUES ('b')";
        assertThat(router.sendWithLateResponse(client, nodeId, SimulatedClient.COM_QUERY, sql))
                .isZero();
        router.executeRequest(client, "ROLLBACK");

        assertThat(router.getStatus().counters().get(RouterCounter.RECOVERED_COMMITS))
                .isPositive();
        assertThat(router.executeRequest(observer, LIST_JOBS)).containsExactly("a", "b");
    }

    @Test
    void beginThatFailsOnTheNodeLetsNoStatementCommit() {
        corruptsBegin = true;

        assertThat(isAnsweredEarly("BEGIN")).isTrue();

        assertInsertIsRolledBack();
    }

    @Test
    void killQueryLeavesTheOpenedTransactionUsable() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        router.executeRequest(client, "BEGIN");

        router.executeRequest(observer, "KILL QUERY " + id);
        cluster.runFor(Duration.ofSeconds(2));

        assertInsertIsRolledBack();
    }

    private boolean isAnsweredEarly(String statement) {
        Runnable resume = router.stallChannels();
        var response = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, statement);
        cluster.runFor(Duration.ofMillis(20));
        boolean isAnswered = response.isDone();
        resume.run();
        assertThat(router.awaitResponse(response).errorNumber()).isZero();
        return isAnswered;
    }

    private void assertInsertIsRolledBack() {
        router.executeRequest(client, "INSERT INTO test.job VALUES ('a')");
        assertThat(router.executeRequest(observer, LIST_JOBS)).isEmpty();
        router.executeRequest(client, "ROLLBACK");
        assertThat(router.executeRequest(client, LIST_JOBS)).isEmpty();
    }

    /** Turns an answered BEGIN into a syntax error. */
    private final class CorruptingSink extends ForwardingSink {
        CorruptingSink(FrameSink delegate) {
            super(delegate);
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            delegate.sendFrame(
                    type,
                    streamId,
                    corruptsBegin && type == FrameType.ANSWERED_BEGIN
                            ? bodyWriter.andThen(body -> body.setByte(body.writerIndex() - 1, 'X'))
                            : bodyWriter);
        }
    }
}
