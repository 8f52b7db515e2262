package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedTableSpaceTest {
    private static final long VOLUME_BYTES = 384L << 20;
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
