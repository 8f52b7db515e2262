package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnlineChangeTest {
    @TempDir
    Path directory;

    private LocalCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = Operator.createCluster(directory, 3);
        cluster.start();
    }

    @AfterEach
    void killAllNodes() throws IOException {
        LocalCluster.open(directory).kill();
    }

    @Test
    void rollingRestartFinishesOpenTransactionsAndLosesNoCommit() throws Exception {
        try (BookingWriter writer = new BookingWriter(cluster.getNodes())) {
            for (LocalNode node : cluster.getNodes()) {
                commitDuringShutdown(node);
                LocalNode other = cluster.getNodes().get((node.getMember().id() + 1) % 3);
                writer.waitForCommits();
                writer.assertNothingLost(other);
                assertThat(executeSql(other, "SHOW STATUS LIKE 'wsrep_cluster_size'"))
                        .contains("2");
                cluster.start();
                writer.assertNothingLost(node);
            }
            LocalNode first = cluster.getNode("node1");
            assertThat(executeSql(first, "SELECT id FROM shop.bookings WHERE id <= 0"))
                    .hasSize(3);
            assertThat(runBlipDb(0, "verify", formatConfigOption(first))).contains("All replicas are identical");
        }
    }

    @Test
    void membersAreAddedReplacedReweightedAndRemovedUnderLoad() throws Exception {
        String config = formatConfigOption(cluster.getNode("node1"));
        try (BookingWriter writer = new BookingWriter(cluster.getNodes())) {
            String fourth = createSpecification("node4");
            assertThat(runBlipDb(0, "config", "add-member", "--output-dir", directory, "--member", fourth))
                    .contains("--id 3");
            runBlipDb(0, "member", "add", config, "--id", 3, "--member", fourth);
            writer.assertNothingLost(startNewMember("node4"));

            cluster.getNode("node2").kill();
            String fifth = createSpecification("node5");
            runBlipDb(0, "config", "add-member", "--output-dir", directory, "--member", fifth, "--replace", "node2");
            LocalNode replacement = LocalCluster.open(directory).getNode("node5");
            replacement.start();
            waitUntil("node5 runs", () -> answersStatusRequest(replacement));
            runBlipDb(0, "member", "add", config, "--id", 4, "--member", fifth, "--replace", "node2");
            waitForVote(replacement);

            runBlipDb(0, "member", "reweight", config, "node5", 2);
            // Snapshots of node1, the last founder, and of the removed ones would hold a quorum of the founders.
            assertThat(runBlipDb(1, "member", "remove", config, "node3")).contains("nothing was changed");
            runBlipDb(0, "member", "remove", config, "node3", "--confirm-no-earlier-snapshots");
            writer.waitForCommits();
            waitUntil(
                    "node3 is out of the view",
                    () -> executeSql(replacement, "SHOW STATUS LIKE 'wsrep_cluster_size'")
                            .contains("3"));
            assertThat(runBlipDb(0, "member", "list", config))
                    .containsPattern("node5 +\\S+ +default +2 +true")
                    .doesNotContain("node2", "node3");

            cluster.kill();
            executeSql(replacement, "INSERT INTO shop.bookings VALUES (0)");
            writer.assertNothingLost(replacement);
        }
    }

    private static void commitDuringShutdown(LocalNode node) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            executeSql(connection, "BEGIN");
            executeSql(
                    connection,
                    "INSERT INTO shop.bookings VALUES (" + -node.getMember().id() + ")");
            node.findProcess().orElseThrow().destroy();
            waitUntil(
                    "the node drains",
                    () -> !node.getAdminClient().fetchStatus().ready());
            executeSql(connection, "COMMIT");
        }
        node.stop();
    }

    private LocalNode startNewMember(String name) throws Exception {
        LocalNode node = LocalCluster.open(directory).getNode(name);
        node.start();
        waitForVote(node);
        return node;
    }

    private static boolean answersStatusRequest(LocalNode node) {
        try {
            var _ = node.getAdminClient().fetchStatus();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static void waitForVote(LocalNode node) throws Exception {
        node.awaitReady(LocalCluster.READY_TIMEOUT);
        waitUntil(
                "all members vote",
                () -> node.getAdminClient().fetchStatus().members().stream().allMatch(MemberState::voting));
    }

    private static String createSpecification(String name) throws IOException {
        return "%s=127.0.0.1,sql_port=%d,peer_port=%d,admin_port=%d"
                .formatted(name, FreePorts.findPort(), FreePorts.findPort(), FreePorts.findPort());
    }
}
