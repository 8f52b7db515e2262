package io.blipdb.testkit.operations;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitForLogMessage;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.node.WitnessFile;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The witness, the founding permit and the operator's commands that replace them, on real processes. */
class RestartAuthorityTest {
    @TempDir
    Path directory;

    @Test
    void bareQuorumResumesAfterCrashesButNeedsAConfirmationAfterAReboot() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            LocalNode rebooted = cluster.getNode("node1");
            LocalNode other = cluster.getNode("node2");
            cluster.start();
            BookingWriter.createTable(rebooted);
            cluster.kill();
            for (LocalNode node : List.of(rebooted, other)) {
                node.start();
            }
            rebooted.awaitReady(LocalCluster.READY_TIMEOUT);
            executeSql(rebooted, "INSERT INTO shop.bookings VALUES (1)");

            rebooted.kill();
            Files.delete(WitnessFile.getPath(rebooted.getConfig()));
            rebooted.start();
            waitForLogMessage(rebooted, "if the disks of node1 were not restored, run `blipdb node confirm-disk`");
            runBlipDb(0, "node", "confirm-disk", formatConfigOption(rebooted));
            rebooted.awaitReady(LocalCluster.READY_TIMEOUT);

            assertThat(executeSql(rebooted, "SELECT id FROM shop.bookings")).containsExactly("1");
        }
    }

    @Test
    void emptyDiskFoundsASecondClusterOnlyAtTheOperatorsCommand() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            cluster.start();
            waitUntil(
                    "the permit is deleted",
                    () -> !Files.exists(node.getConfig().getFoundingPermit().getFile()));
            assertThat(runBlipDb(1, "node", "found-cluster", formatConfigOption(node)))
                    .contains("already belongs to cluster");
            node.kill();
            Directories.deleteRecursively(node.getConfig().dataDirectory());

            node.start();
            waitForLogMessage(node, "it has no founding permit");
            runBlipDb(0, "node", "found-cluster", formatConfigOption(node));
            node.awaitReady(LocalCluster.READY_TIMEOUT);
        }
    }

    @Test
    void holderOfACommitThatAFalseConfirmationLostStopsAndStaysOutOfService() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            LocalNode holder = cluster.getNode("node1");
            cluster.start();
            BookingWriter.createTable(holder);
            loseCommitsOfFirstNode(cluster, List.of("INSERT INTO shop.bookings VALUES (2)"));

            holder.start();
            assertThatThrownBy(() -> holder.awaitReady(LocalCluster.READY_TIMEOUT))
                    .hasMessageContaining("is missing from the cluster's history");
            Files.delete(WitnessFile.getPath(holder.getConfig()));
            assertThat(runBlipDb(1, "node", "start", formatConfigOption(holder)))
                    .contains("has diverged");
        }
    }

    @Test
    void holderThatForgotTheLostCommitsInARebootRejoinsAndPrintsThem() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            LocalNode holder = cluster.getNode("node1");
            Path dataDirectory = holder.getConfig().dataDirectory();
            cluster.start();
            BookingWriter.createTable(holder);
            executeSql(
                    holder, "CREATE TABLE shop.seats (code VARCHAR(9) PRIMARY KEY, price DECIMAL(5,2), KEY (price))");
            executeSql(holder, "INSERT INTO shop.seats VALUES ('A1', 9.5)");
            executeSql(holder, "CREATE TABLE shop.stock (id INT PRIMARY KEY, amount DECIMAL(5,2))");
            executeSql(holder, "INSERT INTO shop.stock VALUES (1, 10)");
            assertThat(runBlipDb(0, "node", "show-discarded", formatConfigOption(holder)))
                    .contains("no discarded");
            Path oldStore = copyWhilePaused(holder, dataDirectory.resolve("store"));
            loseCommitsOfFirstNode(
                    cluster,
                    List.of(
                            "INSERT INTO shop.seats VALUES ('it''s\\nB2', NULL)",
                            "DELETE FROM shop.seats WHERE code = 'a1'",
                            "DELETE FROM shop.bookings WHERE id = 1",
                            "UPDATE shop.stock SET amount = amount - 1.5 WHERE id = 1",
                            "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGTEXT)",
                            "INSERT INTO shop.posters VALUES (7, CONCAT(REPEAT('x', 300000), 'end'))",
                            "CREATE USER buyer IDENTIFIED BY 'secret'"));
            // Neither the store, the hint nor the witness shows any longer that those entries were committed.
            Directories.deleteRecursively(dataDirectory.resolve("store"));
            Files.move(oldStore, dataDirectory.resolve("store"));
            Files.delete(dataDirectory.resolve("log/hint"));
            Files.delete(WitnessFile.getPath(holder.getConfig()));

            holder.start();
            holder.awaitReady(LocalCluster.READY_TIMEOUT);

            waitForLogMessage(holder, "show-discarded");
            assertThat(runBlipDb(0, "node", "show-discarded", formatConfigOption(holder)))
                    .containsSubsequence(
                            "write `shop`.`seats` (`code` = 'it''s\\nB2', `price` = NULL)",
                            "delete `shop`.`seats` (`code` = 'A1', `price` = '9.50')",
                            "delete `shop`.`bookings` (`id` = '1')",
                            "increment `shop`.`stock` (`amount` by -1.50), which gave (`id` = '1', `amount` = '8.50')",
                            "define table `shop`.`posters` (`id`, `image`)",
                            "write `shop`.`posters` (`id` = '7', `image` = 'xxx",
                            "xxxend')",
                            "define account 'buyer.%'")
                    .doesNotContain("dropped or copied", "secret");
        }
    }

    /** Commits {@code statements} on node1 and node2, and continues without node1 after a false confirmation of node2. */
    private void loseCommitsOfFirstNode(LocalCluster cluster, List<String> statements) throws Exception {
        LocalNode holder = cluster.getNode("node1");
        LocalNode rolledBack = cluster.getNode("node2");
        LocalNode outdated = cluster.getNode("node3");
        Path dataDirectory = rolledBack.getConfig().dataDirectory();
        outdated.kill();
        executeSql(holder, "INSERT INTO shop.bookings VALUES (1)");
        Path snapshot = copyWhilePaused(rolledBack, dataDirectory);
        for (String statement : statements) {
            executeSql(holder, statement);
        }
        cluster.kill();

        // Overwriting keeps the inodes of the log, as a volume snapshot does.
        Directories.deleteRecursively(dataDirectory.resolve("store"));
        runCommand("cp", "-aT", snapshot, dataDirectory);
        Files.delete(WitnessFile.getPath(rolledBack.getConfig()));
        rolledBack.start();
        outdated.start();
        waitForLogMessage(rolledBack, "run `blipdb node confirm-disk`");
        runBlipDb(0, "node", "confirm-disk", formatConfigOption(rolledBack));
        outdated.awaitReady(LocalCluster.READY_TIMEOUT);
        executeSql(outdated, "INSERT INTO shop.bookings VALUES (2)");
    }

    private Path copyWhilePaused(LocalNode node, Path source) throws Exception {
        Path copy = directory.resolve(node.getName() + "-snapshot");
        Operator.sendSignal("STOP", List.of(node));
        runCommand("cp", "-a", source, copy);
        Operator.sendSignal("CONT", List.of(node));
        return copy;
    }
}
