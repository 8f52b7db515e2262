package io.blipdb.testkit.operations;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Another program takes every free block between two measurements of the volume. */
class SuddenExhaustionTest {
    private static final String INSERT = "INSERT INTO shop.posters VALUES (REPEAT(UUID(), 100000))";

    enum FirstWriter {
        LOG,
        STORE
    }

    @ParameterizedTest
    @EnumSource
    void failedWriteIsRepeatedWithTheSpaceOfTheBallast(FirstWriter firstWriter, @TempDir Path directory)
            throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        LocalCluster cluster = Operator.createCluster(directory, 1);
        LocalNode node = cluster.getNode("node1");
        Path dataDirectory = node.getConfig().dataDirectory();
        try (var _ = new LoopVolume(directory.resolve("node1.img"), dataDirectory);
                var _ = cluster) {
            cluster.start();
            var control = new ControlClient(node.getConfig());
            try (Connection connection = Operator.openConnection(node)) {
                Operator.executeScript(connection, "CREATE DATABASE shop; CREATE TABLE shop.posters (image LONGBLOB)");
                executeSql(connection, INSERT);
                Operator.waitUntil("the ballast exists", () -> Files.exists(dataDirectory.resolve("ballast")));

                // Unlike a request for more, this one does not also take the blocks of the ballast.
                runCommand(
                        "sh",
                        "-c",
                        "fallocate --length %d %s || true"
                                .formatted(dataDirectory.toFile().getFreeSpace(), dataDirectory.resolve("filler")));
                if (firstWriter == FirstWriter.STORE) {
                    control.createBackup(directory.resolve("backup"));
                }
                int rowCount = 1;
                SQLException failure;
                while ((failure = catchThrowableOfType(SQLException.class, () -> executeSql(connection, INSERT)))
                        == null) {
                    rowCount++;
                }

                assertThat(Files.readString(node.getLogFile())).doesNotContain("Stopping");
                assertThat(failure.getErrorCode()).isEqualTo(1114);
                assertThat(executeSql(connection, "SELECT COUNT(*) FROM shop.posters"))
                        .containsExactly(Integer.toString(rowCount));
            }
        }
    }
}
