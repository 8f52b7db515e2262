package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A routed transaction with writes or row locks, during a fault of its node. All times are virtual. */
@Timeout(300)
class LockHolderMoveTest {
    private static final int NODE_COUNT = 3;
    private static final String LOCK_QUERY = "SELECT id FROM seat WHERE id = 1 FOR UPDATE";
    private static final String PLAIN_QUERY = "SELECT id FROM job";
    private static final String INSERT_STATEMENT = "INSERT INTO job VALUES ()";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(NODE_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient holder = router.openClient();
    private final SimulatedClient other = router.openClient();
    private final int nodeId;

    LockHolderMoveTest() {
        router.executeRequest(other, """
                CREATE DATABASE shop; USE shop; SET innodb_lock_wait_timeout = 3;
                CREATE TABLE seat (id INT PRIMARY KEY, status INT, KEY (status));
                CREATE TABLE job (id INT AUTO_INCREMENT PRIMARY KEY);
                INSERT INTO seat VALUES (1, 0), (2, 0)""");
        router.executeRequest(holder, "USE shop; SET transaction_isolation = 'REPEATABLE-READ'");
        nodeId = findNodeId();
    }

    @ParameterizedTest
    @CsvSource({INSERT_STATEMENT + ", 500", INSERT_STATEMENT + ", 8000", "LOCK TABLES job WRITE, 500"})
    void holderWhoseReplayDiffersKeepsItsLockAndCommits(String otherRequest, int pauseMillis) {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, otherRequest);

        router.pauseNode(nodeId, Duration.ofMillis(pauseMillis));

        router.executeRequest(other, "UNLOCK TABLES");
        assertLockLastsUntilCommit();
    }

    @Test
    void writerWithoutLocksWhoseReplayDiffersCommits() {
        beginTransaction(INSERT_STATEMENT, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);
        Runnable resume = pauseNode();
        CompletableFuture<Response> commit = ScriptedRouter.sendCommand(holder, COM_QUERY, "COMMIT");
        cluster.runFor(BLIP_DURATION);
        resume.run();

        assertThat(router.awaitResponse(commit).errorNumber()).isZero();
        assertThat(router.executeRequest(other, PLAIN_QUERY)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOCK_QUERY,
                LOCK_QUERY + " NOWAIT",
                "SELECT id FROM seat WHERE status = 0 LIMIT 1 FOR UPDATE SKIP LOCKED",
                "SELECT id FROM seat FOR SHARE",
                "UPDATE seat SET status = status + 1 WHERE id = 1; INSERT INTO seat VALUES (3, 0)",
                "INSERT INTO seat VALUES (1, 0) ON DUPLICATE KEY UPDATE status = 7",
                INSERT_STATEMENT + "; DELETE FROM seat WHERE status = 0"
            })
    void holderWhoseReplayMatchesMovesWithItsLock(String request) {
        beginTransaction(request);

        router.pauseNode(nodeId, BLIP_DURATION);

        assertThat(findNodeId()).isNotEqualTo(nodeId);
        assertLockLastsUntilCommit();
    }

    @ParameterizedTest
    @CsvSource({LOCK_QUERY + ", COMMIT, 1", LOCK_QUERY + ", ROLLBACK, 0", "DO 1, COMMIT, 1"})
    void endedTransactionDoesNotWaitForItsNode(String firstStatement, String lastStatement, int expectedRowCount) {
        beginTransaction(firstStatement, INSERT_STATEMENT);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());

        CompletableFuture<Response> end = ScriptedRouter.sendCommand(holder, COM_QUERY, lastStatement);
        cluster.runFor(BLIP_DURATION);

