package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisasterRecoveryTest {
    private static final String CLUSTER_ID_QUERY = "SHOW STATUS LIKE 'wsrep_cluster_state_uuid'";

    @TempDir
    Path directory;

    @Test
    void backupUnderLoadIsRestoredIntoAClusterOfAnotherSize() throws Exception {
        Path backup = directory.resolve("backup");
        List<String> idsBeforeBackup;
        String originalLogFile;
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 1)) {
            original.start();
            LocalNode node = original.getNode("node1");
            try (BookingWriter writer = new BookingWriter(original.getNodes())) {
                executeSql(node, "SET GLOBAL log_bin = ON");
                originalLogFile = executeSql(node, "SHOW BINARY LOG STATUS").getFirst();
                idsBeforeBackup = executeSql(node, "SELECT id FROM shop.bookings");
                runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
                assertThat(runBlipDb(1, "backup", "create", formatConfigOption(node), backup))
                        .contains("already exists");
                assertThat(Files.getPosixFilePermissions(backup))
                        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
                writer.assertNothingLost(node);
            }
        }

        try (LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 2)) {
            String config = formatConfigOption(restored.getNode("node2"));
            runBlipDb(0, "backup", "restore", config, backup);
            assertThat(runBlipDb(1, "backup", "restore", config, backup)).contains("already holds data");
            restored.start();

            executeSql(restored.getNode("node2"), "INSERT INTO shop.bookings VALUES (0)");
            assertThat(executeSql(restored.getNode("node1"), "SELECT id FROM shop.bookings"))
                    .containsAll(idsBeforeBackup)
                    .contains("0");
            assertThat(executeSql(restored.getNode("node1"), "SHOW BINARY LOGS"))
                    .as("a restored cluster starts a new binary log")
                    .isNotEmpty()
                    .doesNotContain(originalLogFile);
            runBlipDb(0, "verify", config);
        }
    }

    @Test
    void rootPasswordResetRestoresALockedAccountWithoutPrivileges() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            try (Connection connection = Operator.openConnection(node)) {
                executeSql(connection, "ALTER USER root IDENTIFIED BY 'forgotten' ACCOUNT LOCK");
                executeSql(connection, "REVOKE ALL ON *.* FROM root");
            }
            assertThatThrownBy(() -> executeSql(node, "DO 1")).hasMessageContaining("Access denied");

            runBlipDb(0, "node", "reset-root-password", formatConfigOption(node));

            executeSql(node, "CREATE DATABASE shop");
            assertThat(Files.readString(node.getLogFile()))
                    .contains("Reset the password")
                    .doesNotContain(Operator.ROOT_PASSWORD, "forgotten");
        }
    }

    @Test
    void confirmedRecoveryRebuildsTheClusterFromOneSurvivorUnderANewId() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            cluster.start();
            LocalNode survivor = cluster.getNode("node2");
            List<String> oldClusterId = executeSql(survivor, CLUSTER_ID_QUERY);
            new BookingWriter(cluster.getNodes()).close();
            List<String> ids = executeSql(survivor, "SELECT id FROM shop.bookings ORDER BY id");
            survivor.stop();
            cluster.kill();
            Directories.deleteRecursively(cluster.getNode("node1").getConfig().dataDirectory());
            Directories.deleteRecursively(cluster.getNode("node3").getConfig().dataDirectory());

            assertThat(runBlipDb(1, "node", "recover", formatConfigOption(survivor)))
                    .contains("loses every later commit", "Nothing was changed");
            runBlipDb(0, "node", "recover", formatConfigOption(survivor), "--confirm-data-loss");
            cluster.start();

            assertThat(executeSql(cluster.getNode("node3"), "SELECT id FROM shop.bookings ORDER BY id"))
                    .isEqualTo(ids);
            assertThat(executeSql(survivor, CLUSTER_ID_QUERY)).isNotEqualTo(oldClusterId);
        }
    }
}
