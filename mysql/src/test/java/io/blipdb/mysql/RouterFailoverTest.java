package io.blipdb.mysql;

import static io.blipdb.mysql.JdbcClient.assertFailsWith;
import static io.blipdb.mysql.TestRouter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.JdbcConnection;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.router.core.RouterCounter;
import io.blipdb.router.core.RouterStatus.ChannelStatus;
import io.blipdb.router.net.RouterServer;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Two servers share one replica, and the link from the router to the session's server fails. */
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class RouterFailoverTest {
    enum Fault {
        /** The node executes the request, and the router never hears of it. */
        RESPONSES_LOST,
        /** The node receives the request only after the router has moved the session. */
        REQUESTS_DELAYED,
        CONNECTION_CLOSED
    }

    private static final int COM_QUERY = 0x03;
    private static final int COM_CHANGE_USER = 0x11;
    private static final byte LATIN1_COLLATION_ID = 8;

    private final StandaloneReplica replica = StandaloneReplica.open(new RowDeltaEvaluator());
    private final Map<String, TestNode> nodes = new LinkedHashMap<>();
    private final Map<String, FaultyLink> links = new LinkedHashMap<>();
    private final List<JdbcClient> clients = new ArrayList<>();
    private RouterServer router;
    private JdbcClient direct;
    private JdbcClient client;

    @BeforeEach
    void startCluster() throws Exception {
        TestCredentials credentials = new TestCredentials();
        Map<String, Integer> ports = new LinkedHashMap<>();
        for (String name : List.of("a", "b")) {
            nodes.put(
                    name,
                    new TestNode(
                            name, replica.getTransactionManager(), replica.getChannels(), credentials, 100, false));
            links.put(name, new FaultyLink(nodes.get(name).getPort()));
            ports.put(name, links.get(name).getPort());
        }
        direct = connect(nodes.get("a").getPort(), "?allowMultiQueries=true", "root");
        direct.execute("""
                CREATE DATABASE test; USE test;
                CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(100));
                CREATE TABLE event (id INT PRIMARY KEY, sold INT); INSERT INTO event VALUES (1, 0), (2, 0)""");
        router = TestRouter.startRouter(credentials, ports);
        client = connect(router.getPort(), "test?allowMultiQueries=true", "root");
    }

    @AfterEach
    void stopCluster() throws Exception {
        router.close();
        for (JdbcClient opened : clients) {
            opened.getConnection().abort(Runnable::run);
        }
        for (FaultyLink link : links.values()) {
            link.close();
        }
        nodes.values().forEach(TestNode::close);
        replica.close();
    }

    @ParameterizedTest
    @EnumSource
    void autocommitInsertTakesEffectOnceAndReportsItsId(Fault fault) throws Exception {
        startFault(fault);
        long reportedId;
        try (PreparedStatement insert = client.prepare("INSERT INTO sale (note) VALUES (@note := 'once')")) {
            assertThat(insert.executeUpdate()).isEqualTo(1);
            ResultSet keys = insert.getGeneratedKeys();
            assertThat(keys.next()).isTrue();
            reportedId = keys.getLong(1);
        }

        assertThat(queryText(client, "SELECT CONCAT_WS(' ', ROW_COUNT(), LAST_INSERT_ID(), @note)"))
                .isEqualTo("1 " + reportedId + " once");
        endFaults(fault);
        assertThat(queryText(direct, "SELECT GROUP_CONCAT(id) FROM sale")).isEqualTo(Long.toString(reportedId));
    }

    @Test
    void changeOfUserWithoutACollationKeepsThatOfTheLoginAfterAMove() throws Exception {
        client.close();
        direct.execute("CREATE USER guest; GRANT ALL ON test.* TO guest");
        try (RawClient rawClient = new RawClient(router.getPort())) {
            byte[] login = RawClient.encodeLogin();
            login[2 * Integer.BYTES] = LATIN1_COLLATION_ID;
            rawClient.readPayload();
            rawClient.sendPayload(login);
            assertThat(rawClient.readErrorNumber()).isZero();
            startFault(Fault.CONNECTION_CLOSED);
            rawClient.sendPayload(RawClient.encodeCommand(COM_QUERY, "DO 1"));
            assertThat(rawClient.readErrorNumber()).isZero();

            rawClient.sendPayload(RawClient.encodeCommand(COM_CHANGE_USER, "guest\0\0test\0"));
            assertThat(rawClient.readErrorNumber()).isZero();
            rawClient.sendPayload(
                    RawClient.encodeCommand(COM_QUERY, "INSERT INTO sale (note) VALUES (@@character_set_client)"));
            assertThat(rawClient.readErrorNumber()).isZero();
        }

        assertThat(queryText(direct, "SELECT note FROM sale")).isEqualTo("latin1");
    }

    @Test
    void sessionMovesAfterItsCursorIsExhaustedAndBesideASmallResult() throws Exception {
        client.close();
        client = connect(router.getPort(), "test?useCursorFetch=true&defaultFetchSize=1", "root");
        try (PreparedStatement query = client.prepare("SELECT id, REPEAT('x', ?) FROM event ORDER BY id", 200_000)) {
            ResultSet large = query.executeQuery();
            assertThat(List.of(large.next(), large.next(), large.next())).containsExactly(true, true, false);
            query.setInt(1, 1);
            ResultSet small = query.executeQuery();

            startFault(Fault.CONNECTION_CLOSED);

            assertThat(queryText(client, "SELECT 'moved'")).isEqualTo("moved");
            assertThat(List.of(small.next(), small.next(), small.next())).containsExactly(true, true, false);
            endFaults(Fault.CONNECTION_CLOSED);
        }
    }

    /** With TLS, the client's first three chunks are its TLS request, its hello, and the end of the TLS handshake. */
    @ParameterizedTest
    @CsvSource({
        "RESPONSES_LOST, DISABLED, caching_sha2_password, 1",
        "REQUESTS_DELAYED, DISABLED, mysql_native_password, 2",
        "CONNECTION_CLOSED, DISABLED, mysql_native_password, 1",
        "RESPONSES_LOST, REQUIRED, caching_sha2_password, 1",
        "CONNECTION_CLOSED, REQUIRED, caching_sha2_password, 2",
        "REQUESTS_DELAYED, REQUIRED, mysql_native_password, 3"
    })
    void loginContinuesOnAnotherNode(Fault fault, String tlsMode, String plugin, int chunkNumber) throws Exception {
        direct.execute("CREATE USER buyer IDENTIFIED WITH " + plugin + " BY 'secret'");
        client.close();
        waitUntil(() -> router.collectStatus().getFirst().sessionCount() == 0);
        AtomicInteger chunkCount = new AtomicInteger();
        Runnable faultTrigger = () -> {
            if (chunkCount.incrementAndGet() == chunkNumber) {
                assertThatCode(() -> startFault(fault)).doesNotThrowAnyException();
            }
        };

        try (FaultyLink link = new FaultyLink(router.getPort(), faultTrigger);
                JdbcClient buyer = new JdbcClient(
                        link.getPort(), "?allowPublicKeyRetrieval=true&sslMode=" + tlsMode, "buyer", "secret")) {
            long greetedId = buyer.getConnection().unwrap(JdbcConnection.class).getId();
            assertThat(queryText(buyer, "SELECT CONCAT(CURRENT_USER(), ' ', CONNECTION_ID())"))
                    .isEqualTo("buyer@% " + greetedId);
        }
        endFaults(fault);
    }

    /** The client's second chunk answers the key request of a node that has not cached its password. */
    @ParameterizedTest
    @EnumSource
    void firstLoginContinuesOnANodeThatHasCachedThePassword(Fault fault) throws Exception {
        direct.execute("CREATE USER buyer IDENTIFIED BY 'secret'");
        client.close();
        waitUntil(() -> router.collectStatus().getFirst().sessionCount() == 0);
        AtomicInteger chunkCount = new AtomicInteger();
        Runnable faultTrigger = () -> {
            if (chunkCount.incrementAndGet() == 2) {
                assertThatCode(() -> {
                            for (TestNode node : nodes.values()) {
                                new JdbcClient(node.getPort(), "", "buyer", "secret").close();
                            }
                            startFault(fault);
                        })
                        .doesNotThrowAnyException();
            }
        };

        try (FaultyLink link = new FaultyLink(router.getPort(), faultTrigger);
                JdbcClient buyer = new JdbcClient(link.getPort(), "?sslMode=DISABLED", "buyer", "secret")) {
            assertThat(queryText(buyer, "SELECT CURRENT_USER()")).isEqualTo("buyer@%");
        }
        endFaults(fault);
    }

    @ParameterizedTest
    @EnumSource
    void transactionCommitsOnceWithTheValuesThatItWasTold(Fault fault) throws Exception {
        client.getConnection().setAutoCommit(false);
        client.execute("INSERT INTO sale (note) VALUES (CONCAT(UUID(), RAND(), NOW(6)))");
        String told = queryText(client, "SELECT CONCAT(id, note) FROM sale");
        client.execute("UPDATE event SET sold = sold + 1 WHERE id = 1");
        startFault(fault);
        client.getConnection().commit();

        endFaults(fault);
        assertThat(queryText(direct, "SELECT GROUP_CONCAT(id, note) FROM sale")).isEqualTo(told);
        assertThat(queryText(direct, "SELECT sold FROM event WHERE id = 1")).isEqualTo("1");
    }

    @ParameterizedTest
    @EnumSource
    void requestWithSeveralCommitsContinuesAfterTheLastOne(Fault fault) throws Exception {
        startFault(fault);
        List<String> results = new ArrayList<>();
        try (Statement statement = client.getConnection().createStatement()) {
            boolean hasRows = statement.execute("""
                    UPDATE event SET sold = sold + 1; SELECT SUM(sold) FROM event; SET @step = 10;
                    BEGIN; UPDATE event SET sold = sold + @step WHERE id = 1; COMMIT;
                    BEGIN; UPDATE event SET sold = sold + 100 WHERE id = 2; SELECT SUM(sold) + @step FROM event""");
            while (hasRows || statement.getUpdateCount() >= 0) {
                results.add(
                        hasRows && statement.getResultSet().next()
                                ? "row " + statement.getResultSet().getString(1)
                                : "" + statement.getUpdateCount());
                hasRows = statement.getMoreResults();
            }
        }
        client.execute("COMMIT");

        assertThat(results).containsExactly("2", "row 2", "0", "0", "1", "0", "0", "1", "row 122");
        endFaults(fault);
        assertThat(queryText(direct, "SELECT GROUP_CONCAT(sold ORDER BY id) FROM event"))
                .isEqualTo("11,101");
    }

    @Test
    void sessionKeepsItsStateAndPreparedStatements() throws Exception {
        client = connect(router.getPort(), "test?useServerPrepStmts=true", "root");
        PreparedStatement kept =
                client.prepare("SELECT CONCAT_WS(' ', ?, @name, @@time_zone, DATABASE(), CONNECTION_ID())", 1);
        client.execute("SET @name = 'before', time_zone = '+03:00'");
        String connectionId = queryText(client, "SELECT CONNECTION_ID()");
        kept.executeQuery().close();
        client.getConnection().setAutoCommit(false);
        client.execute("INSERT INTO sale (note) VALUES (CONCAT(?, @name))", "closed ");
        client.execute("SET @name = 'after'");
        startFault(Fault.CONNECTION_CLOSED);

        kept.setInt(1, 2);
        ResultSet rows = kept.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString(1)).isEqualTo("2 after +03:00 test " + connectionId);
        client.getConnection().commit();
        assertThat(queryText(direct, "SELECT GROUP_CONCAT(note) FROM sale")).isEqualTo("closed before");
    }

    @Test
    void transactionWhoseReadHasChangedGetsError1213AndTheSessionGoesOn() throws Exception {
        client.execute("BEGIN; INSERT INTO sale (note) VALUES ('lost'); SET @kept = 5");
        assertThat(queryText(client, "SELECT sold FROM event WHERE id = 1")).isEqualTo("0");
        direct.execute("UPDATE event SET sold = 7 WHERE id = 1");
        startFault(Fault.CONNECTION_CLOSED);

        assertFailsWith(1213, () -> client.execute("COMMIT"));
        assertThat(queryText(client, "SELECT COUNT(*) + @kept FROM sale")).isEqualTo("5");
    }

    @ParameterizedTest
    @EnumSource
    void rowLockMovesWithItsSessionAheadOfAWaiter(Fault fault) throws Exception {
        client.execute("BEGIN; SHOW TABLES; SELECT sold FROM event WHERE id = 1 FOR UPDATE");
        FutureTask<String> waiter = new FutureTask<>(
                (Callable<String>) () -> queryText(direct, "SELECT sold FROM event WHERE id = 1 FOR UPDATE"));
        Thread.startVirtualThread(waiter);
        waitUntil(() -> replica.getTransactionManager().getStatus().counters().getOrDefault("row_lock_waits", 0L) > 0);
        startFault(fault);
        client.execute("UPDATE event SET sold = 5 WHERE id = 1");
        endFaults(fault);
        client.execute("COMMIT");

        assertThat(waiter.get()).isEqualTo("5");
    }

    @Test
    void readOnlyTransactionMovesIfItWouldSeeTheSame() throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1");
        startFault(Fault.REQUESTS_DELAYED);

        assertThat(queryText(client, "SELECT sold FROM event WHERE id = 2")).isEqualTo("0");
    }

    @Test
    void readOnlyTransactionWaitsForItsSnapshotIfItsReplayDiffers() throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1");
        direct.execute("UPDATE event SET sold = 7");

        assertThat(queryDuringBlip("SELECT sold FROM event WHERE id = 2")).isEqualTo("0");
    }

    @Test
    void sessionWithATemporaryTableWaitsForItsNode() throws Exception {
        client.execute("CREATE TEMPORARY TABLE cart (seat INT); INSERT INTO cart VALUES (42)");

        assertThat(queryDuringBlip("SELECT seat FROM cart")).isEqualTo("42");
    }

    @Test
    void sessionThatCannotMoveIsClosedWithItsChannel() throws Exception {
        client.execute("CREATE TEMPORARY TABLE cart (seat INT)");
        startFault(Fault.CONNECTION_CLOSED);

        assertThatThrownBy(() -> client.execute("SELECT 1"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).startsWith("08"));
        assertThat(getCount(RouterCounter.LOST_SESSIONS)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void schemaChangeRunsOnOneNodeOnly(Fault fault) throws Exception {
        startFault(fault);
        client.execute("RENAME TABLE sale TO swap, event TO sale, swap TO event");

        endFaults(fault);
        assertThat(queryText(direct, "SELECT COUNT(sold) FROM sale")).isEqualTo("2");
    }

    @Test
    void sessionSurvivesAPasswordChangeButNotItsAccount() throws Exception {
        direct.execute("CREATE USER app IDENTIFIED BY '" + TestServer.ROOT_PASSWORD + "'; GRANT ALL ON test.* TO app");
        client = connect(router.getPort(), "test", "app");
        direct.execute("ALTER USER app IDENTIFIED BY 'other'");
        startFault(Fault.REQUESTS_DELAYED);
        assertThat(queryText(client, "SELECT CURRENT_USER()")).isEqualTo("app@%");
        endFaults(Fault.REQUESTS_DELAYED);

        direct.execute("DROP USER app; CREATE USER app; GRANT ALL ON *.* TO app");
        startFault(Fault.CONNECTION_CLOSED);
        assertThatThrownBy(() -> client.execute("SELECT * FROM sale"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).startsWith("08"));
    }

    @Test
    void silentRouterKeepsALockThatNobodyWaitsFor() throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1 FOR UPDATE");
        links.values().forEach(link -> link.holdTraffic(true, false));
        Thread.sleep(800);
        assertFailsWith(3572, () -> direct.execute("SELECT sold FROM event WHERE id = 1 FOR UPDATE NOWAIT"));
        links.values().forEach(link -> link.holdTraffic(false, false));

        client.execute("UPDATE event SET sold = 1 WHERE id = 1; COMMIT");
        assertThat(queryText(direct, "SELECT sold FROM event WHERE id = 1")).isEqualTo("1");
    }

    @Test
    void silentRouterKeepsALockFromAWaiterDuringABlip() throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1 FOR UPDATE");
        direct.execute("SET innodb_lock_wait_timeout = 1");
        links.values().forEach(link -> link.holdTraffic(true, false));
        assertFailsWith(1205, () -> direct.execute("UPDATE event SET sold = 7 WHERE id = 1"));
        links.values().forEach(link -> link.holdTraffic(false, false));

        client.execute("UPDATE event SET sold = 1 WHERE id = 1; COMMIT");
        assertThat(queryText(direct, "SELECT sold FROM event WHERE id = 1")).isEqualTo("1");
    }

    @ParameterizedTest
    @EnumSource
    void commitThatOnlyReleasesALockSucceeds(Fault fault) throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1 FOR UPDATE");
        startFault(fault);
        client.execute("COMMIT");

        endFaults(fault);
        assertThat(queryText(direct, "SELECT sold FROM event WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo("0");
    }

    @Test
    void routerThatIsSilentForTheEvictionTimeoutLosesALockToAWaiter() throws Exception {
        client.execute("BEGIN; SELECT sold FROM event WHERE id = 1 FOR UPDATE");
        links.values().forEach(link -> link.holdTraffic(true, false));
        direct.execute("UPDATE event SET sold = 7 WHERE id = 1");
        links.values().forEach(link -> link.holdTraffic(false, false));

        assertFailsWith(1213, () -> client.execute("UPDATE event SET sold = 1 WHERE id = 1; COMMIT"));
        assertThat(queryText(direct, "SELECT sold FROM event WHERE id = 1")).isEqualTo("7");
    }

    @Test
    void drainingNodeHandsOverItsSessionsWithoutAnError() throws Exception {
        String firstNode = queryText(client, "SELECT @@hostname");
        direct.close();
        nodes.get(firstNode).drain();

        assertThat(queryText(client, "SELECT @@hostname")).isNotEqualTo(firstNode);
    }

    private JdbcClient connect(int port, String databaseAndProperties, String user) throws SQLException {
        clients.add(new JdbcClient(port, databaseAndProperties, user, TestServer.ROOT_PASSWORD));
        return clients.getLast();
    }

    private static String queryText(JdbcClient session, String sql) throws SQLException {
        try (Statement statement = session.getConnection().createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }

    /** Hits the node of {@code client}, which it finds without adding a statement to the transaction. */
    private void startFault(Fault fault) throws Exception {
        for (JdbcClient opened : clients) {
            if (!opened.equals(client) && !opened.equals(direct)) {
                opened.close();
            }
        }
        waitUntil(() -> router.collectStatus().getFirst().sessionCount() == 1);
        FaultyLink link = links.get(listChannels().stream()
                .filter(channel -> channel.sessionCount() > 0)
                .findFirst()
                .orElseThrow()
                .nodeName());
        switch (fault) {
            case RESPONSES_LOST -> link.holdTraffic(false, true);
            case REQUESTS_DELAYED -> link.holdTraffic(true, false);
            case CONNECTION_CLOSED -> link.close();
        }
    }

    /** Returns once the node has handled everything that was held back, since it answers pings in order. */
    private void endFaults(Fault fault) {
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isPositive();
        links.values().forEach(link -> link.holdTraffic(false, false));
        if (fault != Fault.CONNECTION_CLOSED) {
            waitUntil(() -> listChannels().stream().allMatch(ChannelStatus::isHealthy));
        }
    }

    /** Sends {@code sql} during a blip that lasts well beyond the router's suspicion. */
    private String queryDuringBlip(String sql) throws Exception {
        startFault(Fault.REQUESTS_DELAYED);
        FutureTask<String> result = new FutureTask<>((Callable<String>) () -> queryText(client, sql));
        Thread.startVirtualThread(result);
        // A silent channel is replaced after a second.
        waitUntil(() -> listChannels().stream().anyMatch(channel -> channel.latencyNanos() == 0));
        assertThat(result).isNotDone();
        links.values().forEach(link -> link.holdTraffic(false, false));
        return result.get();
    }

    private List<ChannelStatus> listChannels() {
        return router.collectStatus().getFirst().channels();
    }

    private long getCount(RouterCounter counter) {
        return router.collectStatus().getFirst().counters().get(counter);
    }
}
