package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRetentionTest {
    private static final long VOLUME_BYTES = 512L << 20;

    /** Each has 1 MB, so together they are three times the default {@code log_retention}. */
    private static final int COMMIT_COUNT = 150;

    @Test
    void memberCatchesUpFromTheLogAfterAPauseBelowTheEvictionTimeout(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        try (Closer closer = Closer.create()) {
            LocalCluster cluster = LocalCluster.create(
                    directory,
                    LocalCluster.createLoopbackMembers(3),
                    Operator.ROOT_PASSWORD,
                    Map.of("eviction_timeout", "\"120s\"", "warm_up_timeout", "\"0s\""));
            for (LocalNode node : cluster.getNodes().subList(0, 2)) {
                closer.register(new LoopVolume(
                        directory.resolve(node.getName() + ".img"),
                        node.getConfig().dataDirectory(),
                        VOLUME_BYTES));
            }
            closer.register(cluster).start();
            LocalNode writer = cluster.getNode("node1");
            LocalNode paused = cluster.getNode("node3");
            executeSql(writer, "CREATE DATABASE shop");
            executeSql(writer, "CREATE TABLE shop.posters (id INT PRIMARY KEY, image LONGBLOB)");

            Operator.sendSignal("STOP", List.of(paused));
            try {
                for (int index = 0; index < COMMIT_COUNT; index++) {
                    executeSql(writer, "REPLACE INTO shop.posters VALUES (1, REPEAT(UUID(), 28000))");
                }
            } finally {
                Operator.sendSignal("CONT", List.of(paused));
            }

            Operator.waitUntil(
                    "the member has caught up",
                    () -> catchThrowable(() -> executeSql(paused, "SELECT id FROM shop.posters")) == null);
            assertThat(Files.readAllLines(paused.getLogFile()))
                    .filteredOn(line -> line.contains("full copy"))
                    .isEmpty();
        }
    }
}
