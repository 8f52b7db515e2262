package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only archive, that of node1, accepts nothing while the cluster commits much more than its {@code log_retention}. */
class ArchiveOutageTest {
    private static final long SMALL_VOLUME_BYTES = 384L << 20;
    private static final int IMAGE_BYTES = 256 << 10;
    private static final int FLUSH_COUNT = 6;
    private static final String SMALL_INSERT = "INSERT INTO shop.poster VALUES ('')";
    private static final String GET_LOCK = "SELECT GET_LOCK(UUID(), 0)";

    @TempDir
    Path directory;

    private Path archive;
    private Path backup;
    private LocalCluster original;
    private LocalNode node;

    @Test
    void backlogOutlastsLogRetentionAndARestartAndIsDiscardedOnceArchived() throws Exception {
        try (var _ = createCluster(1)) {
            startAndBackUp();
            commitImages(node, 24 << 20);
            restartNodes(List.of(node));

            Files.createDirectory(archive);
            restoreLastCommit();
            waitUntilLogIsBelow(node, 12 << 20);
        }
    }

    @Test
    void backlogThatExhaustsItsSpaceStopsWritesUntilTheArchiveReturns() throws Exception {
        createCluster(1);
        try (var _ = createSmallVolume(node);
                var _ = original) {
            startAndBackUp();
            // The table of images can be empty when writes stop, and a statement that changes no row is not refused.
            executeSql(node, "CREATE TABLE shop.seat (id INT PRIMARY KEY) AS SELECT 1 AS id, 0 AS sold");
            assertRefused(() -> commitImages(node, SMALL_VOLUME_BYTES / 3));
            assertRefused(() -> executeSql(node, "DELETE FROM shop.seat"));
            assertRefused(() -> executeSql(node, "UPDATE shop.seat SET id = 2"));
            assertRefused(() -> executeSql(node, "UPDATE shop.seat SET sold = 1"));
            assertThat(executeSql(node, "SELECT id FROM shop.seat WHERE sold = 0"))
                    .containsExactly("1");

            Files.createDirectory(archive);
            waitUntilWritable(node);
            restoreLastCommit();
        }
    }

    @Test
    void locksStopBeforeTheirEntriesExhaustTheVolume() throws Exception {
        createCluster(1);
        try (var _ = createSmallVolume(node);
                var _ = original) {
            startAndBackUp();
            executeSql(node, "CREATE TABLE shop.seat (id INT PRIMARY KEY) AS SELECT 1 AS id");
            assertRefused(() -> commitImages(node, SMALL_VOLUME_BYTES / 3));
            try (Connection holder = Operator.openConnection(node)) {
                assertThat(executeSql(holder, "SELECT GET_LOCK('held', 0)")).containsExactly("1");
                // This has the effect of hours of locks on the backlog's share of the volume.
                Path filler = node.getConfig().dataDirectory().resolve("filler");
                long keptBytes = readStatus(node, "blipdb_log_size_bytes") / 2;
                SystemCommands.runCommand(
                        "fallocate", "--length", filler.getParent().toFile().getUsableSpace() - keptBytes, filler);
                Operator.waitUntil("locks stop", () -> catchThrowable(() -> executeSql(node, GET_LOCK)) != null);

                assertRefused(() -> executeSql(node, GET_LOCK));
                assertRefused(() -> executeSql(holder, "LOCK TABLES shop.seat WRITE"));
                executeSql(holder, "BEGIN");
                assertRefused(() -> executeSql(holder, "SELECT id FROM shop.seat WHERE id = 1 FOR UPDATE"));
                assertRefused(() -> executeSql(holder, "SELECT id FROM shop.seat FOR UPDATE SKIP LOCKED"));
                assertThat(executeSql(holder, "SELECT id FROM shop.seat")).containsExactly("1");
                executeSql(holder, "COMMIT");
                assertThat(executeSql(holder, "SELECT RELEASE_LOCK('held')")).containsExactly("1");
                Files.delete(filler);
            }

            Files.createDirectory(archive);
            waitUntilWritable(node);
            assertThat(executeSql(node, "SELECT GET_LOCK('held', 0)")).containsExactly("1");
        }
    }

    @Test
    void absentArchiverStopsWritesOnAllMembersUntilTheGapIsAccepted() throws Exception {
        createCluster(3);
        LocalNode small = original.getNode("node2");
        LocalNode writer = original.getNode("node3");
        try (var _ = createSmallVolume(small);
                var _ = original) {
            Files.createDirectory(archive);
            startAndBackUp();
            String config = Operator.formatConfigOption(writer);
            assertThat(Operator.runBlipDb(1, "backup", "accept-gap", config)).contains("no gap to accept");
            node.stop();
            assertRefused(() -> commitImages(writer, SMALL_VOLUME_BYTES / 2));
            assertRefused(() -> executeSql(small, SMALL_INSERT));

            Operator.runBlipDb(0, "backup", "accept-gap", config);

            waitUntilWritable(small);
            waitUntilWritable(writer);
            new ControlClient(small.getConfig()).createBackup(directory.resolve("flush-small"));
            waitUntilLogIsBelow(small, 12 << 20);
            waitUntilLogIsBelow(writer, 12 << 20);
            restartNodes(List.of(node));
            waitUntilArchived();
            assertThat(readStatus(node, "blipdb_archive_gap_seqno")).isPositive();
        }
    }

