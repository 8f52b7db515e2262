package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.log.DiscardedFile;
import io.blipdb.group.log.FileSystemLogDirectory;
import io.blipdb.group.log.LogInspector.LogEnd;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.node.OfflineRecovery;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code blipdb node}. */
@Command(name = "node", description = "Run or recover one node.")
public final class NodeCommand {
    @Command(name = "start", description = "Run a node in the foreground. SIGTERM shuts it down gracefully.")
    void startNode(@Mixin ConfigOption configOption) throws IOException {
        NodeProcess.runNode(configOption.readConfig());
    }

    @Command(
            name = "confirm-disk",
            description = {
                "Tell a running node that its disk was not restored or rolled back since it last ran.",
                "A bare quorum needs this after a reboot. If it is not true, commits can be lost."
            })
    void confirmDisk(@Mixin ConfigOption configOption) throws IOException {
        configOption.connectToNode().confirmDisk();
        System.out.println("The disk is confirmed. If the cluster still waits, `/ready` says for whom.");
    }

    @Command(
            name = "found-cluster",
            description = {
                "Let a running node without a valid founding permit found the cluster.",
                "Use it only if the cluster has never run; otherwise it can create a second one."
            })
    void permitFounding(@Mixin ConfigOption configOption) throws IOException {
        configOption.connectToNode().permitFounding();
        System.out.println("The cluster forms once all members run, with empty data directories.");
    }

    @Command(
            name = "recover",
            description = "After the permanent loss of a majority, make a stopped node the origin of a new cluster.")
    int recoverCluster(
            @Mixin ConfigOption configOption,
            @Option(names = "--confirm-data-loss", description = "Recover. Without it, only show what may be lost.")
                    boolean isConfirmed)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        LogEnd end = OfflineRecovery.readLogEnd(config);
        checkArgument(
                end.seqno() > 0, "the log in %s is empty; use another survivor or a backup", config.dataDirectory());
        System.out.printf(
                "The log of %s ends at epoch %d, seqno %d.%n", config.local().name(), end.epoch(), end.seqno());
        System.out.println("""
                Recovery loses every later commit, even if it was acknowledged, and may commit transactions at the end
                of this log that never were. The survivor with the highest epoch, and then seqno, loses the least.""");
        if (!isConfirmed) {
            System.out.println("Nothing was changed. If no quorum can ever return, repeat with --confirm-data-loss.");
            return 1;
        }
        OfflineRecovery.forceNewCluster(config);
        printStartInstructions(config);
        return 0;
    }

    @Command(
            name = "reset-root-password",
            description = {
                "Give root a new password and every privilege, on all nodes, through a running node.",
                "The password comes from BLIPDB_ROOT_PASSWORD, or is generated and shown."
            })
    void resetRootPassword(@Mixin ConfigOption configOption) throws IOException {
        RootPassword password = RootPassword.readOrGenerate();
        configOption.connectToNode().resetRootAccount(password.value());
        System.out.println("The new password of root applies on all nodes. Open sessions continue.");
        password.printIfGenerated();
    }

    @Command(
            name = "show-discarded",
            description = "Print the transactions in the files log/discarded-* of a running node.")
    void showDiscardedEntries(@Mixin ConfigOption configOption) throws IOException {
        ControlClient node = configOption.connectToNode();
        var directory = new FileSystemLogDirectory(
                configOption.readConfig().dataDirectory().resolve("log"));
        List<DiscardedFile> files = DiscardedFile.listFiles(directory);
        System.out.println(files.isEmpty() ? "This node has no discarded log entries." : """
                  The cluster has none of these log entries. Unless disks of other members were rolled back, no client was
                  told that they committed. Some may have failed on a conflict, or been retried. Timestamps are in UTC.""");
        for (DiscardedFile file : files) {
            new DiscardedLogPrinter(node).printFile(directory, file);
        }
    }

    static void printStartInstructions(NodeConfig config) {
        System.out.printf(
                "%s is the origin of a new cluster of %s. Start it, and start the others with empty data directories.%n",
                config.local().name(),
                config.members().stream().map(MemberConfig::name).toList());
    }
}
