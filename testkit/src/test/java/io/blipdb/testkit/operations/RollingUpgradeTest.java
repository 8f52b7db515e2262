package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.VersionRange;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each test upgrades a majority under routed load, stops the other two members, and upgrades those. */
@EnabledIfSystemProperty(
        named = "blipdb.releaseHome",
        matches = ".+",
        disabledReason = "scripts/test-upgrade builds release 0.4.0 and runs this test")
@Timeout(900)
class RollingUpgradeTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    private ReleasedCluster cluster;

    @AutoClose
    private UpgradeLoad load;

    private List<HostAndPort> routers;
    private List<LocalNode> majority;
    private List<LocalNode> minority;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new ReleasedCluster(directory);
        cluster.start();
        majority = cluster.getNodes().subList(0, 3);
        minority = cluster.getNodes().subList(3, 5);
        routers = cluster.getRouters().stream()
                .map(router -> router.getConfig().listenAddress())
                .toList();
        executeSql(minority.getFirst(), "SET GLOBAL log_bin = ON");
        load = new UpgradeLoad(routers);
        load.waitForSales();
    }

    @Test
    void upgradeIsReversibleUntilTheOtherMembersStop() throws Exception {
        LocalNode first = majority.getFirst();
        upgradeNode(first);
        first.stop();
        ReleasedCluster.selectEarlierRelease(first);
        startNode(first);
        assertThat(first.getAdminClient().fetchStatus().ready())
                .as("the downgraded node serves")
                .isTrue();
        upgradeNode(first);
        // This node's last commits are only in its log, and its transactions leave their locks behind.
        majority.get(1).kill();
        upgradeNode(majority.get(1));
        majority.get(2).stop();
        Directories.deleteRecursively(majority.get(2).getConfig().dataDirectory());
        upgradeNode(majority.get(2));

        assertThatThrownBy(() -> first.getAdminClient().fetchText("/ready")).hasMessageContaining("node4, node5");
        assertThatThrownBy(() -> executeSql(first, "SELECT * FROM shop.event"))
                .hasFieldOrPropertyWithValue("errorCode", 1047)
                .hasMessageContaining("the cluster still has version 5");
        assertThat(runBlipDb(0, "member", "list", formatConfigOption(first))).containsPattern("node3 .* true +1 to 6");
        assertThatThrownBy(() -> executeSql(minority.getFirst(), "KILL 123456"))
                .as("the answer of all members")
                .hasFieldOrPropertyWithValue("errorCode", 1094);
        runBlipDb(0, "verify", formatConfigOption(first));
        runBlipDb(0, "backup", "create", formatConfigOption(first), directory.resolve("backup"));

        // A blip of both remaining members does not end the upgrade.
        Operator.sendSignal("STOP", minority);
        Thread.sleep(3000);
        Operator.sendSignal("CONT", minority);
        load.waitForSales();
        assertThat(first.getAdminClient().fetchStatus().clusterVersion()).isEqualTo(VersionRange.VERSION_5);

        endMinority("TERM");
        upgradeMinorityAndCheck();
        assertBackupIsRestored(directory.resolve("backup"));
    }

    @Test
    void routedSessionsKeepTheirNamedLocks() throws Exception {
        load.startAudits();
        upgradeMajority();
        try (Connection holder = Operator.openConnection(routers.getFirst())) {
            executeSql(holder, "DO GET_LOCK('report', 0)");

            endMinority("TERM");

            assertThat(executeSql(majority.getFirst(), "SELECT GET_LOCK('report', 0)"))
                    .containsExactly("0");
            assertThat(executeSql(holder, "SELECT RELEASE_LOCK('report')")).containsExactly("1");
        }
        upgradeMinorityAndCheck();
    }

    @Test
    void replicasAndStandbysAreUpgradedBeforeOrAfterTheVersionChange() throws Exception {
        LocalNode earlyReplica = cluster.startLearner(LearnerRole.REPLICA, "replica1");
        LocalNode lateReplica = cluster.startLearner(LearnerRole.REPLICA, "replica2");
        LocalNode standby = cluster.startLearner(LearnerRole.STANDBY, "standby1");
        upgradeNode(earlyReplica);
        upgradeMajority();
        load.assertSalesAreIntact(lateReplica.getMember().getSqlAddress());

        endMinority("TERM");

        earlyReplica.awaitReady(LocalCluster.READY_TIMEOUT);
        load.assertSalesAreIntact(earlyReplica.getMember().getSqlAddress());
        assertThatThrownBy(() -> executeSql(lateReplica, "SELECT * FROM shop.event"))
                .isInstanceOf(SQLException.class);
        upgradeNode(lateReplica);
        standby.stop();
        ReleasedCluster.selectThisRelease(standby);
        standby.start();
        standby.awaitReady(LocalCluster.READY_TIMEOUT);
        waitUntil(
                "the standby has applied the version change",
                () -> standby.getAdminClient().fetchStatus().clusterVersion() == VersionRange.CURRENT_VERSION);
        upgradeMinorityAndCheck();
        load.assertSalesAreExact(earlyReplica);
        load.assertSalesAreExact(lateReplica);
    }

    @Test
    void transactionThatOutlastsTheDrainKeepsItsLocks() throws Exception {
        assertOpenTransactionSurvives("TERM");
    }

    @Test
    void crashOfTheOtherMembersEndsTheUpgrade() throws Exception {
        assertOpenTransactionSurvives("KILL");
    }

    private void assertOpenTransactionSurvives(String signal) throws Exception {
        upgradeMajority();
        try (Connection holder = Operator.openConnection(routers.getFirst())) {
            Operator.executeScript(
                    holder, "DO GET_LOCK('report', 0); BEGIN; UPDATE shop.event SET sold = 1 WHERE id = 2");

            endMinority(signal);

            assertThatThrownBy(() ->
                            executeSql(majority.getFirst(), "SELECT * FROM shop.event WHERE id = 2 FOR UPDATE NOWAIT"))
                    .hasFieldOrPropertyWithValue("errorCode", 3572);
            executeSql(holder, "COMMIT");
            assertThat(executeSql(holder, "SELECT sold, RELEASE_LOCK('report') FROM shop.event WHERE id = 2"))
                    .containsExactly("1", "1");
        }
        upgradeMinorityAndCheck();
    }

    private void upgradeMajority() throws Exception {
        for (LocalNode node : majority) {
            upgradeNode(node);
        }
    }

    private void endMinority(String signal) throws Exception {
        System.out.println("The slowest sale before the version change took " + load.takeSlowestSale());
        Operator.sendSignal(signal, minority);
        for (LocalNode node : majority) {
            node.awaitReady(LocalCluster.READY_TIMEOUT);
        }
        load.waitForSales();
        System.out.println("The slowest sale after SIG" + signal + " took " + load.takeSlowestSale());
        for (LocalNode node : majority) {
            load.assertSalesAreIntact(node.getMember().getSqlAddress());
        }
        for (LocalNode node : minority) {
            waitUntil(node.getName() + " exits", () -> node.findProcess().isEmpty());
        }
    }

    /** One member catches up from the log. The other first returns with its earlier release, and then needs a full copy. */
    private void upgradeMinorityAndCheck() throws Exception {
        upgradeNode(minority.getFirst());
        LocalNode last = minority.getLast();
        last.start();
        Operator.waitForLogMessage(
                last, "supports cluster version 6, and member id 4 needs 5; upgrade the earlier release");
        last.stop();
        executeSql(majority.getFirst(), "CREATE TABLE shop.poster (image LONGBLOB)");
        for (int index = 0; index < 100; index++) {
            executeSql(majority.getFirst(), "INSERT INTO shop.poster VALUES (REPEAT(SHA2(UUID(), 512), 8000))");
        }
        for (LocalNode node : cluster.getNodes().subList(0, 4)) {
            // A backup flushes the store, which lets the log discard its entries.
            runBlipDb(0, "backup", "create", formatConfigOption(node), directory.resolve("backup-" + node.getName()));
        }
        upgradeNode(last);
        assertThat(countFullCopies(minority.getFirst())).isZero();
        assertThat(countFullCopies(last)).isOne();

        load.close();
        for (LocalNode node : cluster.getNodes()) {
            load.assertSalesAreExact(node);
            assertThat(executeSql(node, "CHECK TABLE shop.event, shop.buyer, shop.ticket"))
                    .filteredOn("OK"::equals)
                    .hasSize(3);
        }
        runBlipDb(0, "verify", formatConfigOption(last));
    }

    private void assertBackupIsRestored(Path backup) throws Exception {
        try (LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = restored.getNode("node1");
            runBlipDb(0, "backup", "restore", formatConfigOption(node), backup);
            restored.start();
            assertThat(executeSql(
                            node,
                            "SELECT sold > 0, sold - (SELECT COUNT(*) FROM shop.ticket) FROM shop.event WHERE id = 1"))
                    .containsExactly("1", "0");
        }
    }

    private void upgradeNode(LocalNode node) throws Exception {
        node.stop();
        ReleasedCluster.selectThisRelease(node);
        startNode(node);
    }

    private void startNode(LocalNode node) throws Exception {
        node.start();
        waitUntil(node.getName() + " has caught up", () -> hasCaughtUp(node));
        load.waitForSales();
        // An upgraded member serves no query before the version changes, so its rows are compared by their checksums.
        if (node.getAdminClient().fetchStatus().ready()) {
            load.assertSalesAreIntact(node.getMember().getSqlAddress());
        } else {
            load.assertSalesAreIntact(routers.getLast());
            runBlipDb(0, "verify", formatConfigOption(node));
        }
    }

    private static boolean hasCaughtUp(LocalNode node) {
        try {
            var status = node.getAdminClient().fetchStatus();
            return status.ready() || status.obstacle().startsWith("upgraded and caught up");
        } catch (IOException _) {
            return false;
        }
    }

    private static int countFullCopies(LocalNode node) throws SQLException {
        return Integer.parseInt(
                executeSql(node, "SHOW STATUS LIKE 'blipdb_snapshot_transfers'").getLast());
    }
}