    @Test
    void archiverFetchesItsBacklogFromRestartedMembersAfterAFullCopy() throws Exception {
        try (var _ = createCluster(3)) {
            Files.createDirectory(archive);
            startAndBackUp();
            List<LocalNode> others = original.getNodes().subList(1, 3);
            commitImages(node, 24 << 20);
            for (LocalNode other : others) {
                new ControlClient(other.getConfig()).createBackup(directory.resolve("flush-" + other.getName()));
                waitUntilLogIsBelow(other, 12 << 20);
            }
            node.stop();
            restartNodes(others);
            commitImages(others.getFirst(), 24 << 20);
            restartNodes(others);
            commitImages(others.getLast(), 12 << 20);

            Directories.deleteRecursively(node.getConfig().dataDirectory());
            restartNodes(List.of(node));

            assertThat(Files.readString(node.getLogFile())).contains("full copy");
            restoreLastCommit();
            assertThat(readStatus(node, "blipdb_archive_gap_seqno")).isZero();
        }
    }

    @CanIgnoreReturnValue
    private LocalCluster createCluster(int nodeCount) throws Exception {
        archive = directory.resolve("archive");
        backup = directory.resolve("backup");
        original = LocalCluster.create(
                directory.resolve("original"),
                LocalCluster.createLoopbackMembers(nodeCount),
                Operator.ROOT_PASSWORD,
                Map.of("log_retention", "'8MiB'", "warm_up_timeout", "'0s'"));
        node = original.getNode("node1");
        Path configFile = node.getConfig().file();
        Files.writeString(configFile, "archive_dir = '" + archive + "'\n" + Files.readString(configFile));
        return original;
    }

    private LoopVolume createSmallVolume(LocalNode owner) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        return new LoopVolume(directory.resolve("volume.img"), owner.getConfig().dataDirectory(), SMALL_VOLUME_BYTES);
    }

    private void startAndBackUp() throws Exception {
        original.start();
        new ControlClient(node.getConfig()).createBackup(backup);
        try (Connection connection = Operator.openConnection(node)) {
            executeScript(connection, "CREATE DATABASE shop; CREATE TABLE shop.poster (image LONGBLOB)");
        }
    }

    private void commitImages(LocalNode writer, long totalBytes) throws Exception {
        var random = new Random(1);
        byte[] image = new byte[IMAGE_BYTES];
        try (Connection connection = Operator.openConnection(writer)) {
            for (int index = 0; index < FLUSH_COUNT; index++) {
                try (PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.poster VALUES (?)")) {
                    for (long sizeBytes = 0; sizeBytes < totalBytes / FLUSH_COUNT; sizeBytes += IMAGE_BYTES) {
                        random.nextBytes(image);
                        insert.setBytes(1, image);
                        insert.execute();
                    }
                }
                executeSql(connection, "TRUNCATE shop.poster");
                executeSql(connection, SMALL_INSERT);
                // A backup flushes the store, after which the log may discard what precedes it.
                new ControlClient(writer.getConfig())
                        .createBackup(
                                Files.createTempDirectory(directory, "flush").resolve("backup"));
            }
        }
    }

    private static void restartNodes(List<LocalNode> nodes) throws Exception {
        for (LocalNode restarted : nodes) {
            restarted.kill();
        }
        for (LocalNode restarted : nodes) {
            restarted.start();
        }
        for (LocalNode restarted : nodes) {
            restarted.awaitReady(Duration.ofMinutes(1));
        }
    }

    private static void assertRefused(ThrowingCallable write) {
        assertThatThrownBy(write)
                .hasMessageContainingAll("the archive of node1", "blipdb backup accept-gap")
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getErrorCode()).isEqualTo(1114));
    }

    private void restoreLastCommit() throws Exception {
        long lastSeqno = readStatus(node, "wsrep_last_committed");
        waitUntilArchived();
        try (LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            String config = Operator.formatConfigOption(restored.getNode("node1"));
            Operator.runBlipDb(
                    0, "backup", "restore", config, backup, "--archive", archive, "--until-seqno", lastSeqno);
        }
    }

    private void waitUntilArchived() throws Exception {
        long lastSeqno = readStatus(node, "wsrep_last_committed");
        Operator.waitUntil("the archive is current", () -> readStatus(node, "blipdb_archived_seqno") >= lastSeqno);
    }

    private static void waitUntilWritable(LocalNode writer) throws Exception {
        Operator.waitUntil("writes resume", () -> catchThrowable(() -> executeSql(writer, SMALL_INSERT)) == null);
    }

    private static void waitUntilLogIsBelow(LocalNode owner, long sizeBytes) throws Exception {
        Operator.waitUntil("the log is trimmed", () -> readStatus(owner, "blipdb_log_size_bytes") < sizeBytes);
    }

    private static long readStatus(LocalNode owner, String name) throws Exception {
        return Long.parseLong(
                executeSql(owner, "SHOW STATUS LIKE '" + name + "'").getLast());
    }
}
