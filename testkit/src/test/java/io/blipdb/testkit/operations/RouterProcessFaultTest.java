package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults of routed sessions that need a node's own heap or its shutdown. */
class RouterProcessFaultTest {
    private static final int UPLOAD_BYTES = 4 << 20;
    private static final int MAX_PAUSE_COUNT = 30;

    private final List<Connection> connections = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeConnections() throws SQLException {
        for (Connection connection : connections) {
            connection.abort(Runnable::run);
        }
    }

    @Test
    void sessionOutlivesAPauseWhileTheOtherNodesHaveNoRoomForItsStatements() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.getNodes().forEach(node -> node.setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-Xmx300m")));
            cluster.start();
            routers.start();
            Connection session = openConnection(routers.listClientEndpoints().getFirst());
            prepareStatements(session, 20);
            for (LocalNode node : cluster.getNodes()) {
                Connection pool = openConnection(node.getMember().getSqlAddress());
                assertThatThrownBy(() -> prepareStatements(pool, Integer.MAX_VALUE))
                        .hasMessageContaining("that all sessions share");
            }

            for (int index = 0; index < MAX_PAUSE_COUNT; index++) {
                List<LocalNode> paused = List.of(cluster.getNodes().get(index % 3));
                Operator.sendSignal("STOP", paused);
                Thread.sleep(1000);
                Operator.sendSignal("CONT", paused);
                assertThatCode(() -> executeSql(session, "SELECT 1"))
                        .as("the session")
                        .doesNotThrowAnyException();
            }
        }
    }

    /** The statements take 160 MB, which fits the first node, but not the two pools of each of the others. */
    @Test
    void sessionsOutliveTheCrashOfANodeWithALargerHeap() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.getNodes().forEach(node -> node.setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-Xmx300m")));
            cluster.getNode("node1").setEnvironment(Map.of("JDK_JAVA_OPTIONS", "-Xmx4g"));
            cluster.start();
            routers.start();
            List<Connection> sessions = new ArrayList<>();
            while (sessions.size() < 10) {
                Connection session =
                        openConnection(routers.listClientEndpoints().getFirst());
                // The temporary table pins the session during the setup.
                executeScript(session, "CREATE DATABASE IF NOT EXISTS shop; CREATE TEMPORARY TABLE shop.cart (id INT)");
                if (executeSql(session, "SELECT @@wsrep_node_name").contains("node1")) {
                    prepareStatements(session, 400);
                    sessions.add(session);
                }
            }
            for (Connection session : sessions) {
                executeScript(session, "DROP TEMPORARY TABLE shop.cart");
            }
            cluster.getNode("node1").kill();

            for (Connection session : sessions) {
                assertThatCode(() -> executeSql(session, "SELECT 1"))
                        .as("the sessions")
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void sessionMovesToANodeThatWasFullWhenTheRouterStarted() throws Exception {
        try (LocalCluster cluster = LocalCluster.create(
                        directory,
                        LocalCluster.createLoopbackMembers(3),
                        Operator.ROOT_PASSWORD,
                        Map.of("max_connections", "50", "warm_up_timeout", "\"0s\""));
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            for (LocalNode node : cluster.getNodes().subList(1, 3)) {
                assertThatThrownBy(() -> {
                            for (int index = 0; index <= 50; index++) {
                                openConnection(node.getMember().getSqlAddress());
                            }
                        })
                        .hasMessageContaining("Too many connections");
            }
            routers.start();
            // A login gets 1040 while only the channels of the full nodes are healthy.
            Operator.waitUntil(
                    "a login succeeds",
                    () -> tryOpenConnection(routers.listClientEndpoints().getFirst()));
            Connection session = connections.getLast();
            executeScript(session, "CREATE DATABASE shop; CREATE TABLE shop.seat (id INT); SELECT * FROM shop.seat");
            cluster.getNodes().getFirst().kill();

            assertThatCode(() -> executeSql(session, "SELECT 1"))
                    .as("the session after the crash")
                    .doesNotThrowAnyException();
        }
    }

    /** Without the release, the locks would stay for the eviction timeout. */
    @Test
    void stopOfTheRouterReleasesRowLocks() throws Exception {
        try (LocalCluster cluster = LocalCluster.create(
                        directory,
                        LocalCluster.createLoopbackMembers(1),
                        Operator.ROOT_PASSWORD,
                        Map.of("eviction_timeout", "\"600s\"", "warm_up_timeout", "\"0s\""));
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            executeScript(openConnection(routers.listClientEndpoints().getFirst()), """
                    CREATE DATABASE shop;
                    CREATE TABLE shop.seat (id INT PRIMARY KEY);
                    INSERT INTO shop.seat VALUES (1);
                    BEGIN;
                    SELECT id FROM shop.seat FOR UPDATE""");

            routers.getRouters().getFirst().stop();

            Connection direct =
                    openConnection(cluster.getNode("node1").getMember().getSqlAddress());
            assertThat(executeSql(direct, "SELECT id FROM shop.seat FOR UPDATE"))
                    .containsExactly("1");
        }
    }

    @Test
    void gracefulStopWaitsForAnUpload() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            ProcessHandle node = cluster.getNode("node1").findProcess().orElseThrow();
            Connection session = openConnection(routers.listClientEndpoints().getFirst());
            executeScript(session, "CREATE DATABASE shop; CREATE TABLE shop.ticket (document LONGBLOB)");
            PreparedStatement insert = session.prepareStatement("INSERT INTO shop.ticket VALUES (?)");
            insert.setBinaryStream(1, new InterruptedUpload(node));

            assertThatCode(insert::execute).as("the upload").doesNotThrowAnyException();
        }
    }

    /** The router's pause outlasts {@code drain_timeout}. */
    @Test
    void namedLockOutlivesAGracefulStopWhileTheRouterIsPaused() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3, 1);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            Connection holder = openConnection(routers.listClientEndpoints().getFirst());
            assertThat(executeSql(holder, "SELECT GET_LOCK('job', 0)")).containsExactly("1");
            List<LocalNode> peers = new ArrayList<>(cluster.getNodes());
            LocalNode node = cluster.getNode(
                    executeSql(holder, "SELECT @@wsrep_node_name").getFirst());
            peers.remove(node);
            Connection waiter = openConnection(peers.getFirst().getMember().getSqlAddress());
            ProcessHandle process = node.findProcess().orElseThrow();

            Operator.sendSignal("STOP", routers.getRouters());
            process.destroy();
            List<String> waiterResult = executeSql(waiter, "SELECT GET_LOCK('job', 8)");
            Operator.sendSignal("CONT", routers.getRouters());

            assertThat(waiterResult).as("the waiter's GET_LOCK").containsExactly("0");
            process.onExit().get(60, TimeUnit.SECONDS);
            assertThat(executeSql(holder, "SELECT IS_USED_LOCK('job') = CONNECTION_ID()"))
                    .containsExactly("1");
        }
    }

    /** Stops a node in the middle of its bytes, and continues after the exit or well within {@code drain_timeout}. */
    private static final class InterruptedUpload extends ByteArrayInputStream {
        private final ProcessHandle node;
        private boolean hasSignaled;

        InterruptedUpload(ProcessHandle node) {
            super(new byte[UPLOAD_BYTES]);
            this.node = node;
        }

        @Override
        public synchronized int read(byte[] buffer, int offset, int length) {
            if (!hasSignaled && pos >= UPLOAD_BYTES / 2) {
                hasSignaled = true;
                // The first half is on its way to the node.
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                node.destroy();
                node.onExit().completeOnTimeout(node, 30, TimeUnit.SECONDS).join();
            }
            return super.read(buffer, offset, length);
        }
    }

    /** Returns false after error 1040. */
    private boolean tryOpenConnection(HostAndPort address) throws SQLException {
        try {
            openConnection(address);
            return true;
        } catch (SQLException error) {
            if (error.getErrorCode() != 1040) {
                throw error;
            }
            return false;
        }
    }

    private Connection openConnection(HostAndPort address) throws SQLException {
        connections.add(DriverManager.getConnection(
                "jdbc:mysql://" + address
                        + "/?socketTimeout=60000&useServerPrepStmts=true&emulateUnsupportedPstmts=false",
                "root",
                Operator.ROOT_PASSWORD));
        return connections.getLast();
    }

    private static void prepareStatements(Connection connection, int count) throws SQLException {
        for (int index = 0; index < count; index++) {
            connection.prepareStatement("DO " + index + ", '" + "x".repeat(10_000) + "'");
        }
    }
}
