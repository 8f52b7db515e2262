package io.blipdb.testkit.operations;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.node.WitnessFile;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes under load, each on an ext4 volume of its own. */
class DiskFailureTest {
    private final Closer closer = Closer.create();
    private final List<LoopVolume> volumes = new ArrayList<>();
    private LocalCluster cluster;
    private BookingWriter writer;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        cluster = Operator.createCluster(directory, 3);
        for (LocalNode node : cluster.getNodes()) {
            volumes.add(closer.register(new LoopVolume(
                    directory.resolve(node.getName() + ".img"), node.getConfig().dataDirectory())));
        }
        closer.register(cluster).start();
        writer = new BookingWriter(cluster.getNodes());
        closer.register(writer::close);
    }

    @AfterEach
    void stopCluster() throws IOException {
        closer.close();
    }

    @Test
    void confirmedBareQuorumResumesWithEveryAcknowledgedCommitAfterAllNodesLosePower() throws Exception {
        cluster.kill();
        for (LoopVolume volume : volumes) {
            volume.dropUnsyncedWrites();
        }

        List<LocalNode> quorum = List.of(cluster.getNode("node3"), cluster.getNode("node2"));
        for (LocalNode node : quorum) {
            Files.delete(WitnessFile.getPath(node.getConfig()));
            node.start();
        }
        for (LocalNode node : quorum) {
            Operator.waitForLogMessage(node, "run `blipdb node confirm-disk`");
            // The group may log that before the node has opened its admin port.
            waitUntil(node.getName() + " opens its admin port", () -> isAdminPortOpen(node));
        }
        for (LocalNode node : quorum) {
            new ControlClient(node.getConfig()).confirmDisk();
        }
        cluster.getNode("node3").awaitReady(LocalCluster.READY_TIMEOUT);

        writer.waitForCommits();
        writer.assertNothingLost(cluster.getNode("node3"));
    }

    @Test
    void fullDiskAndFailedFsyncEachStopOnlyTheirNodeWithAMessage() throws Exception {
        LocalNode full = cluster.getNode("node1");
        LocalNode healthy = cluster.getNode("node3");
        executeSql(healthy, "CREATE TABLE shop.posters (image LONGBLOB)");
        Path filler = full.getConfig().dataDirectory().resolve("filler");
        fillVolume(filler);
        waitUntil("the node frees its ballast", () -> Files.notExists(filler.resolveSibling("ballast")));
        fillVolume(filler);
        waitUntil("the node with the full disk exits", () -> {
            executeSql(healthy, "INSERT INTO shop.posters VALUES (REPEAT(UUID(), 5000))");
            return full.findProcess().isEmpty();
        });
        assertThat(Files.readString(full.getLogFile())).containsPattern("Stopping: .*(No space left|free disk space)");
        writer.waitForCommits();
        Files.delete(filler);
        cluster.start();

        LocalNode failing = cluster.getNode("node2");
        volumes.get(1).failDevice();
        waitUntil(
                "the node with the failed disk exits",
                () -> failing.findProcess().isEmpty());
        assertThat(Files.readString(failing.getLogFile()))
                .containsPattern("Stopping: .*(Input/output error|Read-only file system)");
        writer.waitForCommits();
        writer.assertNothingLost(full);
    }

    private static boolean isAdminPortOpen(LocalNode node) throws IOException {
        try {
            node.getAdminClient().fetchStatus();
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    private static void fillVolume(Path filler) {
        assertThatThrownBy(() -> runCommand("fallocate", "--length", "65G", filler))
                .hasMessageContaining("No space");
    }
}
