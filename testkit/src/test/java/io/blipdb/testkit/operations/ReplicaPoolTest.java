package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.openConnection;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalRouter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One member with a replica in the default pool and one in the pool "reports", behind a router with a port for each. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplicaPoolTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static LocalRouter router;
    private static LocalNode member;
    private static LocalNode replica;
    private static LocalNode reporter;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = Operator.createCluster(directory, 1, 1);
        member = cluster.getNode("node1");
        cluster.start();
        BookingWriter.createTable(member);
        router = LocalRouter.create(
                directory,
                "app",
                FreePorts.findPort(),
                FreePorts.findPort(),
                List.of(createPool("reports"), createPool("misspelled")));
        router.start();
        replica = cluster.addLearner(LearnerRole.REPLICA, "replica1", "");
        reporter = cluster.addLearner(LearnerRole.REPLICA, "replica2", ",pool=reports");
        cluster.start();
        waitUntil(
                "the router has found both replicas",
                () -> hasHealthyNodes("default", 2) && hasHealthyNodes("reports", 1));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        router.kill();
        cluster.close();
    }

    @Test
    void replicasWriteAndReadFresh() throws Exception {
        try (Connection first = openConnection(replica);
                Connection second = openConnection(reporter);
                Connection third = openConnection(member)) {
            List<Connection> connections = List.of(first, second, third);
            for (int id = 0; id < 90; id++) {
                executeSql(connections.get(id % 3), "INSERT INTO shop.bookings VALUES (%d)".formatted(id));
                assertThat(executeSql(connections.get((id + 1) % 3), "SELECT id FROM shop.bookings WHERE id = " + id))
                        .hasSize(1);
            }
        }
        assertThat(runBlipDb(0, "verify", formatConfigOption(replica))).contains("node1", "replica1", "replica2");
    }

    @Test
    void locksAndKillReachFromOneReplicaToAnother() throws Exception {
        try (Connection holder = openConnection(replica);
                Connection other = openConnection(reporter)) {
            executeScript(
                    holder,
                    "INSERT INTO shop.bookings VALUES (1000); DO GET_LOCK('job', 0); BEGIN; SELECT id FROM shop.bookings WHERE id = 1000 FOR UPDATE");

            assertThatThrownBy(
                            () -> executeSql(other, "SELECT id FROM shop.bookings WHERE id = 1000 FOR UPDATE NOWAIT"))
                    .hasFieldOrPropertyWithValue("errorCode", 3572);
            assertThat(executeSql(other, "SELECT GET_LOCK('job', 0)")).containsExactly("0");
            executeSql(
                    other,
                    "KILL " + executeSql(holder, "SELECT CONNECTION_ID()").getFirst());
            assertThat(executeSql(
                            other, "SELECT GET_LOCK('job', 20), id FROM shop.bookings WHERE id = 1000 FOR UPDATE"))
                    .containsExactly("1", "1000");
        }
    }

    @Test
    void globalVariableHasReachedTheReplicasWhenSetReturns() throws Exception {
        try (Connection writer = openConnection(member);
                Connection reader = openConnection(reporter)) {
            for (int value = 30_000; value < 30_020; value++) {
                executeSql(writer, "SET GLOBAL wait_timeout = " + value);
                assertThat(executeSql(reader, "SELECT @@GLOBAL.wait_timeout")).containsExactly(String.valueOf(value));
            }
        }
    }

    @Test
    void eachPortServesOnlyItsPool() throws Exception {
        for (int count = 0; count < 20; count++) {
            assertThat(queryHostname(getPoolAddress(0))).isEqualTo("replica2");
            assertThat(queryHostname(router.getConfig().listenAddress())).isIn("node1", "replica1");
        }
        assertThatThrownBy(() -> queryHostname(getPoolAddress(1)))
                .hasMessageContaining("The pool of this port has no replica");
    }

    @Test
    void listAndMetricsShowRolePoolAndLag() throws Exception {
        assertThat(runBlipDb(0, "member", "list", formatConfigOption(member)))
                .containsPattern("node1 .* member +default ")
                .containsPattern("replica2 .* replica +reports +\\d+ ms");
        assertThat(member.getAdminClient().fetchText("/metrics"))
                .containsPattern("blipdb_replica_lag_seconds\\{pool=\"reports\",replica=\"replica2\"");
        assertThat(reporter.getAdminClient().fetchText("/metrics"))
                .contains("blipdb_node_role{pool=\"reports\",role=\"replica\"} 1");
        assertThat(executeSql(replica, "SHOW STATUS LIKE 'wsrep_cluster_size'")).contains("1");
    }

    @Test
    void wrongRolePoolOrCertificateGetsAClearError() throws Exception {
        assertThat(generate(1, "add-standby", "s=127.0.0.2,pool=reports")).contains("only a replica a pool");
        assertThat(generate(1, "add-replica", "r=127.0.0.2,weight=1")).contains("only a member has a weight");
        assertThat(generate(1, "add-replica", "r=127.0.0.2,pool=a b")).contains("pool 'a b' must match");
        assertThat(generate(1, "add-replica", "node1=127.0.0.2")).contains("already named 'node1'");
        assertThat(runBlipDb(1, "member", "remove", formatConfigOption(replica), "replica2"))
                .contains("run the command on a member");

        generate(0, "add-standby", "standby1=127.0.0.2");
        Path file = directory.resolve("standby1/blipdb.toml");
        Files.writeString(file, Files.readString(file).replace("\n[[standby]]", "\n[[replica]]"));
        assertThat(runBlipDb(1, "node", "start", "--config", file))
                .contains("OU=standby-64-", "but the configuration needs");
        assertThat(runBlipDb(1, "standby", "promote", "--config", file, "--standbys=standby1"))
                .contains("only a standby can be promoted");
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void transactionMovesWhenItsReplicaIsKilled() throws Exception {
        LocalNode successor = cluster.addLearner(LearnerRole.REPLICA, "replica3", ",pool=reports");
        try (Connection session = openConnection(getPoolAddress(0))) {
            executeScript(
                    session,
                    "BEGIN; INSERT INTO shop.bookings VALUES (2000); SELECT id FROM shop.bookings WHERE id = 2000 FOR UPDATE");
            successor.start();
            waitUntil("the router has found the new replica", () -> hasHealthyNodes("reports", 2));

            reporter.kill();
            executeSql(session, "COMMIT");

            assertThat(executeSql(session, "SELECT @@hostname, id FROM shop.bookings WHERE id = 2000"))
                    .containsExactly("replica3", "2000");
        }
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void removedReplicaIsRefusedAlsoWithAReissuedCertificate() throws Exception {
        assertThat(runBlipDb(0, "member", "remove", formatConfigOption(member), "replica1"))
                .contains("revoked");
        waitUntil(
                "the replica stops serving",
                () -> !replica.getAdminClient().fetchStatus().ready());
        assertThatThrownBy(() -> executeSql(replica, "SELECT id FROM shop.bookings"))
                .hasFieldOrPropertyWithValue("errorCode", 1047);

        replica.kill();
        runBlipDb(0, "certificate", "reissue", "--output-dir", directory);
        Files.delete(replica.getLogFile());
        replica.start();

        Operator.waitForLogMessage(replica, "replica replica1 was removed, which revoked its certificate");
        runBlipDb(0, "config", "remove-replica", "--output-dir", directory, "replica1");
        LocalNode successor = cluster.addLearner(LearnerRole.REPLICA, "replica4", "");
        successor.start();
        successor.awaitReady(LocalCluster.READY_TIMEOUT);
        assertThat(successor.getMember().id()).isEqualTo(replica.getMember().id());
    }

    private static RouterConfig.Pool createPool(String name) throws IOException {
        return new RouterConfig.Pool(name, HostAndPort.fromParts("127.0.0.1", FreePorts.findPort()));
    }

    private static HostAndPort getPoolAddress(int poolIndex) {
        return router.getConfig().pools().get(poolIndex).listenAddress();
    }

    private static boolean hasHealthyNodes(String pool, int count) throws IOException {
        router.awaitReady(LocalCluster.READY_TIMEOUT);
        return router.getAdminClient()
                .fetchText("/metrics")
                .contains("pool_healthy_nodes{pool=\"%s\"} %d".formatted(pool, count));
    }

    private static String queryHostname(HostAndPort address) throws SQLException {
        try (Connection connection = openConnection(address)) {
            return executeSql(connection, "SELECT @@hostname").getFirst();
        }
    }

    private static String generate(int expectedExitCode, String command, String specification) throws Exception {
        return runBlipDb(expectedExitCode, "config", command, "--output-dir", directory, "--member", specification);
    }
}
