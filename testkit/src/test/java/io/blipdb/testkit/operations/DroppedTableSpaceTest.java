package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedTableSpaceTest {
    private static final long VOLUME_BYTES = 384L << 20;
    private static final long LARGE_VOLUME_BYTES = 1L << 30;
    private static final int BANNER_COUNT = 32;
    private static final int TABLE_FULL = 1114;
    private static final Duration FULL_DURATION = Duration.ofSeconds(10);

    /** Outlasts the flush of the deletion, and the compaction that would follow it. */
    private static final Duration SNAPSHOT_DURATION = Duration.ofSeconds(15);

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE shop.posters", "DELETE FROM shop.posters"})
    void spaceIsFreedAfterAnEarlierSnapshotEnds(String deletion, @TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        try (var _ = new LoopVolume(
                        directory.resolve("node1.img"), node.getConfig().dataDirectory(), VOLUME_BYTES);
                cluster) {
            cluster.start();
            BookingWriter.createTable(node);
            executeSql(node, "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)");
            fillVolume(node);
            Path store = node.getConfig().dataDirectory().resolve("store");

            try (Connection reader = Operator.openConnection(node)) {
                executeSql(reader, "BEGIN");
                executeSql(reader, "SELECT COUNT(*) FROM shop.bookings");
                executeSql(node, deletion);
                Thread.sleep(SNAPSHOT_DURATION);
                assertThat(measureSizeBytes(store)).isGreaterThan(VOLUME_BYTES / 4);
            }

            waitUntil("the rows are freed", () -> measureSizeBytes(store) < VOLUME_BYTES / 16);
        }
    }

    @Test
    void tableThatIsLargerThanTheFreeSpaceIsNotCopiedForASnapshot(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path dataDirectory = node.getConfig().dataDirectory();
        try (var _ = new LoopVolume(directory.resolve("node1.img"), dataDirectory, LARGE_VOLUME_BYTES);
                cluster) {
            cluster.start();
            BookingWriter.createTable(node);
            executeSql(node, "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)");
            insertImages(node, LARGE_VOLUME_BYTES / 2);
            flushStore(node, directory.resolve("first"));

            try (Connection reader = Operator.openConnection(node)) {
                executeSql(reader, "BEGIN");
                executeSql(reader, "SELECT COUNT(*) FROM shop.bookings");
                executeSql(node, "DROP TABLE shop.posters");
                flushStore(node, directory.resolve("second"));

                var stopwatch = Stopwatch.createStarted();
                while (stopwatch.elapsed().compareTo(SNAPSHOT_DURATION) < 0) {
                    assertThat(dataDirectory.toFile().getUsableSpace()).isGreaterThan(LARGE_VOLUME_BYTES / 32);
                    Thread.sleep(Duration.ofMillis(5));
                }
                executeSql(node, "INSERT INTO shop.bookings VALUES (1)");
            }

            Path store = dataDirectory.resolve("store");
            waitUntil("the rows are freed", () -> measureSizeBytes(store) < LARGE_VOLUME_BYTES / 16);
        }
    }

    @Test
    void smallTableIsUpdatedWhileASnapshotKeepsALargeDroppedOne(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        try (var _ = new LoopVolume(
                        directory.resolve("node1.img"), node.getConfig().dataDirectory(), LARGE_VOLUME_BYTES);
                cluster) {
            cluster.start();
            BookingWriter.createTable(node);
            executeSql(node, "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)");
            executeSql(node, "CREATE TABLE shop.banners (id INT PRIMARY KEY, image LONGBLOB)");
            insertImages(node, LARGE_VOLUME_BYTES / 2);
            flushStore(node, directory.resolve("first"));

            try (Connection reader = Operator.openConnection(node)) {
                executeSql(reader, "BEGIN");
                executeSql(reader, "SELECT COUNT(*) FROM shop.bookings");
                executeSql(node, "DROP TABLE shop.posters");
                flushStore(node, directory.resolve("second"));

                replaceBanners(node, 4 * LARGE_VOLUME_BYTES);
            }
        }
    }

    @Test
    void dropUnderASnapshotDoesNotReduceTheSpaceForNewRows(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        String createTable = "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)";
        try (var _ = new LoopVolume(
                        directory.resolve("node1.img"), node.getConfig().dataDirectory(), LARGE_VOLUME_BYTES);
                cluster) {
            cluster.start();
            BookingWriter.createTable(node);
            executeSql(node, createTable);
            insertImages(node, 448L << 20);
            flushStore(node, directory.resolve("first"));

            try (Connection reader = Operator.openConnection(node)) {
                executeSql(reader, "BEGIN");
                executeSql(reader, "SELECT COUNT(*) FROM shop.bookings");
                executeSql(node, "DROP TABLE shop.posters");
                executeSql(node, createTable);

                assertThat(catchThrowable(() -> insertImages(node, 176L << 20)))
                        .as("the new rows fit")
                        .isNull();
            }
        }
    }

    private static void replaceBanners(LocalNode node, long totalBytes) throws Exception {
        var random = new Random(1);
        byte[] image = new byte[1 << 20];
        try (Connection connection = Operator.openConnection(node);
                PreparedStatement replace = connection.prepareStatement("REPLACE INTO shop.banners VALUES (?, ?)")) {
            for (int index = 0; index < totalBytes / image.length; index++) {
                random.nextBytes(image);
                replace.setInt(1, index % BANNER_COUNT);
                replace.setBytes(2, image);
                assertThat(tryInsert(replace)).as("the update is accepted").isTrue();
            }
        }
    }

    private static void flushStore(LocalNode node, Path backup) throws Exception {
        new ControlClient(node.getConfig()).createBackup(backup);
    }

    private static void insertImages(LocalNode node, long totalBytes) throws Exception {
        var random = new Random(1);
        byte[] image = new byte[1 << 20];
        try (Connection connection = Operator.openConnection(node);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.posters VALUES (?, ?)")) {
            for (int rowId = 0; rowId < totalBytes / image.length; rowId++) {
                random.nextBytes(image);
                insert.setInt(1, rowId);
                insert.setBytes(2, image);
                waitUntil("the row is inserted", () -> tryInsert(insert));
            }
        }
    }

    private static boolean tryInsert(PreparedStatement insert) {
        try {
            insert.execute();
            return true;
        } catch (SQLException refusal) {
            assertThat(refusal.getErrorCode()).isEqualTo(TABLE_FULL);
            return false;
        }
    }

    private static void fillVolume(LocalNode node) throws Exception {
        var random = new Random(1);
        byte[] image = new byte[256 << 10];
        try (Connection connection = Operator.openConnection(node);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.posters VALUES (?, ?)")) {
            // The first refusals end once compaction has caught up.
            var sinceInsertion = Stopwatch.createStarted();
            for (int rowId = 0; sinceInsertion.elapsed().compareTo(FULL_DURATION) < 0; rowId++) {
                random.nextBytes(image);
                insert.setInt(1, rowId);
                insert.setBytes(2, image);
                try {
                    insert.execute();
                    sinceInsertion.reset().start();
                } catch (SQLException refusal) {
                    assertThat(refusal.getErrorCode()).isEqualTo(TABLE_FULL);
                    Thread.sleep(Duration.ofMillis(200));
                }
            }
        }
    }

    private static long measureSizeBytes(Path store) {
        return Streams.stream(Files.fileTraverser().breadthFirst(store.toFile()))
                .mapToLong(File::length)
                .sum();
    }
}