        assertThat(end).isCompletedWithValueMatching(response -> response.errorNumber() == 0);
        assertThat(router.executeRequest(holder, PLAIN_QUERY)).hasSize(expectedRowCount);
    }

    @Test
    void holderWhoseReplayDiffersKeepsItsNamedLockBeyondAnEviction() {
        beginTransaction("DO GET_LOCK('job', 0)", LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        var _ = pauseNode();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(router.executeRequest(other, "SELECT GET_LOCK('job', 0)")).containsExactly("0");
        assertThat(router.tryRequest(holder, "COMMIT").errorNumber()).isEqualTo(1213);
    }

    /** After a cut of 7 s, TCP's exponential backoff delays the next retransmission until about 13 s. */
    @Test
    void holderWhoseReplayDiffersOutlastsTheRetransmissionDelay() {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);
        var otherRouter = new ScriptedRouter("other", cluster);
        CompletableFuture<Response> wait =
                ScriptedRouter.sendCommand(otherRouter.openClient(), COM_QUERY, "USE shop; BEGIN; " + LOCK_QUERY);

        Runnable resume = router.stallChannels();
        cluster.runFor(Duration.ofSeconds(13));
        resume.run();

        assertThat(wait).isNotDone();
        router.executeRequest(holder, "UPDATE seat SET status = 9 WHERE id = 1; COMMIT");
        assertThat(otherRouter.awaitResponse(wait).errorNumber()).isZero();
    }

    /** The transaction has had no response from its second node. A crash causes no probe, unlike a pause. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleHolderWhoseReplayDiffersOutlastsTheRetransmissionDelayAfterAMove(boolean isCrash) {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        if (isCrash) {
            cluster.getNodes().getNode(nodeId).kill();
            cluster.runFor(BLIP_DURATION);
        } else {
            router.pauseNode(nodeId, BLIP_DURATION);
        }
        router.executeRequest(other, INSERT_STATEMENT);
        assertThat(router.getFailoverMoveCount()).isPositive();

        Runnable resume = router.stallChannels();
        cluster.runFor(Duration.ofSeconds(13));
        resume.run();

        assertLockLastsUntilCommit();
    }

    @Test
    void holderLeavesAChannelThatStaysSilentAfterAReconnection() {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        var _ = router.stallChannels();
        CompletableFuture<Response> commit = ScriptedRouter.sendCommand(holder, COM_QUERY, "COMMIT");
        cluster.runFor(Duration.ofSeconds(21));

        assertThat(commit).isCompletedWithValueMatching(response -> response.errorNumber() == 1213);
    }

    @Test
    void holderWhoseReplayDiffersWaitsWhileItsNodeAnswersAsPrimary() {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        Runnable healAction = cluster.getNodes()
                .getContext()
                .network()
                .impairLinks(
                        (senderId, receiverId) -> senderId == nodeId || receiverId == nodeId,
                        link -> link.dropPackets(100));
        cluster.runFor(Duration.ofMillis(9300));
        healAction.run();

        assertLockLastsUntilCommit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namedLockOutlastsAnEvictionDuringAPauseOfTheRouter(boolean isNodeResumed) throws InterruptedException {
        beginTransaction("DO GET_LOCK('job', 0)", LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);
        Runnable resumeNode = pauseNode();
        cluster.runFor(Duration.ofSeconds(8));
        Runnable resumeRouter = router.pause();
        cluster.runFor(Duration.ofSeconds(4));
        if (isNodeResumed) {
            resumeNode.run();
            // The node reconciles its named locks every 250 ms of real time.
            for (int index = 0; index < 10; index++) {
                cluster.runFor(Duration.ofMillis(300));
                Thread.sleep(100);
            }
        }

        var otherRouter = new ScriptedRouter("other", cluster);
        assertThat(otherRouter.executeRequest(otherRouter.openClient(), "SELECT IS_FREE_LOCK('job')"))
                .containsExactly("0");
        resumeRouter.run();
        assertThat(router.tryRequest(holder, "COMMIT").errorNumber()).isEqualTo(1213);
        assertThat(router.executeRequest(holder, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    /** The delays cover the wait for the fence and the takeover. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10})
    void disconnectDuringAMoveReleasesRowLocks(int delayMillis) {
        other.disconnect();
        beginTransaction(LOCK_QUERY);
        Runnable resume = pauseNode();
        long moveCount = router.getFailoverMoveCount();
        var _ = ScriptedRouter.sendCommand(holder, COM_QUERY, PLAIN_QUERY);
        cluster.waitUntil(() -> router.getFailoverMoveCount() > moveCount, () -> "the session leaves its node");
        cluster.runFor(Duration.ofMillis(delayMillis));
        holder.disconnect();
        resume.run();

        assertThat(router.executeRequest(
                        router.openClient(), "USE shop; SET innodb_lock_wait_timeout = 3; BEGIN; " + LOCK_QUERY))
                .containsExactly("1");
    }

    @Test
    void namedLockOfARemovedMemberAwaitsItsTakeover() {
        beginTransaction("DO GET_LOCK('job', 0)", PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);
        // The router never learns that the node has dropped the session.
        var _ = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        List<Member> remainingMembers = cluster.getNodes().findConfiguredMembers().stream()
                .filter(member -> member.id() != nodeId)
                .toList();
        var peer = cluster.getNodes().getNode((nodeId + 1) % NODE_COUNT).getProcess();

        CompletableFuture<Void> removal = peer.getGroup().reconfigure(remainingMembers);
        cluster.waitUntil(
                () -> removal.isDone() && !peer.getTransactionManager().isMemberInView(nodeId),
                () -> "node " + nodeId + " has left the view");

        assertThat(router.executeRequest(other, "SELECT GET_LOCK('job', 0)")).containsExactly("0");
        // After the silence timeout, a running router would resume the session and take the lock over.
        var _ = router.pause();
        var otherRouter = new ScriptedRouter("other", cluster);
        cluster.runFor(Duration.ofSeconds(11));
        assertThat(otherRouter.executeRequest(otherRouter.openClient(), "SELECT GET_LOCK('job', 0)"))
                .containsExactly("1");
    }

    /** A previous node that is running keeps the named locks for only 10 s. */
    @Test
    void writerLeavesTheSilentTargetOfItsMoveWithinTheTakeoverTimeout() {
        beginTransaction("DO GET_LOCK('job', 0)", LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        moveToStalledChannel();
        CompletableFuture<Response> commit = ScriptedRouter.sendCommand(holder, COM_QUERY, "COMMIT");
        cluster.runFor(Duration.ofMillis(9800));

        assertThat(commit).isCompletedWithValueMatching(response -> response.errorNumber() == 1213);
        assertThat(router.executeRequest(holder, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    @Test
    void readerKeepsItsNamedLockIfTheTargetOfItsMoveIsSilent() {
        router.executeRequest(holder, "DO GET_LOCK('job', 0)");
        beginTransaction(PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        moveToStalledChannel();
        cluster.runFor(Duration.ofSeconds(25));

        assertThat(router.executeRequest(other, "SELECT IS_FREE_LOCK('job')"))
                .as("IS_FREE_LOCK")
                .containsExactly("0");
    }

    /** The node closes a channel that has been silent for 120 s. */
    @ParameterizedTest
    @ValueSource(ints = {0, 125})
    void killEndsASessionThatHasLostItsRowLocksDuringAPauseOfTheRouter(int delaySeconds) {
        String connectionId =
                router.executeRequest(holder, "SELECT CONNECTION_ID()").getFirst();
        beginTransaction(LOCK_QUERY);
        Runnable resume = router.pause();
        var otherRouter = new ScriptedRouter("other", cluster);
        SimulatedClient waiter = otherRouter.openClient();
        otherRouter.executeRequest(waiter, "USE shop; " + LOCK_QUERY);
        cluster.runFor(Duration.ofSeconds(delaySeconds));

        assertThat(otherRouter.tryRequest(waiter, "KILL " + connectionId).errorNumber())
                .isIn(0, 1094);
        resume.run();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(holder.isClosed()).as("the killed connection is closed").isTrue();
    }

    @Test
    void namedLockOutlastsTheLossOfRowLocksDuringAPauseOfTheRouter() throws InterruptedException {
        beginTransaction("DO GET_LOCK('job', 0)", LOCK_QUERY);
        Runnable resume = router.pause();
        var otherRouter = new ScriptedRouter("other", cluster);
        SimulatedClient waiter = otherRouter.openClient();
        otherRouter.executeRequest(waiter, "USE shop; " + LOCK_QUERY);

        // NamedLockService measures its takeover timeout of 10 s in real time.
        for (int index = 0; index < 30; index++) {
            assertThat(otherRouter.executeRequest(waiter, "SELECT IS_FREE_LOCK('job')"))
                    .as("IS_FREE_LOCK")
                    .containsExactly("0");
            Thread.sleep(1000);
        }

        resume.run();
        assertThat(router.tryRequest(holder, "COMMIT").errorNumber()).isEqualTo(1213);
        assertThat(router.executeRequest(holder, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    /** After a cut of 7 s, a second one that drops the retransmission at 13 s delays the next until about 26 s. */
    @Test
    @ExpectedFailure(issue = "repeated_cut_fails_routed_writer", message = "the error of the commit.*but was: 1213")
    void holderWhoseReplayDiffersOutlastsTwoRetransmissionDelays() {
        beginTransaction(LOCK_QUERY, PLAIN_QUERY);
        router.executeRequest(other, INSERT_STATEMENT);

        Runnable resume = router.stallChannels();
        cluster.runFor(Duration.ofSeconds(26));
        resume.run();

        assertThat(router.tryRequest(holder, "COMMIT").errorNumber())
                .as("the error of the commit")
                .isZero();
    }

    /** Kills the node of {@code holder}, whose resumption then never arrives. Later channels work. */
    private void moveToStalledChannel() {
        cluster.getNodes().getNode(nodeId).kill();
        var _ = router.stallChannels(SimulatedChannel::isNodeRunning);
        cluster.runFor(Duration.ofMillis(50));
    }

    private void beginTransaction(String... statements) {
        router.executeRequest(holder, "BEGIN; " + String.join("; ", statements));
    }

    private Runnable pauseNode() {
        return ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
    }

    private void assertLockLastsUntilCommit() {
        assertThat(router.tryRequest(other, LOCK_QUERY + " NOWAIT").errorNumber())
                .isEqualTo(3572);
        router.executeRequest(holder, "UPDATE seat SET status = 9 WHERE id = 1; COMMIT");
        router.executeRequest(other, LOCK_QUERY + " NOWAIT");
    }

    private int findNodeId() {
        String name = router.executeRequest(holder, "SELECT @@wsrep_node_name").getFirst();
        return Integer.parseInt(name.substring("node".length()));
    }
}
