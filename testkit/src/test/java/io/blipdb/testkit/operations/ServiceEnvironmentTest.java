package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands on a node that has its own user and private mounts, as under the systemd unit. */
class ServiceEnvironmentTest {
    @TempDir
    Path directory;

    @BeforeAll
    static void requireRoot() {
        assumeTrue(SystemCommands.isRoot(), "mount namespaces and chown need root");
    }

    @Test
    void backupIntoAPrivateMountOfTheNodeIsReportedAsFailed() throws Exception {
        Path privateDirectory = Files.createDirectory(directory.resolve("tmp"));
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1)) {
            LocalNode node = cluster.getNode("node1");
            String script = "mount -t tmpfs tmpfs \"$0\" && exec \"$@\"";
            node.setCommandPrefix(List.of("unshare", "--mount", "sh", "-c", script, privateDirectory.toString()));
            cluster.start();

            assertThat(runBlipDb(1, "backup", "create", formatConfigOption(node), privateDirectory.resolve("backup")))
                    .contains("private /tmp", "choose another directory")
                    .doesNotContain("Wrote a backup");
            assertThat(runBlipDb(0, "backup", "create", formatConfigOption(node), directory.resolve("backup")))
                    .contains("Wrote a backup");
        }
    }

    @Test
    void rootIsRefusedBeforeItCreatesFilesThatTheNodesUserCouldNotOpen() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            SystemCommands.runCommand("chown", "--recursive", "nobody", directory.resolve("node1"));
            String expectedMessage = "belong to the user nobody; run this command as that user";

            assertThat(runBlipDb(1, "node", "recover", formatConfigOption(node), "--confirm-data-loss"))
                    .contains(expectedMessage);
            assertThat(runBlipDb(1, "backup", "restore", formatConfigOption(node), directory.resolve("backup")))
                    .contains(expectedMessage);
            assertThat(node.getConfig().dataDirectory()).doesNotExist();
        }
    }
}
