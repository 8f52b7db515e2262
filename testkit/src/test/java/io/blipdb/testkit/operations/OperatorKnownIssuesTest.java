package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.config.ConfigGenerator;
import io.blipdb.server.config.MemberSpecification;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of an operator's procedures. */
class OperatorKnownIssuesTest {
    private static final long VOLUME_BYTES = 384L << 20;

    /** Less than the margin of 32 MiB that a node reserves. */
    private static final long FREE_BYTES = 28L << 20;

    @TempDir
    Path directory;

    @Test
    @ExpectedFailure(issue = "full_disk_refuses_root_reset", message = "The table is full")
    void rootPasswordIsResetOnAFullVolume() throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path dataDirectory = node.getConfig().dataDirectory();
        try (var _ = new LoopVolume(directory.resolve("node1.img"), dataDirectory, VOLUME_BYTES);
                cluster) {
            long fillerBytes = dataDirectory.toFile().getUsableSpace() - FREE_BYTES;
            SystemCommands.runCommand("fallocate", "--length", "" + fillerBytes, dataDirectory.resolve("filler"));
            cluster.start();
            Operator.waitForLogMessage(node, "The disk is full");

            runBlipDb(0, "node", "reset-root-password", Operator.formatConfigOption(node));
        }
    }

    @Test
    @ExpectedFailure(issue = "add_router_corrupts_edited_list", message = "routers.toml, line 3")
    void routerIsAddedToAListWithoutAFinalNewline() throws Exception {
        ConfigGenerator.generateCluster(
                directory,
                List.of(MemberSpecification.parseMember(0, "db1=localhost")),
                Operator.ROOT_PASSWORD,
                Map.of());
        Files.writeString(directory.resolve("routers.toml"), "[[router]]\nname = \"app1\"\nhost = \"127.0.0.1\"");

        runBlipDb(0, "config", "add-router", "--name", "app2", "--output-dir", directory);

        runBlipDb(0, "certificate", "reissue", "--output-dir", directory);
    }
}
