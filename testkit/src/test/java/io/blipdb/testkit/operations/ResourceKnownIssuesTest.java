package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of nodes with little memory or disk. */
class ResourceKnownIssuesTest {
    private static final long SMALL_VOLUME_BYTES = 384L << 20;
    private static final int IMAGE_BYTES = 256 << 10;
    private static final String POSTER_SCHEMA = "CREATE DATABASE shop; CREATE TABLE shop.poster (image LONGBLOB)";

    @TempDir
    Path directory;

    @Test
    @ExpectedFailure(issue = "one_full_disk_stops_all_inserts", message = "the inserts.*the disk of node1")
    void majorityWithFreeSpaceKeepsInserting() throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        try (Closer closer = Closer.create()) {
            LocalCluster cluster = Operator.createCluster(directory, 3);
            closer.register(new LoopVolume(
                    directory.resolve("node1.img"),
                    cluster.getNode("node1").getConfig().dataDirectory(),
                    SMALL_VOLUME_BYTES));
            closer.register(cluster).start();
            try (Connection connection = Operator.openConnection(cluster.getNode("node3"))) {
                executeScript(connection, POSTER_SCHEMA);

                assertThatCode(() -> insertImages(connection, SMALL_VOLUME_BYTES))
                        .as("the inserts")
                        .doesNotThrowAnyException();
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
