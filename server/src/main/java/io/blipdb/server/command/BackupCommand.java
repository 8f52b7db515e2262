package io.blipdb.server.command;

import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.node.OfflineRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code blipdb backup}. */
@Command(name = "backup", description = "Back up a running cluster, or restore a backup into a new one.")
public final class BackupCommand {
    @Command(
            name = "create",
            description = "Write a consistent copy of every acknowledged commit while the node keeps serving.")
    void createBackup(
            @Mixin ConfigOption configOption,
            @Parameters(paramLabel = "DIR", description = "The directory that the node's process creates.")
                    Path directory)
            throws IOException {
        long seqno = configOption.connectToNode().createBackup(directory);
        if (Files.notExists(directory)) {
            throw new IOException(
                    "the node wrote to its own " + directory
                            + ", which is not the one that this command sees, as with the private /tmp of a systemd unit; choose another directory");
        }
        System.out.printf("Wrote a backup at seqno %d to %s.%n", seqno, directory);
    }

    @Command(
            name = "restore",
            description = "Fill the empty data directory of one stopped node, as the origin of a new cluster.")
    void restoreBackup(
            @Mixin ConfigOption configOption,
            @Parameters(paramLabel = "DIR", description = "The backup.") Path directory)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        System.out.printf("Restored the backup at seqno %d.%n", OfflineRecovery.restoreBackup(config, directory));
        NodeCommand.printStartInstructions(config);
    }
}
