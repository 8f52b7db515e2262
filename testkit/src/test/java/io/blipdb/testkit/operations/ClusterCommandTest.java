package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
    @Test
    void stoppedClusterStartsAgainWithItsData(@TempDir Path root) throws Exception {
        Path directory = root.resolve("name with spaces");
        String startOutput = runBlipDb(
                0, "cluster", "start", "--nodes", 1, "--base-port", FreePorts.findPort(), "--data-dir", directory);
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            LocalNode node = cluster.getNode("node1");
            BookingWriter.createTable(node);
            executeSql(node, "INSERT INTO shop.bookings VALUES (7)");
            assertThat(runBlipDb(1, "node", "start", Operator.formatConfigOption(node)))
                    .contains("in use by a running node");
            assertThat(runBlipDb(1, "cluster", "start", "--nodes", 3, "--data-dir", directory))
                    .contains("has --nodes 1, not 3");

            runBlipDb(0, "cluster", "stop", "--data-dir", directory);
            assertThat(runBlipDb(1, "cluster", "status", "--data-dir", directory))
                    .containsPattern("router .* stopped")
                    .containsPattern("node1 .* stopped");
            runBlipDb(0, "cluster", "start", "--data-dir", directory);

            assertThat(executeSql(node, "SELECT id FROM shop.bookings")).containsExactly("7");
            assertThat(startOutput + Files.readString(node.getLogFile()))
                    .doesNotContain(Operator.ROOT_PASSWORD, "ERROR");
        } finally {
            // LocalCluster does not include the router.
            runBlipDb(0, "cluster", "stop", "--data-dir", directory);
        }
    }

    @Test
    void nonAsciiPasswordIsKeptUnderThePosixLocale(@TempDir Path directory) throws Exception {
        String script = """
                LC_ALL=POSIX BLIPDB_ROOT_PASSWORD=$'Zo\\xc3\\xab' "$0" config generate --output-dir "$1" --member a=127.0.0.1""";
        Operator.runProcess(
                0,
                new ProcessBuilder(
                        "bash", "-c", script, Operator.HOME.resolve("blipdb").toString(), directory.toString()));
        assertThat(Files.readString(directory.resolve("a/root-password"))).isEqualTo("Zoë\n");
    }
}
