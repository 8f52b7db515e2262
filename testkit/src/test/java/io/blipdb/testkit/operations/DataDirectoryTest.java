package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.runProcess;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DataDirectoryTest {
    @TempDir
    Path directory;

    /** {@code scripts/create-data-fixture} writes these archives. That of a released version never changes. */
    static List<Path> listFixtures() {
        return Directories.listEntries(Operator.HOME.resolve("testkit/src/test/data-directories"));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void dataDirectoryOfEveryReleaseOpens(Path archive) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Path dataDirectory = Files.createDirectory(node.getConfig().dataDirectory());
            runProcess(0, new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", dataDirectory.toString()));
            cluster.start();

            assertThat(executeSql(node, "SELECT * FROM shop.seats WHERE buyer = 'ZOE'"))
                    .containsExactly("1", "Zoë", "49.50", "2027-01-02 03:04:05", "{\"row\": 7}");
            assertThat(executeSql(node, "SELECT * FROM shop.seats WHERE id = 2"))
                    .containsExactly("2", "Ada", "0.01", "1999-12-31 23:59:59", "[]");
        }
    }

    @Test
    void restoredOrWipedMemberCannotOutvoteTheOnlyOtherCopyOfACommit() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            LocalNode current = cluster.getNode("node1");
            LocalNode replaced = cluster.getNode("node2");
            LocalNode outdated = cluster.getNode("node3");
            Path dataDirectory = replaced.getConfig().dataDirectory();
            Path oldCopy = directory.resolve("old-copy");
            cluster.start();
            BookingWriter.createTable(current);
            Operator.sendSignal("STOP", List.of(replaced));
            runProcess(0, new ProcessBuilder("cp", "-a", dataDirectory.toString(), oldCopy.toString()));
            Operator.sendSignal("CONT", List.of(replaced));
            outdated.kill();
            executeSql(current, "INSERT INTO shop.bookings VALUES (1)");
            cluster.kill();

            Directories.deleteRecursively(dataDirectory);
            Files.move(oldCopy, dataDirectory);
            assertWaitsForFirstNode(replaced, outdated);
            Directories.deleteRecursively(dataDirectory);
            assertWaitsForFirstNode(replaced, outdated);

            cluster.start();
            assertThat(executeSql(replaced, "SELECT id FROM shop.bookings")).containsExactly("1");
        }
    }

    private static void assertWaitsForFirstNode(LocalNode replaced, LocalNode outdated) throws Exception {
        Files.delete(outdated.getLogFile());
        replaced.start();
        outdated.start();
        waitUntil("the reason is logged", () -> {
            String log = Files.readString(outdated.getLogFile());
            return log.contains("Started node3") && log.matches("(?s).*waiting for node1, [^\n]*has no vote: node2.*");
        });
        assertThatThrownBy(() -> executeSql(outdated, "SELECT id FROM shop.bookings"))
                .hasFieldOrPropertyWithValue("errorCode", 1047);
        replaced.kill();
        outdated.kill();
    }
}
