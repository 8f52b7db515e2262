package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
        named = "blipdb.releaseHome",
        matches = ".+",
        disabledReason = "scripts/test-upgrade builds the earlier releases and runs this test")
class RollingUpgradeTest {
    /** Only release 0.1.0 takes the straight apostrophe for the typographic one. */
    private static final String APOSTROPHE_QUERY = "SELECT COUNT(*) FROM shop.buyer WHERE name = 'Zoë O''Brien 1'";

    private final String releasedLauncher = System.getProperty("blipdb.releaseHome") + "/blipdb";

    @Test
    @Timeout(900)
    void clusterOfThePreviousReleaseIsUpgradedUnderLoad(@TempDir Path directory) throws Exception {
        generateReleasedCluster(directory);
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            List<LocalNode> nodes = cluster.getNodes();
            nodes.forEach(this::selectReleasedLauncher);
            cluster.start();
            try (UpgradeLoad load = new UpgradeLoad(nodes)) {
                load.waitForSales(nodes);
                int releasedVersion = readClusterVersion(nodes.get(0));

                upgradeNode(nodes.get(0), nodes, load);
                selectReleasedLauncher(nodes.get(0));
                restartNode(nodes.get(0), nodes, load);
                upgradeNode(nodes.get(0), nodes, load);
                // This node's last commits are only in its log.
                nodes.get(1).kill();
                upgradeNode(nodes.get(1), nodes, load);
                for (LocalNode node : nodes) {
                    assertThat(readClusterVersion(node)).isEqualTo(releasedVersion);
                    assertThat(executeSql(node, APOSTROPHE_QUERY))
                            .containsExactly(releasedVersion == VersionRange.VERSION_1 ? "1" : "0");
                }
                verifyReplicas(nodes.get(0));

                upgradeNode(nodes.get(2), nodes, load);
                waitUntil(
                        "the cluster version has risen and all tables are migrated",
                        () -> readClusterVersion(nodes.get(0)) == VersionRange.SUPPORTED.newest()
                                && executeSql(nodes.get(0), "SELECT 1 FROM performance_schema.blipdb_schema_changes")
                                        .isEmpty());
                load.waitForSales(nodes);
                for (LocalNode node : nodes) {
                    load.assertSalesAreIntact(node);
                    assertThat(executeSql(node, APOSTROPHE_QUERY)).containsExactly("0");
                    assertThat(executeSql(node, "CHECK TABLE shop.event, shop.buyer, shop.ticket"))
                            .filteredOn("OK"::equals)
                            .hasSize(3);
                }
                verifyReplicas(nodes.get(0));
            }
        }
    }

    private void generateReleasedCluster(Path directory) throws Exception {
        var builder = new ProcessBuilder(releasedLauncher, "config", "generate", "--output-dir=" + directory);
        for (MemberConfig member : LocalCluster.createLoopbackMembers(3)) {
            MemberConfig.Ports ports = member.ports();
            builder.command()
                    .add("--member=%s=%s,sql_port=%d,peer_port=%d,admin_port=%d"
                            .formatted(member.name(), member.host(), ports.sql(), ports.peer(), ports.admin()));
        }
        builder.environment().put("BLIPDB_ROOT_PASSWORD", Operator.ROOT_PASSWORD);
        Operator.runProcess(0, builder);
    }

    /** The shell replaces this checkout's launcher, which is its first argument. */
    private void selectReleasedLauncher(LocalNode node) {
        node.setCommandPrefix(List.of("sh", "-c", "shift; exec \"$0\" \"$@\"", releasedLauncher));
    }

    private static void upgradeNode(LocalNode node, List<LocalNode> nodes, UpgradeLoad load) throws Exception {
        node.setCommandPrefix(List.of());
        restartNode(node, nodes, load);
    }

    private static void restartNode(LocalNode node, List<LocalNode> nodes, UpgradeLoad load) throws Exception {
        node.stop();
        load.waitForSales(nodes.stream().filter(other -> !other.equals(node)).toList());
        startNode(node);
        load.waitForSales(nodes);
        load.assertSalesAreIntact(node);
    }

    private static void startNode(LocalNode node) throws IOException {
        node.start();
        node.awaitReady(LocalCluster.READY_TIMEOUT);
    }

    private static int readClusterVersion(LocalNode node) throws SQLException {
        return Integer.parseInt(
                executeSql(node, "SHOW STATUS LIKE 'blipdb_cluster_version'").getLast());
    }

    private static void verifyReplicas(LocalNode node) throws Exception {
        Operator.runBlipDb(0, "verify", Operator.formatConfigOption(node));
    }
}
