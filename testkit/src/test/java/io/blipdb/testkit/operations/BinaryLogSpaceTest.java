package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitForLogMessage;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BinaryLogSpaceTest {
    private static final int VOLUME_MEBIBYTES = 512;

    @Test
    void nodeWithoutRoomForADeletionDiscardsItsCopyAndResumesAtTheSamePosition(@TempDir Path directory)
            throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 2);
        LocalNode small = cluster.getNode("node1");
        LocalNode large = cluster.getNode("node2");
        try (var _ = new LoopVolume(
                        directory.resolve("node1.img"), small.getConfig().dataDirectory(), VOLUME_MEBIBYTES << 20);
                cluster) {
            cluster.start();
            BookingWriter.createTable(small);
            executeSql(small, "CREATE TABLE shop.documents (id INT PRIMARY KEY, body LONGBLOB)");
            // The store compresses the rows, and their before-images exceed the volume.
            for (int rowId = 0; rowId < VOLUME_MEBIBYTES; rowId++) {
                executeSql(small, "INSERT INTO shop.documents VALUES (" + rowId + ", REPEAT('x', 1 << 20))");
            }
            executeSql(small, "SET GLOBAL log_bin = ON");
            List<String> beforeDeletion = readLogEnd(small);

            executeSql(small, "DELETE FROM shop.documents");

            waitForLogMessage(small, "writes the binary log again");
            assertThat(readEvents(1, small, beforeDeletion)).contains("This node lacks");
            List<String> afterDeletion = readLogEnd(small);
            assertThat(afterDeletion).isEqualTo(readLogEnd(large)).isNotEqualTo(beforeDeletion);
            executeSql(large, "INSERT INTO shop.bookings VALUES (7)");
            assertThat(readEvents(0, small, afterDeletion))
                    .contains("@1=7")
                    .isEqualTo(readEvents(0, large, afterDeletion));

            cluster.kill();
            cluster.start();
            waitUntil(
                    "the node has the others' position", () -> readLogEnd(small).equals(readLogEnd(large)));
            assertThat(executeSql(small, "SELECT COUNT(*) FROM shop.documents")).containsExactly("0");
        }
    }

    /** Release 0.2.0 stopped in this state. */
    @Test
    void nodeStartsOnAVolumeThatItsBinaryLogHasFilled(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path data = node.getConfig().dataDirectory();
        try (var _ = new LoopVolume(directory.resolve("node1.img"), data, VOLUME_MEBIBYTES << 20);
                cluster) {
            cluster.start();
            executeSql(node, "SET GLOBAL log_bin = ON");
            BookingWriter.createTable(node);
            executeSql(node, "INSERT INTO shop.bookings VALUES (7)");
            Path logFile = data.resolve("binlog").resolve(readLogEnd(node).getFirst());
            cluster.kill();
            Files.deleteIfExists(data.resolve("ballast"));
            assertThatThrownBy(() -> SystemCommands.runCommand("fallocate", "--length", "2G", logFile))
                    .hasMessageContaining("No space");

            cluster.start();

            executeSql(node, "INSERT INTO shop.bookings VALUES (8)");
            assertThat(executeSql(node, "SELECT id FROM shop.bookings")).containsExactly("7", "8");
        }
    }

    @Test
    void smallLogSurvivesWhileOtherFilesUseTheMargin(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path data = node.getConfig().dataDirectory();
        try (var _ = new LoopVolume(directory.resolve("node1.img"), data, VOLUME_MEBIBYTES << 20);
                cluster) {
            cluster.start();
            executeSql(node, "SET GLOBAL log_bin = ON");
            BookingWriter.createTable(node);
            executeSql(node, "INSERT INTO shop.bookings VALUES (7), (8)");
            List<String> start = readLogEnd(node);
            node.stop();
            long fillerBytes = data.toFile().getUsableSpace() - (28L << 20);
            SystemCommands.runCommand("fallocate", "--length", "" + fillerBytes, data.resolve("filler"));

            cluster.start();
            executeSql(node, "DELETE FROM shop.bookings WHERE id = 7");

            assertThat(readEvents(0, node, start)).contains("DELETE FROM", "@1=7");
        }
    }

    private static List<String> readLogEnd(LocalNode node) throws Exception {
        return executeSql(node, "SHOW BINARY LOG STATUS");
    }

    private static String readEvents(int expectedExitCode, LocalNode node, List<String> start) throws Exception {
        return Operator.runProcess(
                expectedExitCode,
                Operator.createClientCommand(
                        Operator.HOME + "/build/tools/mysql/bin/mysqlbinlog",
                        node,
                        "--read-from-remote-server",
                        "--verbose",
                        "--start-position=" + start.get(1),
                        start.getFirst()));
    }
}
