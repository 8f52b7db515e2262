package io.blipdb.testkit.routing;

import static io.blipdb.testkit.routing.ScriptedRouter.BLIP_DURATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.blipdb.sql.session.RegistrationKiller;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One routed session, and one fault of its node or route at a chosen moment. */
@Timeout(300)
class SessionMoveFaultTest {
    private static final int MEMBER_COUNT = 3;
    private static final int COM_RESET_CONNECTION = 0x1F;

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(MEMBER_COUNT), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient client = router.openClient();

    SessionMoveFaultTest() {
        router.executeRequest(client, """
                CREATE DATABASE test; USE test;
                CREATE TABLE job (id INT PRIMARY KEY, status INT); INSERT INTO job VALUES (1, 0)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO GET_LOCK('job', 0); BEGIN; SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); SELECT id FROM job",
                "BEGIN; SELECT GET_LOCK('job', 0); UPDATE job SET status = 1"
            })
    void idleHolderKeepsItsNamedLockBeyondTheEvictionOfItsNode(String sql) {
        router.executeRequest(client, sql);
        int nodeId = findClientNodeId();
        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        SimulatedNode peer = cluster.getNodes().getNode((nodeId + 1) % MEMBER_COUNT);
        cluster.waitUntil(
                () -> !peer.getProcess().getTransactionManager().isMemberInView(nodeId), () -> "the node is evicted");

        List<String> otherResult = router.executeRequest(router.openClient(), "SELECT GET_LOCK('job', 0)");
        resume.run();

        assertThat(otherResult).containsExactly("0");
        assertThat(router.executeRequest(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IS_FREE_LOCK('job'); SELECT GET_LOCK('job', 0); SELECT IS_FREE_LOCK('job')",
                "SELECT IF(IS_USED_LOCK('job') = CONNECTION_ID(), -1, GET_LOCK('job', 0)), IS_USED_LOCK('job')"
            })
    void replayIgnoresALockThatTheSessionTookLater(String sql) {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); " + sql);
        int nodeId = findClientNodeId();
        router.pauseNode(nodeId, BLIP_DURATION);

        assertThat(router.executeRequest(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()"))
                .containsExactly("1");
    }

    @Test
    void replayDiffersIfAnotherSessionHasTakenTheLock() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); SELECT IS_FREE_LOCK('job')");
        int nodeId = findClientNodeId();
        router.executeRequest(openClientOnAnotherNode(nodeId), "DO GET_LOCK('job', 0)");
        cluster.getNodes().getNode(nodeId).kill();

        assertThat(router.tryRequest(client, "COMMIT").errorNumber()).isEqualTo(1213);
    }

    @Test
    void namedLockSurvivesALateResponseAfterWhichItsHolderCannotMove() {
        router.executeRequest(client, "DO GET_LOCK('job', 0)");

        assertThat(router.sendWithLateResponse(
                        client,
                        findClientNodeId(),
                        SimulatedClient.COM_QUERY,
                        "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
                .isZero();
        assertThat(router.executeRequest(client, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }

    @Test
    void resetOfANamedLockHolderSurvivesALateResponse() {
        router.executeRequest(client, "DO GET_LOCK('job', 0)");

        assertThat(router.sendWithLateResponse(client, findClientNodeId(), COM_RESET_CONNECTION, ""))
                .isZero();
        assertThat(router.executeRequest(router.openClient(), "SELECT GET_LOCK('job', -1)"))
                .containsExactly("1");
    }

    @Test
    void variableKeepsItsReplayedValueAtTheNextMove() {
        router.executeRequest(
                client, "BEGIN; SELECT status INTO @status FROM job WHERE id = 1; INSERT INTO job VALUES (2, 0)");
        int firstNodeId = findClientNodeId();
        SimulatedClient other = router.openClient();
        router.executeRequest(other, "UPDATE test.job SET status = 7 WHERE id = 1");
        other.disconnect();
        router.pauseNode(firstNodeId, BLIP_DURATION);
        assertThat(router.executeRequest(client, "COMMIT; SELECT @status")).containsExactly("7");

        router.pauseNode(findClientNodeId(), BLIP_DURATION);
        assertThat(router.executeRequest(client, "SELECT @status")).containsExactly("7");
    }

    @Test
    void repeatedRequestTakesOverTheRowLockOfALateResponse() {
        router.executeRequest(client, "BEGIN");
        String query = "SELECT id FROM test.job WHERE id = 1 FOR UPDATE SKIP LOCKED";

        assertThat(router.sendWithLateResponse(client, findClientNodeId(), SimulatedClient.COM_QUERY, query))
                .isZero();
        assertThat(router.executeRequest(client, query + "; COMMIT")).containsExactly("1");
        assertThat(router.executeRequest(router.openClient(), "BEGIN; " + query))
                .containsExactly("1");
    }

    @Test
    void sessionThatLoggedInDuringABlipOutlivesItsNode() {
        client.disconnect();
        for (int nodeId : List.of(1, 2)) {
            scheduler.scheduleAfter(
                    BLIP_DURATION.toNanos(),
                    ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId)));
        }
        SimulatedClient newClient = router.openClient();
        cluster.runFor(BLIP_DURATION.multipliedBy(2));
        router.executeRequest(newClient, "BEGIN; INSERT INTO test.job VALUES (2, 0)");

        cluster.getNodes().getNode(findClientNodeId()).kill();

        assertThat(router.tryRequest(newClient, "COMMIT").errorNumber()).isZero();
    }

    /** Each node pauses for 150 ms in 2 s, so a direct connection would have its answer after about 3 s. */
    @Test
    void longRequestIsAnsweredWhileTheNodesPauseInTurn() {
        router.executeRequest(router.openClient(), "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> update = ScriptedRouter.sendCommand(
                router.openClient(),
                SimulatedClient.COM_QUERY,
                "SET innodb_lock_wait_timeout = 3; UPDATE test.job SET status = 0");
        for (int index = 0; index < 31 && !update.isDone(); index++) {
            router.pauseNode(index % MEMBER_COUNT, Duration.ofMillis(150));
        }

        assertThat(update.isDone()).as("answered within 20 s").isTrue();
    }

    /** The blip brings more sessions to one node than the 1,000 that it admits, and idle ones never leave. */
    @Test
    void loginsSucceedAfterABlipWhileTheClusterHasCapacity() {
        for (int routerIndex = 0; routerIndex < 11; routerIndex++) {
            var otherRouter = new ScriptedRouter("router" + routerIndex, cluster);
            for (int index = 0; index < 100; index++) {
                var _ = otherRouter.openClient();
            }
        }
        List<Runnable> repairs = Stream.of(1, 2)
                .map(nodeId ->
                        ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses()))
                .toList();
        cluster.runFor(Duration.ofMillis(500));
        repairs.forEach(Runnable::run);
        cluster.runFor(Duration.ofSeconds(5));

        assertThatCode(() -> Stream.generate(router::openClient).limit(50).toList())
                .as("the logins after the blip")
                .doesNotThrowAnyException();
    }

    @Test
    void requestThatEndsATransactionSurvivesALateResponse() {
        router.executeRequest(client, "BEGIN; UPDATE job SET status = 1 WHERE id = 1");

        assertThat(router.sendWithLateResponse(
                        client, findClientNodeId(), SimulatedClient.COM_QUERY, "SET @cart = 1; ROLLBACK"))
                .isZero();
        assertThat(router.executeRequest(client, "SELECT @cart; SELECT status FROM job FOR UPDATE NOWAIT"))
                .containsExactly("1", "0");
    }

    @Test
    void chainedRollbackKeepsTheIsolationLevelAfterALateResponse() {
        router.executeRequest(client, """
                SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; UPDATE job SET status = 1 WHERE id = 1""");

        assertThat(router.sendWithLateResponse(
                        client,
                        findClientNodeId(),
                        SimulatedClient.COM_QUERY,
                        "INSERT INTO job VALUES (2, 0); ROLLBACK AND CHAIN; SELECT * FROM job"))
                .isZero();
        router.executeRequest(router.openClient(), "UPDATE test.job SET status = status + 7");
        assertThat(router.executeRequest(client, "SELECT status FROM job")).containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource({"SERIALIZABLE, id", "REPEATABLE READ, id", "READ COMMITTED, id", "SERIALIZABLE, status"})
    void movedWorkerKeepsItsJobAlthoughAnEarlierOneHasAppeared(String level, String order) {
        String query = "SELECT id FROM job ORDER BY " + order + " LIMIT 1 FOR UPDATE SKIP LOCKED";
        router.executeRequest(client, "CREATE INDEX by_status ON job (status)");
        router.executeRequest(client, "SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN");
        assertThat(router.executeRequest(client, query)).containsExactly("1");
        int nodeId = findClientNodeId();
        router.executeRequest(router.openClient(), "INSERT INTO test.job VALUES (0, -1)");
        router.pauseNode(nodeId, BLIP_DURATION);

        assertThat(router.executeRequest(client, "DELETE FROM job WHERE id = 1; COMMIT; BEGIN; " + query))
                .containsExactly("0");
    }

    @Test
    void movedWorkerLocksFurtherJobs() {
        String query = "SELECT id FROM job WHERE status = 0 LIMIT 1 FOR UPDATE SKIP LOCKED";
        router.executeRequest(client, "INSERT INTO job VALUES (2, 0)");
        router.executeRequest(client, "BEGIN; " + query + "; UPDATE job SET status = 1 WHERE id = 1");
        router.pauseNode(findClientNodeId(), BLIP_DURATION);

        assertThat(router.executeRequest(client, query + "; COMMIT")).containsExactly("2");
    }

    /** The long literal leaves the record 48 kB, so that a thousand recorded calls would overflow it. */
    @ParameterizedTest
    @ValueSource(strings = {"job", "held", "foreign"})
    void transactionWithManyLockTestsOutlivesItsNode(String name) {
        router.executeRequest(client, "DO GET_LOCK('held', 0); BEGIN; INSERT INTO job VALUES (2, 0)");
        router.executeRequest(client, "DO '" + "x".repeat(1_000_000) + "'");
        int nodeId = findClientNodeId();
        SimulatedClient other = openClientOnAnotherNode(nodeId);
        router.executeRequest(other, "DO GET_LOCK('foreign', 0)");
        router.executeRequest(client, """
                WITH RECURSIVE item (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM item WHERE id < 1000)
                SELECT SUM(IS_FREE_LOCK('%s')), SUM(IS_FREE_LOCK(CONCAT('item', id))) FROM item""".formatted(name));
        cluster.getNodes().getNode(nodeId).kill();

        assertThat(router.executeRequest(client, "COMMIT; SELECT COUNT(*) FROM job"))
                .containsExactly("2");
    }

    @Test
    void replayRepeatsTheEarlierHolderOfALockThatTheSessionTookLater() {
        int nodeId = findClientNodeId();
        SimulatedClient other = openClientOnAnotherNode(nodeId);
        router.executeRequest(other, "DO GET_LOCK('job', 0)");
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); SELECT IS_USED_LOCK('job')");
        router.executeRequest(other, "DO RELEASE_LOCK('job')");
        router.executeRequest(client, "SELECT GET_LOCK('job', 0), IS_USED_LOCK('job')");
        cluster.getNodes().getNode(nodeId).kill();

        assertThat(router.executeRequest(client, "COMMIT; SELECT RELEASE_ALL_LOCKS()"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SET GLOBAL long_query_time = 5",
                "SET autocommit = 0; UPDATE job SET status = 1; DO RELEASE_LOCK('other')",
                "START TRANSACTION WITH CONSISTENT SNAPSHOT"
            })
    void sessionWhoseTransactionCannotBeReplayedOutlivesItsNode(String sql) {
        router.executeRequest(client, "DO GET_LOCK('job', 0); " + sql);
        router.executeRequest(client, "INSERT INTO job VALUES (2, 0); SET @cart = 7");
        cluster.getNodes().getNode(findClientNodeId()).kill();
        cluster.runFor(BLIP_DURATION);

        assertThat(router.tryRequest(client, "COMMIT").errorNumber()).isEqualTo(1213);
        assertThat(router.executeRequest(client, "SELECT @cart; SELECT COUNT(*) FROM job; SELECT RELEASE_LOCK('job')"))
                .containsExactly("7", "1", "1");
    }

    @Test
    void transactionThatCannotBeReplayedCommitsAfterABlip() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); DO RELEASE_LOCK('job')");
        router.pauseNode(findClientNodeId(), BLIP_DURATION);

        assertThat(router.executeRequest(client, "COMMIT; SELECT COUNT(*) FROM job"))
                .containsExactly("2");
    }

    @Test
    void transactionThatCannotBeReplayedLeavesANodeWithoutAQuorum() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); DO RELEASE_LOCK('job')");
        var _ = new NetworkFaults(cluster.getNodes())
                .isolateNode(cluster.getNodes().getNode(findClientNodeId()));

        assertThat(router.tryRequest(client, "SELECT id FROM job FOR UPDATE").errorNumber())
                .isEqualTo(1213);
        assertThat(router.executeRequest(client, "SELECT COUNT(*) FROM job")).containsExactly("1");
    }

    @Test
    void sessionThatWasResumedWithoutItsTransactionLeavesASilentNode() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); DO RELEASE_LOCK('job')");
        int crashedNodeId = findClientNodeId();
        cluster.getNodes().getNode(crashedNodeId).kill();
        cluster.runFor(BLIP_DURATION);
        int nodeId = IntStream.range(0, MEMBER_COUNT)
                .filter(id -> id != crashedNodeId && cluster.getProcess(id).getConnectionCount() > 0)
                .findFirst()
                .orElseThrow();
        var _ = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());

        CompletableFuture<Response> commit = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "COMMIT");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(commit.isDone()).as("answered within 5 s").isTrue();
        assertThat(commit.join().errorNumber()).isEqualTo(1213);
    }

    @Test
    void commitOfATransactionThatCannotBeReplayedIsReportedAfterACrash() {
        router.executeRequest(client, "BEGIN; INSERT INTO job VALUES (2, 0); DO RELEASE_LOCK('job')");
        int nodeId = findClientNodeId();
        SimulatedClient reader = openClientOnAnotherNode(nodeId);
        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        CompletableFuture<Response> commit = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "COMMIT");
        cluster.runFor(BLIP_DURATION);
        assertThat(router.executeRequest(reader, "SELECT COUNT(*) FROM test.job"))
                .containsExactly("2");
        cluster.getNodes().getNode(nodeId).kill();
        cluster.runFor(BLIP_DURATION);
        resume.run();

        assertThat(router.awaitResponse(commit).errorNumber()).isZero();
        assertThat(router.executeRequest(client, "SELECT COUNT(*) FROM job; COMMIT"))
                .containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"KILL QUERY, 1317", "KILL, -1"})
    void killReachesASessionThatMovesAfterTheRequest(String command, int expectedError) {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        SimulatedClient operator = openClientOnAnotherNode(nodeId);
        CompletableFuture<Response> update = startBlockedUpdate(operator);

        Runnable resume = ProcessFaults.pauseNode(cluster.getNodes().getNode(nodeId));
        CompletableFuture<Response> kill =
                ScriptedRouter.sendCommand(operator, SimulatedClient.COM_QUERY, command + " " + id);
        runUntilAnswered(update);
        resume.run();
        assertThat(router.awaitResponse(kill).errorNumber()).as(command).isZero();
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(update).errorNumber()).as("the update").isEqualTo(expectedError);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void killOfASessionThatHasJustBeenRegisteredSucceeds(boolean isMove) throws ReflectiveOperationException {
        int clientNodeId = findClientNodeId();
        var killer = new RegistrationKiller();
        for (int nodeId = 0; nodeId < MEMBER_COUNT; nodeId++) {
            killer.observeEngine(cluster.getProcess(nodeId).getEngine());
        }

        if (isMove) {
            router.pauseNode(clientNodeId, BLIP_DURATION);
        } else {
            router.startLogin();
        }
        cluster.waitUntil(killer.getOutcome()::isDone, () -> "a node has registered the session");

        assertThat(killer.getOutcome()).as("the outcome of KILL").isCompletedWithValue("KILLED");
    }

    @Test
    void killedStatementIsNotRepeatedAfterItsResponseIsLost() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        SimulatedClient operator = openClientOnAnotherNode(nodeId);
        CompletableFuture<Response> update = startBlockedUpdate(operator);

        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        CompletableFuture<Response> kill =
                ScriptedRouter.sendCommand(operator, SimulatedClient.COM_QUERY, "KILL QUERY " + id);
        runUntilAnswered(kill);
        cluster.runFor(BLIP_DURATION);
        resume.run();
        assertThat(router.awaitResponse(kill).errorNumber()).as("KILL QUERY").isZero();
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(update).errorNumber()).as("the update").isEqualTo(1317);
    }

    @Test
    void killQueryDoesNotInterruptTheNextStatementAfterItsAcknowledgementIsLost() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        SimulatedClient operator = openClientOnAnotherNode(nodeId);
        CompletableFuture<Response> update = startBlockedUpdate(operator);

        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).requests());
        CompletableFuture<Response> kill =
                ScriptedRouter.sendCommand(operator, SimulatedClient.COM_QUERY, "KILL QUERY " + id);
        assertThat(router.awaitResponse(update).errorNumber()).as("the update").isEqualTo(1317);
        CompletableFuture<Response> nextUpdate =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "UPDATE job SET status = 2");
        runUntilAnswered(kill);
        assertThat(kill).isCompletedWithValueMatching(response -> response.errorNumber() == 0);
        resume.run();
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(nextUpdate).errorNumber())
                .as("the next update")
                .isZero();
    }

    @Test
    void killQueryDoesNotInterruptTheNextStatementAfterTheFirstNodeFailsToAnswer() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        SimulatedClient operator = openClientOnAnotherNode(nodeId);
        router.executeRequest(operator, "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> sleep =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "SELECT SLEEP(200)");
        cluster.runFor(Duration.ofMillis(100));

        var _ = new NetworkFaults(cluster.getNodes()).cutLinks((senderId, _) -> senderId == nodeId);
        CompletableFuture<Response> kill =
                ScriptedRouter.sendCommand(operator, SimulatedClient.COM_QUERY, "KILL QUERY " + id);
        runUntilAnswered(sleep);
        assertThat(sleep).isDone();
        cluster.getNodes().getNode(nodeId).kill();
        CompletableFuture<Response> nextUpdate =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "UPDATE job SET status = 2");
        runUntilAnswered(kill);
        assertThat(kill).isCompletedWithValueMatching(response -> response.errorNumber() == 0);
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(nextUpdate).errorNumber())
                .as("the next update")
                .isZero();
    }

    @Test
    void killQueryDoesNotInterruptARequestAgainAfterItsCommit() {
        assertSingleInterruption("INSERT INTO audit VALUES (1)");
    }

    @Test
    void killQueryDoesNotInterruptARequestAgainAfterAnExplicitCommit() {
        assertSingleInterruption("BEGIN; INSERT INTO audit VALUES (1); COMMIT");
    }

    private void assertSingleInterruption(String transactionSql) {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        SimulatedClient operator = openClientOnAnotherNode(nodeId);
        router.executeRequest(operator, "CREATE TABLE test.audit (id INT PRIMARY KEY)");
        router.executeRequest(operator, "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> request = ScriptedRouter.sendCommand(
                client, SimulatedClient.COM_QUERY, "DO SLEEP(200); " + transactionSql + "; UPDATE job SET status = 2");
        cluster.runFor(Duration.ofMillis(100));

        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        CompletableFuture<Response> kill =
                ScriptedRouter.sendCommand(operator, SimulatedClient.COM_QUERY, "KILL QUERY " + id);
        runUntilAnswered(kill);
        cluster.runFor(BLIP_DURATION);
        resume.run();
        assertThat(router.awaitResponse(kill).errorNumber()).as("KILL QUERY").isZero();
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(request).errorNumber()).as("the update").isZero();
    }

    @Test
    void transactionMovesAfterAnInterruptedSleep() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        int nodeId = findClientNodeId();
        router.executeRequest(client, "BEGIN; UPDATE job SET status = 2");
        CompletableFuture<Response> sleep =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "SELECT SLEEP(0), SLEEP(200)");
        cluster.runFor(Duration.ofMillis(100));
        router.executeRequest(router.openClient(), "KILL QUERY " + id);
        assertThat(router.awaitResponse(sleep).errorNumber())
                .as("the error of SLEEP")
                .isZero();
        router.pauseNode(nodeId, BLIP_DURATION);

        assertThat(router.tryRequest(client, "COMMIT").errorNumber())
                .as("the error of COMMIT")
                .isZero();
    }

    @Test
    void moveKeepsTheIdsOfRowsWithoutAPrimaryKey() {
        router.executeRequest(client, "CREATE TABLE outbox (id INT)");
        int nodeId = findClientNodeId();
        router.executeRequest(
                client,
                "BEGIN; INSERT INTO outbox VALUES (1), (2); INSERT INTO outbox VALUES (3); SELECT id FROM outbox FOR UPDATE SKIP LOCKED");
        router.pauseNode(nodeId, BLIP_DURATION);

        assertThat(router.executeRequest(client, "INSERT INTO outbox VALUES (4); COMMIT; SELECT id FROM outbox"))
                .containsExactly("1", "2", "3", "4");
    }

    @ParameterizedTest
    @CsvSource({"DO 1, true", "DO 1, false", "BEGIN; DELETE FROM job, true", "BEGIN; DELETE FROM job, false"})
    void changeOfUserOutlivesItsNode(String sql, boolean isCrash) {
        router.executeRequest(client, "SET @cart = 1; " + sql);
        SimulatedNode node = cluster.getNodes().getNode(findClientNodeId());
        client.setAuthenticationSwitchListener(
                isCrash
                        ? node::kill
                        : () -> {
                            var _ = ProcessFaults.pauseNode(node);
                        });

        // The user, a response of one byte, no database, collation 45, and a plugin that the account does not use.
        CompletableFuture<Response> change = ScriptedRouter.sendCommand(
                client, SimulatedClient.COM_CHANGE_USER, "root\0\1x\0-\0mysql_native_password\0");

        assertThat(router.awaitResponse(change).errorNumber()).isZero();
        assertThat(router.executeRequest(client, "SELECT ISNULL(@cart); SELECT id FROM test.job FOR UPDATE NOWAIT"))
                .containsExactly("1", "1");
    }

    @Test
    void greetedLoginMovesToAFullNode() {
        Supplier<List<Integer>> connectionCounts =
                () -> IntStream.range(0, cluster.getNodes().getNodes().size())
                        .mapToObj(id -> cluster.getProcess(id).getConnectionCount())
                        .toList();
        List<Integer> initialCounts = connectionCounts.get();
        CompletableFuture<Response> login = router.startLogin();
        // The steps of waitUntil can contain a whole login.
        for (int step = 0; step < 10_000 && connectionCounts.get().equals(initialCounts); step++) {
            scheduler.runFor(Duration.ofNanos(10_000));
        }
        List<Integer> counts = connectionCounts.get();
        for (int nodeId = 0; nodeId < counts.size(); nodeId++) {
            if (counts.get(nodeId) > initialCounts.get(nodeId)) {
                var _ = ProcessFaults.stallDevice(cluster.getRoute(nodeId).requests());
            }
            cluster.getProcess(nodeId).exhaustConnectionLimit();
        }

        assertThat(router.awaitResponse(login).errorNumber())
                .as("the moved login")
                .isZero();
        assertThat(router.getFailoverMoveCount()).isPositive();
        assertThat(router.awaitResponse(router.startLogin()).errorNumber())
                .as("a new login")
                .isEqualTo(1040);
    }

    @Test
    void killQueryReturnsWhileTheNextStatementOfItsTargetWaits() {
        String id = router.executeRequest(client, "SELECT CONNECTION_ID()").getFirst();
        SimulatedClient operator = openClientOnAnotherNode(findClientNodeId());
        router.executeRequest(operator, "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> request = ScriptedRouter.sendCommand(
                client, SimulatedClient.COM_QUERY, "SELECT SLEEP(200); UPDATE job SET status = 1");
        cluster.runFor(Duration.ofMillis(100));

        router.executeRequest(operator, "KILL QUERY " + id);
        assertThat(request).isNotDone();
        router.executeRequest(operator, "COMMIT");

        assertThat(router.awaitResponse(request).errorNumber()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20})
    void uploadSucceedsIfItsNodeStartsDrainingBeforeItArrives(int delayMillis) {
        int nodeId = findClientNodeId();
        cluster.getProcess(nodeId).startDraining();
        cluster.runFor(Duration.ofMillis(delayMillis));
        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).responses());
        CompletableFuture<Response> upload =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "DO '" + "x".repeat(2 << 20) + "'");
        cluster.runFor(Duration.ofMillis(5));
        resume.run();

        assertThat(router.awaitResponse(upload).errorNumber()).as("the upload").isZero();
        cluster.waitUntil(() -> cluster.getProcess(nodeId).getConnectionCount() == 0, () -> "the node has drained");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM job WHERE status = 0 ORDER BY id LIMIT 1",
                "SELECT id FROM job WHERE id < 1",
                "SELECT MIN(id + status) FROM job",
                "SELECT a.id FROM job a JOIN job b ON a.id = b.id ORDER BY a.id + b.status LIMIT 1"
            })
    void workerKeepsAJobThatItsEarlierSkipLockedReadWouldNowReturn(String query) {
        String dequeue = query + " FOR UPDATE SKIP LOCKED";
        router.executeRequest(client, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; " + dequeue);
        SimulatedClient producer = router.openClient();
        router.executeRequest(producer, "INSERT INTO test.job VALUES (0, 0)");
        producer.disconnect();
        assertThat(router.executeRequest(client, dequeue)).containsExactly("0");

        router.pauseNode(findClientNodeId(), BLIP_DURATION);
        router.executeRequest(client, "UPDATE job SET status = 1 WHERE id = 0");
        router.pauseNode(findClientNodeId(), BLIP_DURATION);

        assertThat(router.executeRequest(client, "COMMIT; SELECT id FROM job WHERE status = 1"))
                .containsExactly("0");
    }

    @Test
    void workerKeepsAJobThatItHasSkippedBefore() {
        String dequeue = "SELECT id FROM test.job WHERE id = 1 FOR UPDATE SKIP LOCKED";
        SimulatedClient holder = router.openClient();
        router.executeRequest(holder, "BEGIN; " + dequeue);
        assertThat(router.executeRequest(client, "BEGIN; " + dequeue)).isEmpty();
        router.executeRequest(holder, "ROLLBACK");
        holder.disconnect();
        assertThat(router.executeRequest(client, dequeue)).containsExactly("1");

        router.pauseNode(findClientNodeId(), BLIP_DURATION);

        assertThat(router.tryRequest(client, "COMMIT").errorNumber()).isZero();
    }

    @Test
    void executionTimeDoesNotCountTowardsTheWriteTimeout() {
        int nodeId = findClientNodeId();
        router.executeRequest(client, "SET net_write_timeout = 3; CREATE TEMPORARY TABLE pin (id INT)");
        SimulatedClient holder = openClientOnAnotherNode(nodeId);
        router.executeRequest(holder, "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> query = ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, """
                SELECT id FROM job FOR UPDATE;
                WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
                SELECT REPEAT('x', 100) FROM n a, n b""");
        cluster.runFor(Duration.ofSeconds(5));

        Runnable resume = ProcessFaults.stallDevice(cluster.getRoute(nodeId).requests());
        router.executeRequest(holder, "COMMIT");
        cluster.runFor(Duration.ofMillis(1800));
        resume.run();

        assertThat(router.awaitResponse(query).errorNumber()).as("the query").isZero();
    }

    private CompletableFuture<Response> startBlockedUpdate(SimulatedClient lockHolder) {
        router.executeRequest(lockHolder, "BEGIN; SELECT * FROM test.job FOR UPDATE");
        CompletableFuture<Response> update =
                ScriptedRouter.sendCommand(client, SimulatedClient.COM_QUERY, "UPDATE job SET status = 1");
        cluster.runFor(Duration.ofMillis(100));
        return update;
    }

    /** Lets real time pass too, because KILL is repeated by a thread that the simulation does not schedule. */
    private void runUntilAnswered(CompletableFuture<Response> response) {
        for (int millis = 0; millis < 4000 && !response.isDone(); millis++) {
            cluster.runFor(Duration.ofMillis(1));
            LockSupport.parkNanos(2_000_000);
        }
    }

    private SimulatedClient openClientOnAnotherNode(int nodeId) {
        while (true) {
            SimulatedClient other = router.openClient();
            if (!router.executeRequest(other, "SELECT @@wsrep_node_name").contains("node" + nodeId)) {
                return other;
            }
            other.disconnect();
        }
    }

    /** The router must have only one client. */
    private int findClientNodeId() {
        cluster.waitUntil(() -> cluster.countConnections() == 1, () -> "the nodes hold one session");
        return IntStream.range(0, MEMBER_COUNT)
                .filter(nodeId -> cluster.getProcess(nodeId).getConnectionCount() > 0)
                .findFirst()
                .orElseThrow();
    }
}
