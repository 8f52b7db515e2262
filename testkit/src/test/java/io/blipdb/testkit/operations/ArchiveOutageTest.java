package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose {@code archive_dir} is missing while it commits much more than its {@code log_retention}. */
class ArchiveOutageTest {
    private static final long SMALL_VOLUME_BYTES = 384L << 20;
    private static final int IMAGE_BYTES = 256 << 10;
    private static final int FLUSH_COUNT = 6;

    @TempDir
    Path directory;

    private Path archive;
    private Path backup;
    private LocalCluster original;
    private LocalNode node;

    @BeforeEach
    void createCluster() throws Exception {
        archive = directory.resolve("archive");
        backup = directory.resolve("backup");
        original = LocalCluster.create(
                directory.resolve("original"),
                LocalCluster.createLoopbackMembers(1),
                Operator.ROOT_PASSWORD,
                Map.of("archive_dir", "'" + archive + "'", "log_retention", "'8MiB'", "warm_up_timeout", "'0s'"));
        node = original.getNode("node1");
    }

    @Test
    void backlogOutlastsLogRetentionAndARestartAndIsDiscardedOnceArchived() throws Exception {
        try (var _ = original) {
            startAndCommit(24 << 20);
            node.kill();
            node.start();
            node.awaitReady(Duration.ofMinutes(1));

            endOutageAndRestore();
            waitUntilLogIsBelow(12 << 20);
        }
    }

    @Test
    @ExpectedFailure(issue = "archive_gets_gaps", message = "has a gap")
    void backlogOutlastsTheFreeSpaceOfTheLog() throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        try (var _ = new LoopVolume(
                        directory.resolve("node1.img"), node.getConfig().dataDirectory(), SMALL_VOLUME_BYTES);
                var _ = original) {
            startAndCommit(SMALL_VOLUME_BYTES / 3);
            waitUntilLogIsBelow(SMALL_VOLUME_BYTES / 4);

            endOutageAndRestore();
        }
    }

    private void startAndCommit(long totalBytes) throws Exception {
        original.start();
        var control = new ControlClient(node.getConfig());
        control.createBackup(backup);
        var random = new Random(1);
        byte[] image = new byte[IMAGE_BYTES];
        try (Connection connection = Operator.openConnection(node)) {
            executeScript(connection, "CREATE DATABASE shop; CREATE TABLE shop.poster (image LONGBLOB)");
            for (int index = 0; index < FLUSH_COUNT; index++) {
                try (PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.poster VALUES (?)")) {
                    for (long sizeBytes = 0; sizeBytes < totalBytes / FLUSH_COUNT; sizeBytes += IMAGE_BYTES) {
                        random.nextBytes(image);
                        insert.setBytes(1, image);
                        insert.execute();
                    }
                }
                executeSql(connection, "TRUNCATE shop.poster");
                // A backup flushes the store, after which the log may discard what precedes it.
                control.createBackup(directory.resolve("backup" + index));
            }
        }
    }

    private void endOutageAndRestore() throws Exception {
        long lastSeqno = readStatus("wsrep_last_committed");
        Files.createDirectory(archive);
        Operator.waitUntil("the archive is current", () -> readStatus("blipdb_archived_seqno") >= lastSeqno);
        try (LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            String config = Operator.formatConfigOption(restored.getNode("node1"));
            Operator.runBlipDb(
                    0, "backup", "restore", config, backup, "--archive", archive, "--until-seqno", lastSeqno);
        }
    }

    /** The log discards segments only when it syncs, so each attempt commits. */
    private void waitUntilLogIsBelow(long sizeBytes) throws Exception {
        Operator.waitUntil("the log is trimmed", () -> {
            executeSql(node, "INSERT INTO shop.poster VALUES ('')");
            return readStatus("blipdb_log_size_bytes") < sizeBytes;
        });
    }

    private long readStatus(String name) throws Exception {
        return Long.parseLong(
                executeSql(node, "SHOW STATUS LIKE '" + name + "'").getLast());
    }
}
