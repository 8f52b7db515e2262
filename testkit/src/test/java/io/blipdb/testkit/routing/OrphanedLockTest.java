package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.SimulatedClient.COM_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks that a routed session leaves on its previous node. All times are virtual. */
@Timeout(300)
class OrphanedLockTest {
    private static final String LOCK_QUERY = "SELECT id FROM shop.seat WHERE id = 1 FOR UPDATE SKIP LOCKED";

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);

    @BeforeEach
    void createSchema() {
        router.executeRequest(router.openClient(), """
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                INSERT INTO shop.seat VALUES (1)""");
    }

    /** The stalled store keeps the node from applying the grant before its pause. */
    @Test
    void movedAutocommitStatementGetsTheRowOfItsFirstAttempt() {
        SimulatedClient client = router.openClient();
        SimulatedNode node = router.findNode(client);
        long requestCount = countLockRequests(node);
        CompletableFuture<Response> read = ScriptedRouter.sendCommand(client, COM_QUERY, LOCK_QUERY);
        cluster.waitUntil(() -> countLockRequests(node) > requestCount, () -> "the node requests the lock");
        Runnable resume = ProcessFaults.stallDevice(node.getStoreDevice());
        cluster.runFor(Duration.ofMillis(20));
        router.pauseNode(node.getId(), Duration.ofSeconds(1));
        resume.run();

        assertThat(router.awaitResponse(read).values()).as("the free rows").containsExactly("1");
    }

    /** The first attempt locks the seat, and its response is lost. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DO 0                                       | CALL shop.hold_seat()
            SET autocommit = 0                         | CALL shop.hold_seat()
            BEGIN; %1$s                                | ROLLBACK; BEGIN; %1$s
            BEGIN; %1$s                                | ROLLBACK AND CHAIN; %1$s
            DO 0                                       | BEGIN; SELECT id INTO @id FROM shop.seat FOR UPDATE NOWAIT; ROLLBACK; BEGIN; %1$s
            """)
    void repeatedRequestThatBeginsATransactionGetsTheRowOfItsFirstAttempt(String preparation, String request) {
        SimulatedClient client = router.openClient();
        router.executeRequest(
                client, "CREATE PROCEDURE shop.hold_seat() BEGIN START TRANSACTION; " + LOCK_QUERY + "; END");
        router.executeRequest(client, preparation.formatted(LOCK_QUERY));
        SimulatedNode node = router.findNode(client);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).responses());

        CompletableFuture<Response> response =
                ScriptedRouter.sendCommand(client, COM_QUERY, request.formatted(LOCK_QUERY));
        cluster.runFor(Duration.ofMillis(30));
        var _ = ProcessFaults.pauseNode(node);

        assertThat(router.awaitResponse(response).errorNumber()).isZero();
        assertThat(response.join().values()).as("the free rows").containsExactly("1");
        assertThat(router.getFailoverMoveCount()).isPositive();
        router.executeRequest(client, "ROLLBACK");
        assertThat(router.executeRequest(client, LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    /** The first attempt is only queued at the move, and the row's holder commits before that wait is revoked. */
    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK; BEGIN; ", "ROLLBACK AND CHAIN; "})
    void repeatedRequestDoesNotQueueBehindItsFirstAttempt(String prefix) {
        String waitingQuery = "SELECT id FROM shop.seat WHERE id = 1 FOR UPDATE";
        SimulatedClient waiter = router.openClient();
        router.executeRequest(waiter, "INSERT INTO shop.seat VALUES (2); SET innodb_lock_wait_timeout = 2");
        SimulatedNode node = router.findNode(waiter);
        router.executeRequest(waiter, "BEGIN; SELECT id FROM shop.seat WHERE id = 2 FOR UPDATE");
        SimulatedClient holder = beginOnAnotherNode(node);
        router.executeRequest(holder, waitingQuery);
        CompletableFuture<Response> response = ScriptedRouter.sendCommand(waiter, COM_QUERY, prefix + waitingQuery);
        cluster.runFor(Duration.ofMillis(50));

        Runnable resume = ProcessFaults.pauseNode(node);
        long waitCount = countRowLockWaitsBeside(node);
        cluster.waitUntil(() -> countRowLockWaitsBeside(node) > waitCount, () -> "the repeated request is queued");
        router.executeRequest(holder, "COMMIT");
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        resume.run();

        assertThat(router.awaitResponse(response).errorNumber()).isZero();
        assertThat(response.join().values()).containsExactly("1");
    }

    /** Only the first attempt waits for the row, so no lock request of the second one takes that wait over. */
    @ParameterizedTest
    @ValueSource(strings = {"", "; COMMIT"})
    void repeatedRequestWithoutALockEndsTheWaitOfItsFirstAttempt(String suffix) {
        SimulatedClient waiter = router.openClient();
        SimulatedNode node = router.findNode(waiter);
        router.executeRequest(waiter, "SET transaction_isolation = 'READ-COMMITTED'; BEGIN");
        SimulatedClient holder = beginOnAnotherNode(node);
        router.executeRequest(holder, LOCK_QUERY);
        String request = "SELECT id FROM shop.seat WHERE id = IF(@@wsrep_node_name = 'node%d', 1, NULL) FOR UPDATE"
                .formatted(node.getId());
        CompletableFuture<Response> response = ScriptedRouter.sendCommand(waiter, COM_QUERY, request + suffix);
        cluster.runFor(Duration.ofMillis(50));

        var _ = ProcessFaults.pauseNode(node);
        assertThat(router.awaitResponse(response).errorNumber()).isZero();
        router.executeRequest(holder, "COMMIT");
        cluster.runFor(ScriptedRouter.BLIP_DURATION);

        assertThat(router.executeRequest(holder, LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    /** The stalled store hides the holder's lock from the dry run of the batch, and the denial from its node. */
    @Test
    void movedBatchHoldsNoLockBehindTheOneThatItAwaits() {
        String lockQuery = "SELECT id FROM shop.seat WHERE id = 3 FOR UPDATE";
        String firstDelete = "DELETE FROM shop.seat WHERE id = 1";
        String secondDelete = "DELETE FROM shop.seat WHERE id = 2";
        SimulatedClient client = router.openClient();
        router.executeRequest(client, "INSERT INTO shop.seat VALUES (2), (3)");
        SimulatedNode node = router.findNode(client);
        router.executeRequest(client, "BEGIN; " + lockQuery);
        SimulatedClient holder = beginOnAnotherNode(node);
        Runnable resume = ProcessFaults.stallDevice(node.getStoreDevice());
        router.executeRequest(holder, firstDelete);
        long requestCount = countLockRequests(node);
        CompletableFuture<Response> batch =
                ScriptedRouter.sendCommand(client, COM_QUERY, firstDelete + "; " + secondDelete);
        cluster.waitUntil(() -> countLockRequests(node) > requestCount, () -> "the node requests the locks");
        cluster.runFor(Duration.ofMillis(20));
        router.pauseNode(node.getId(), ScriptedRouter.BLIP_DURATION);
        resume.run();

        router.executeRequest(holder, secondDelete + "; COMMIT");
        assertThat(router.awaitResponse(batch).errorNumber()).isZero();
        assertThat(router.getFailoverMoveCount()).isPositive();
    }

    /** The request follows the fence in the log. Its node learns of neither the fence nor the move, and releases nothing. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                LOCK_QUERY,
                "SELECT id FROM shop.seat WHERE id = 1 FOR SHARE NOWAIT",
                "UPDATE shop.seat JOIN (" + LOCK_QUERY + ") AS free USING (id) SET seat.id = 1"
            })
    void lateLockRequestOfAMovedAutocommitStatementTakesNoLock(String statement) {
        SimulatedClient client = router.openClient();
        SimulatedNode node = router.findNode(client);
        long requestCount = countLockRequests(node);
        CompletableFuture<Response> response = ScriptedRouter.sendCommand(client, COM_QUERY, statement);
        Runnable resume = pauseBeforeLockBroadcast(node, requestCount);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).requests());
        assertThat(router.awaitResponse(response).errorNumber()).isZero();

        var _ = ProcessFaults.stallDevice(node.getStoreDevice());
        resume.run();
        cluster.runFor(ScriptedRouter.BLIP_DURATION);

        assertThat(router.executeRequest(client, LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    /** Without a delay, the client disconnects before the router has noticed the cut. */
    @ParameterizedTest
    @CsvSource({"BEGIN, 500", "BEGIN, 0", "START TRANSACTION WITH CONSISTENT SNAPSHOT, 500"})
    void disconnectDuringACutReleasesRowLocks(String begin, int delayMillis) {
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, begin + "; " + LOCK_QUERY);
        Runnable resume = ProcessFaults.stallDevice(
                cluster.getRoute(router.findNode(holder).getId()).requests());
        cluster.runFor(Duration.ofMillis(delayMillis));
        holder.disconnect();
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        resume.run();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(router.executeRequest(router.openClient(), LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    /** A replay would keep the locks for as long as its statements take. The INSERT makes a replay a counted mismatch. */
    @ParameterizedTest
    @ValueSource(strings = {"DO GET_LOCK('job', 0); BEGIN", "BEGIN; DO GET_LOCK('job', 0)"})
    void disconnectDuringACutReleasesLocksWithoutAReplay(String begin) {
        SimulatedClient holder = router.openClient();
        for (String statement : Splitter.on("; ").split(begin + "; " + LOCK_QUERY)) {
            router.executeRequest(holder, statement);
        }
        router.executeRequest(holder, "SELECT COUNT(*) FROM shop.seat");
        router.executeRequest(router.openClient(), "INSERT INTO shop.seat VALUES (2)");
        SimulatedNode node = router.findNode(holder);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).requests());
        holder.disconnect();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(countReplayMismatches()).as("the replays of the count").isZero();
        SimulatedClient other = router.openClient();
        assertThat(router.executeRequest(other, LOCK_QUERY)).as("the free rows").containsExactly("1");
        assertThat(router.executeRequest(other, "SELECT IS_FREE_LOCK('job')")).containsExactly("1");
    }

    @Test
    void disconnectReleasesTheRowLockOfALostResponse() {
        SimulatedClient holder = router.openClient();
        SimulatedNode node = router.findNode(holder);
        router.executeRequest(holder, "BEGIN");
        long requestCount = countLockRequests(node);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).responses());
        var _ = ScriptedRouter.sendCommand(holder, COM_QUERY, LOCK_QUERY);
        cluster.waitUntil(() -> countLockRequests(node) > requestCount, () -> "the node requests the lock");
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).requests());
        holder.disconnect();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(router.executeRequest(router.openClient(), LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    /** The client may act on its lock until it is told of the abort, however often its session moves. */
    @Test
    void abortedTransactionKeepsItsLocksUntilItsError() {
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, "START TRANSACTION WITH CONSISTENT SNAPSHOT; " + LOCK_QUERY);
        router.findNode(holder).kill();
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        Runnable resume = ProcessFaults.stallDevice(
                cluster.getRoute(router.findNode(holder).getId()).responses());
        cluster.runFor(ScriptedRouter.BLIP_DURATION);
        resume.run();
        SimulatedClient other = router.openClient();
        assertThat(router.executeRequest(other, LOCK_QUERY)).isEmpty();

        assertThat(router.tryRequest(holder, "COMMIT").errorNumber()).isEqualTo(1213);
        assertThat(router.executeRequest(other, LOCK_QUERY)).as("the free rows").containsExactly("1");
    }

    @Test
    void rollbackAfterACrashReleasesTheLocksOfAnUnmovableTransaction() {
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, "START TRANSACTION WITH CONSISTENT SNAPSHOT; " + LOCK_QUERY);
        router.findNode(holder).kill();
        router.executeRequest(holder, "ROLLBACK");

        assertThat(router.executeRequest(holder, LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    @Test
    void stopOfTheRouterReleasesRowLocks() {
        var stoppedRouter = new ScriptedRouter("stopped", cluster);
        stoppedRouter.executeRequest(stoppedRouter.openClient(), "BEGIN; " + LOCK_QUERY);
        stoppedRouter.stop();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(router.executeRequest(router.openClient(), LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    @Test
    void stopOfTheRouterDuringACutReleasesRowLocks() {
        var stoppedRouter = new ScriptedRouter("stopped", cluster);
        SimulatedClient holder = stoppedRouter.openClient();
        stoppedRouter.executeRequest(holder, "BEGIN; " + LOCK_QUERY);
        var _ = ProcessFaults.stallDevice(
                cluster.getRoute(stoppedRouter.findNode(holder).getId()).requests());
        stoppedRouter.stop();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(router.executeRequest(router.openClient(), LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
    }

    @Test
    void evictionReleasesTheNamedLockOfAnUnmovableSession() {
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, "LOCK TABLES shop.seat READ; DO GET_LOCK('job', 0)");
        router.findNode(holder).kill();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(router.executeRequest(router.openClient(), "SELECT IS_FREE_LOCK('job')"))
                .as("IS_FREE_LOCK")
                .containsExactly("1");
    }

    /** The node may still commit for the session, so only its eviction or the node itself can release the named lock. */
    @Test
    void namedLockOfAClosedSessionStaysWhileItsNodeIsPaused() {
        SimulatedClient holder = router.openClient();
        SimulatedNode node = router.findNode(holder);
        startPinnedRequest(holder);
        Runnable resume = ProcessFaults.pauseNode(node);
        holder.disconnect();
        cluster.runFor(Duration.ofSeconds(5));
        SimulatedClient other = router.openClient();
        assertThat(router.executeRequest(other, "SELECT IS_FREE_LOCK('job')")).containsExactly("0");

        resume.run();
        cluster.runFor(Duration.ofSeconds(1));
        assertNamedLockIsReleased();
    }

    /** The node has a movable session as of its latest response, and learns only of the fence. */
    @Test
    void disconnectDuringACutReleasesTheLocksOfAPinnedSession() {
        SimulatedClient holder = router.openClient();
        SimulatedNode node = router.findNode(holder);
        startPinnedRequest(holder);
        var _ = ProcessFaults.stallDevice(cluster.getRoute(node.getId()).requests());
        holder.disconnect();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(router.executeRequest(router.openClient(), LOCK_QUERY))
                .as("the free rows")
                .containsExactly("1");
        assertNamedLockIsReleased();
    }

    @Test
    void restartReleasesOnlyTheRowLocksOfAnUnmovableSession() {
        router.executeRequest(router.openClient(), "INSERT INTO shop.seat VALUES (2)");
        SimulatedClient holder = router.openClient();
        SimulatedNode node = router.findNode(holder);
        router.executeRequest(holder, "CREATE TEMPORARY TABLE shop.cart (id INT); BEGIN; COMMIT; BEGIN; " + LOCK_QUERY);
        router.executeRequest(router.openClient(), "BEGIN; SELECT id FROM shop.seat WHERE id = 2 FOR UPDATE");
        node.kill();
        cluster.getNodes().startNode(node);
        cluster.waitUntil(node::isPrimary, () -> "the node has returned");
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(holder.isClosed()).as("the session is closed").isTrue();
        assertThat(router.executeRequest(router.openClient(), "SELECT id FROM shop.seat FOR UPDATE SKIP LOCKED"))
                .as("the free rows")
                .containsExactly("1");
    }

    /** No fence covers the commit of such a session, which follows the release of its row lock in the log. */
    @Test
    void lateCommitOfAClosedUnmovableSessionFails() {
        SimulatedClient holder = router.openClient();
        SimulatedNode node = router.findNode(holder);
        router.executeRequest(holder, "CREATE TEMPORARY TABLE shop.cart (id INT); BEGIN; " + LOCK_QUERY);
        router.executeRequest(holder, "INSERT INTO shop.seat VALUES (2)");
        Runnable resume = ProcessFaults.pauseNode(node);
        var _ = ScriptedRouter.sendCommand(holder, COM_QUERY, "COMMIT");
        holder.disconnect();
        cluster.runFor(Duration.ofSeconds(2));
        SimulatedClient other = router.openClient();
        assertThat(router.executeRequest(other, LOCK_QUERY)).as("the free rows").containsExactly("1");

        resume.run();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(router.executeRequest(other, "SELECT id FROM shop.seat")).containsExactly("1");
    }

    private SimulatedClient beginOnAnotherNode(SimulatedNode excludedNode) {
        SimulatedClient client = Stream.generate(router::openClient)
                .filter(opened -> router.findNode(opened).getId() != excludedNode.getId())
                .findFirst()
                .orElseThrow();
        router.executeRequest(client, "BEGIN");
        return client;
    }

    /** Leaves {@code holder} with a named lock and a row lock, in the wait for another named lock. */
    private void startPinnedRequest(SimulatedClient holder) {
        router.executeRequest(router.openClient(), "DO GET_LOCK('held', 0)");
        router.executeRequest(holder, "DO GET_LOCK('job', 0)");
        router.executeRequest(holder, "BEGIN; " + LOCK_QUERY);
        var _ = ScriptedRouter.sendCommand(holder, COM_QUERY, "DO GET_LOCK('held', -1)");
        cluster.runFor(Duration.ofMillis(100));
    }

    /** Named locks are released in real time, on a thread that the simulation does not schedule. */
    private void assertNamedLockIsReleased() {
        SimulatedClient other = router.openClient();
        assertThat(router.executeRequest(other, "SELECT GET_LOCK('job', 3)")).containsExactly("1");
    }

    /** The steps are shorter than the delay between a lock request and its broadcast. */
    private Runnable pauseBeforeLockBroadcast(SimulatedNode node, long initialRequestCount) {
        for (int stepCount = 0; countLockRequests(node) == initialRequestCount; stepCount++) {
            assertThat(stepCount).as("the steps until the lock request").isLessThan(100_000);
            scheduler.runFor(Duration.ofNanos(1000));
            cluster.getProcess(node.getId()).waitForWorkers();
        }
        return ProcessFaults.pauseNode(node);
    }

    private long countReplayMismatches() {
        return IntStream.range(0, 3)
                .mapToObj(nodeId -> cluster.getProcess(nodeId).getEngine().getStatusVariables())
                .mapToLong(status -> Long.parseLong(status.get("blipdb_replay_mismatches")))
                .sum();
    }

    private long countRowLockWaitsBeside(SimulatedNode excludedNode) {
        return cluster.getNodes().getNodes().stream()
                .filter(node -> node.getId() != excludedNode.getId())
                .mapToLong(node -> getCounter(node, "row_lock_waits"))
                .sum();
    }

    private static long countLockRequests(SimulatedNode node) {
        return getCounter(node, "cluster_lock_requests");
    }

    private static long getCounter(SimulatedNode node, String name) {
        return node.getProcess().getTransactionManager().getStatus().counters().getOrDefault(name, 0L);
    }
}
