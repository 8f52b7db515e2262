package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes, of which node1 has too little disk space for the data. */
class FullMemberTest {
    private static final long SMALL_VOLUME_BYTES = 640L << 20;
    private static final long LARGE_VOLUME_BYTES = 4L << 30;
    private static final long FILLER_BYTES = 224L << 20;
    private static final long DATA_BYTES = 320L << 20;
    private static final int IMAGE_BYTES = 256 << 10;
    private static final String POSTER_SCHEMA = "CREATE DATABASE shop; CREATE TABLE shop.poster (image LONGBLOB)";
    private static final String CHECKSUM_QUERY = "SELECT COUNT(*), SUM(CRC32(image)) FROM shop.poster";

    @TempDir
    Path directory;

    @Test
    void majorityWithFreeSpaceKeepsInsertingAndTheMemberRejoinsWithSpace() throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        try (Closer closer = Closer.create()) {
            LocalCluster cluster = Operator.createCluster(directory, 3);
            LocalNode fullNode = cluster.getNode("node1");
            for (LocalNode node : cluster.getNodes()) {
                closer.register(new LoopVolume(
                        directory.resolve(node.getName() + ".img"),
                        node.getConfig().dataDirectory(),
                        node.equals(fullNode) ? SMALL_VOLUME_BYTES : LARGE_VOLUME_BYTES));
            }
            Path filler = fullNode.getConfig().dataDirectory().resolve("filler");
            SystemCommands.runCommand("fallocate", "--length", FILLER_BYTES, filler);
            closer.register(cluster).start();
            try (Connection connection = Operator.openConnection(cluster.getNode("node3"))) {
                executeScript(connection, POSTER_SCHEMA);

                assertThatCode(() -> insertImages(connection, DATA_BYTES))
                        .as("the inserts")
                        .doesNotThrowAnyException();

                Operator.waitForLogMessage(fullNode, "Leaving the cluster");
                Files.delete(filler);
                fullNode.awaitReady(LocalCluster.READY_TIMEOUT);
                List<String> expected = executeSql(connection, CHECKSUM_QUERY);
                assertThat(expected).startsWith("" + DATA_BYTES / IMAGE_BYTES);
                // Until it notices its isolation, the node is still ready, and a query waits for its return.
                Operator.waitUntil(
                        "the node answers", () -> catchThrowable(() -> executeSql(fullNode, CHECKSUM_QUERY)) == null);
                assertThat(executeSql(fullNode, CHECKSUM_QUERY)).isEqualTo(expected);
            }
        }
    }

    private static void insertImages(Connection connection, long totalBytes) throws Exception {
        var random = new Random(1);
        byte[] image = new byte[IMAGE_BYTES];
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.poster VALUES (?)")) {
            for (long sizeBytes = 0; sizeBytes < totalBytes; sizeBytes += IMAGE_BYTES) {
                random.nextBytes(image);
                insert.setBytes(1, image);
                insert.execute();
            }
        }
    }
}
