package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitForLogMessage;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes on small volumes, of which only that of node3 is larger, so that no quorum has more space. */
class DiskSpaceTest {
    private static final long SMALL_VOLUME_BYTES = 384L << 20;
    private static final int IMAGE_BYTES = 256 << 10;
    private static final int TABLE_FULL = 1114;

    private final Closer closer = Closer.create();
    private final Random random = new Random(1);
    private LocalCluster cluster;
    private int posterCount;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        cluster = Operator.createCluster(directory, 3);
        for (LocalNode node : cluster.getNodes()) {
            closer.register(new LoopVolume(
                    directory.resolve(node.getName() + ".img"),
                    node.getConfig().dataDirectory(),
                    node.getName().equals("node3") ? 4 * SMALL_VOLUME_BYTES : SMALL_VOLUME_BYTES));
        }
        closer.register(cluster).start();
        LocalNode node = cluster.getNode("node3");
        BookingWriter.createTable(node);
        executeSql(node, "INSERT INTO shop.bookings VALUES (1), (2), (3), (4)");
        executeSql(node, "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)");
    }

    @AfterEach
    void stopCluster() throws IOException {
        closer.close();
    }

    @Test
    void fullDisksOfAMajorityStopNewDataEverywhereUntilRowsAreDeletedOrDropped() throws Exception {
        LocalNode node = cluster.getNode("node3");

        fillClusterThrough(node);

        assertThat((long) posterCount * IMAGE_BYTES).isGreaterThan(SMALL_VOLUME_BYTES / 3);
        waitForLogMessage(cluster.getNode("node1"), "Disk space is low");
        assertThat(executeSql(node, "SELECT COUNT(*) FROM shop.posters")).containsExactly("" + posterCount);
        executeSql(node, "DELETE FROM shop.posters");
        waitUntil("deleted rows are freed", () -> readHeadroomBytes(node) > SMALL_VOLUME_BYTES / 3);

        fillClusterThrough(node);

        executeSql(node, "DROP TABLE shop.posters");
        waitUntil("the dropped table is freed", () -> readHeadroomBytes(node) > SMALL_VOLUME_BYTES / 3);
        executeSql(node, "INSERT INTO shop.bookings VALUES (5)");
        for (LocalNode member : cluster.getNodes()) {
            assertThat(executeSql(member, "SELECT COUNT(*) FROM shop.bookings")).containsExactly("5");
        }
    }

    @Test
    void laggingNodeCatchesUpFromExhaustedVolumes() throws Exception {
        LocalNode laggingNode = cluster.getNode("node1");
        laggingNode.kill();
        executeSql(cluster.getNode("node3"), "INSERT INTO shop.bookings VALUES (5)");
        killNodesAndExhaustVolumes();
        for (LocalNode node : cluster.getNodes().reversed()) {
            node.start();
            if (node.getName().equals("node2")) {
                node.awaitReady(LocalCluster.READY_TIMEOUT);
                waitUntil("the node reports a full cluster", () -> readHeadroomBytes(node) == 0);
            }
        }

        assertThatCode(() -> laggingNode.awaitReady(Duration.ofSeconds(20))).doesNotThrowAnyException();
    }

    @Test
    void nodesRestartOnExhaustedVolumesAndServeReadsAndDeletions() throws Exception {
        killNodesAndExhaustVolumes();

        cluster.start();

        LocalNode node = cluster.getNode("node2");
        waitUntil("the node reports a full cluster", () -> readHeadroomBytes(node) == 0);
        for (String statement : new String[] {
            "INSERT INTO shop.bookings VALUES (5)",
            "UPDATE shop.bookings SET id = 6 WHERE id = 1",
            "CREATE TABLE shop.venues (id INT PRIMARY KEY)",
            "CREATE INDEX by_id ON shop.bookings (id)",
            "CREATE TABLE shop.copy AS SELECT * FROM shop.bookings"
        }) {
            assertThatThrownBy(() -> executeSql(node, statement), "%s", statement)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(TABLE_FULL));
        }
        try (Connection connection = Operator.openConnection(node)) {
            executeSql(connection, "CREATE TEMPORARY TABLE shop.expired AS SELECT 1 AS id");
            executeSql(connection, "DELETE FROM shop.bookings WHERE id IN (SELECT id FROM shop.expired)");
        }
        executeSql(node, "TRUNCATE shop.posters");
        assertThat(executeSql(node, "SELECT id FROM shop.bookings ORDER BY id")).containsExactly("2", "3", "4");

        // The volume of node1 stays exhausted, but the others are a quorum.
        Files.delete(getFillerFile(cluster.getNode("node2")));
        Files.delete(getFillerFile(cluster.getNode("node3")));
        waitUntil("writes resume", () -> readHeadroomBytes(node) > 0);
        executeSql(node, "INSERT INTO shop.bookings VALUES (5)");
    }

    private void killNodesAndExhaustVolumes() throws IOException {
        cluster.kill();
        for (LocalNode node : cluster.getNodes()) {
            assertThatThrownBy(() -> SystemCommands.runCommand("fallocate", "--length", "2G", getFillerFile(node)))
                    .hasMessageContaining("No space");
        }
    }

    private void fillClusterThrough(LocalNode node) throws SQLException {
        byte[] image = new byte[IMAGE_BYTES];
        try (Connection connection = Operator.openConnection(node);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.posters VALUES (?, ?)")) {
            assertThatThrownBy(() -> {
                        for (posterCount = 0; (long) posterCount * IMAGE_BYTES < SMALL_VOLUME_BYTES; posterCount++) {
                            random.nextBytes(image);
                            insert.setInt(1, posterCount);
                            insert.setBytes(2, image);
                            insert.execute();
                        }
                    })
                    .hasMessageMatching(".*the disk of node[12] .*")
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(TABLE_FULL));
        }
    }

    private static long readHeadroomBytes(LocalNode node) throws SQLException {
        return Long.parseLong(executeSql(node, "SHOW STATUS LIKE 'blipdb_cluster_disk_headroom_bytes'")
                .getLast());
    }

    private static Path getFillerFile(LocalNode node) {
        return node.getConfig().dataDirectory().resolve("filler");
    }
}
