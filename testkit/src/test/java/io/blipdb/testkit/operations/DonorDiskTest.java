package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitForLogMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DonorDiskTest {
    /** Below the 1 GiB at which a donor gives up. */
    private static final long REMAINING_BYTES = 800 << 20;

    /** The copy then takes 16 s at the first attempt's rate. */
    private static final int POSTER_COUNT = 16;

    @Test
    void donorWithANearlyFullDiskEndsTheCopyAndKeepsServing(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        try (Closer closer = Closer.create()) {
            LocalCluster cluster = LocalCluster.create(
                    directory,
                    LocalCluster.createLoopbackMembers(3),
                    Operator.ROOT_PASSWORD,
                    Map.of("log_retention", "\"1MiB\"", "snapshot_rate", "\"1MiB\"", "warm_up_timeout", "\"0s\""));
            List<LocalNode> donors = cluster.getNodes().subList(0, 2);
            LocalNode joiner = cluster.getNode("node3");
            for (LocalNode donor : donors) {
                closer.register(new LoopVolume(
                        directory.resolve(donor.getName() + ".img"),
                        donor.getConfig().dataDirectory()));
            }
            closer.register(cluster).start();
            // The logs would keep what a member of the view lacks.
            joiner.stop();
            insertPostersBeyondTheLog(donors);

            joiner.start();
            waitForLogMessage(joiner, "Receiving a full copy");
            // Otherwise the copy could end first, if filling the disks is slow.
            Operator.sendSignal("STOP", List.of(joiner));
            for (LocalNode donor : donors) {
                long freeBytes =
                        Files.getFileStore(donor.getConfig().dataDirectory()).getUsableSpace();
                SystemCommands.runCommand("fallocate", "--length", freeBytes - REMAINING_BYTES, getFillerFile(donor));
            }
            Operator.sendSignal("CONT", List.of(joiner));
            for (LocalNode donor : donors) {
                waitForLogMessage(joiner, "from " + donor.getName() + " failed: its disk is nearly full");
                assertThat(donor.getConfig().dataDirectory().resolve("transfer/outgoing"))
                        .isEmptyDirectory();
                executeSql(donor, "DELETE FROM shop.posters LIMIT 1");
            }

            donors.forEach(donor -> Directories.deleteRecursively(getFillerFile(donor)));
            joiner.kill();
            Path configFile = joiner.getConfig().file();
            Files.writeString(configFile, Files.readString(configFile).replace("snapshot_rate", "#snapshot_rate"));
            cluster.start();
            assertThat(executeSql(joiner, "SELECT LENGTH(image) FROM shop.posters"))
                    .hasSize(POSTER_COUNT - donors.size());
        }
    }

    private static void insertPostersBeyondTheLog(List<LocalNode> nodes) throws Exception {
        BookingWriter.createTable(nodes.getFirst());
        executeSql(nodes.getFirst(), "CREATE TABLE shop.posters (image LONGBLOB)");
        byte[] image = new byte[1 << 20];
        for (int index = 0; index < POSTER_COUNT; index++) {
            new Random(index).nextBytes(image);
            executeSql(
                    nodes.getFirst(),
                    "INSERT INTO shop.posters VALUES (x'" + HexFormat.of().formatHex(image) + "')");
            if (index == POSTER_COUNT / 2) {
                // A backup flushes the store, after which the log discards what precedes it.
                for (LocalNode node : nodes) {
                    new ControlClient(node.getConfig())
                            .createBackup(node.getConfig().dataDirectory().resolve("backup"));
                }
            }
        }
    }

    private static Path getFillerFile(LocalNode node) {
        return node.getConfig().dataDirectory().resolve("filler");
    }
}
