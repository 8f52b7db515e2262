package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.storage.LinuxFiles;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node whose audit log is on a volume that takes no writes. */
@Timeout(300)
class FullAuditVolumeTest {
    private static final long VOLUME_BYTES = 32L << 20;
    private static final int BLOCK_BYTES = 4096;

    /** The reserves hold 1 MiB, and each record of the test has more than 10 KB. */
    private static final int MAX_RESERVED_RECORD_COUNT = 105;

    @AutoClose
    private final Closer closer = Closer.create();

    @Test
    void changesRunOnReservedSpaceAndNeverWithoutARecord(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path auditDirectory = node.getConfig().sql().auditDirectory();
        var volume = closer.register(new LoopVolume(directory.resolve("audit.img"), auditDirectory, VOLUME_BYTES));
        closer.register(cluster).start();
        executeSql(node, "CREATE DATABASE shop");
        executeSql(node, "CREATE TABLE shop.seat (id INT)");
        cluster.stop();
        Path filler = fillVolume(auditDirectory);

        List<String> executed = new ArrayList<>();
        for (String sql : List.of("TRUNCATE shop.seat", "DROP TABLE shop.seat")) {
            cluster.start();
            executeSql(node, sql);
            executed.add(sql);
            cluster.kill();
        }
        cluster.start();
        Throwable failure = catchThrowable(() -> {
            for (int index = 0; index <= MAX_RESERVED_RECORD_COUNT; index++) {
                String sql = "CREATE VIEW shop.view%d AS SELECT '%s' AS text".formatted(index, "x".repeat(10_000));
                executeSql(node, sql);
                executed.add(sql);
            }
        });
        cluster.kill();
        volume.dropUnsyncedWrites();

        String records = readChanges(auditDirectory);
        assertThat(executed).allMatch(records::contains, "has a record").hasSizeGreaterThan(40);
        assertThat(failure).hasMessageContaining("Error writing the audit log");
        cluster.start();
        assertThat(executeSql(node, "SHOW TABLES FROM shop")).hasSize(executed.size() - 2);

        Directories.deleteRecursively(filler);
        Operator.waitUntil(
                "a change succeeds", () -> catchThrowable(() -> executeSql(node, "DROP VIEW shop.view0")) == null);
    }

    @Test
    void followerRepeatsAChangeThatHadNoRecord(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "mounts need root");
        try (var followed = new FollowedSource(Product.MYSQL, directory, "UTC")) {
            LocalNode node = followed.getNode();
            Path auditDirectory = node.getConfig().sql().auditDirectory();
            SystemCommands.runCommand("mount", "--types", "tmpfs", "--read-only", "none", auditDirectory);
            try {
                followed.getSource().executeSql("CREATE DATABASE shop");
                Operator.waitForLogMessage(node, "Error writing the audit log");
                assertThat(executeSql(node, "SHOW DATABASES")).doesNotContain("shop");
            } finally {
                SystemCommands.runCommand("umount", "--lazy", auditDirectory);
            }

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .isEmpty();
            assertThat(executeSql(node, "SHOW DATABASES")).contains("shop");
        }
    }

    /** Returns the directory that has all blocks and inodes. */
    private static Path fillVolume(Path directory) throws IOException {
        Path filler = Files.createDirectory(directory.resolve("filler"));
        Path blocks = Files.createFile(filler.resolve("blocks"));
        for (long index = LinuxFiles.countFreeInodes(directory); index > 0; index--) {
            Files.createFile(filler.resolve("inode" + index));
        }
        assertThatThrownBy(() -> {
                    while (true) {
                        Files.write(blocks, new byte[BLOCK_BYTES], StandardOpenOption.APPEND);
                    }
                })
                .hasMessageContaining("No space");
        return filler;
    }

    private static String readChanges(Path directory) throws IOException {
        var records = new StringBuilder();
        for (Path file : Directories.listEntries(directory)) {
            if (file.getFileName().toString().startsWith("changes-")) {
                records.append(Files.readString(file));
            }
        }
        return records.toString();
    }
}
