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
            LocalNode rolledBack = cluster.getNode("node2");
            LocalNode outdated = cluster.getNode("node3");
            Path dataDirectory = rolledBack.getConfig().dataDirectory();
            Path snapshot = directory.resolve("snapshot");
            cluster.start();
            BookingWriter.createTable(holder);
            outdated.kill();
            executeSql(holder, "INSERT INTO shop.bookings VALUES (1)");
            Operator.sendSignal("STOP", List.of(rolledBack));
            runCommand("cp", "-a", dataDirectory, snapshot);
            Operator.sendSignal("CONT", List.of(rolledBack));
            executeSql(holder, "INSERT INTO shop.bookings VALUES (2)");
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

            holder.start();
            assertThatThrownBy(() -> holder.awaitReady(LocalCluster.READY_TIMEOUT))
                    .hasMessageContaining("is missing from the cluster's history");
            Files.delete(WitnessFile.getPath(holder.getConfig()));
            assertThat(runBlipDb(1, "node", "start", formatConfigOption(holder)))
                    .contains("has diverged");
        }
    }
}
