package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovery and restore from data that is damaged or incomplete. */
class DamagedRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void recoveryRefusesADamagedStoreOrAGapBeforeTheLogAndChangesNothing() throws Exception {
        Path backup = createBackup();
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("restored"), 1)) {
            // The log of a restored node starts after its backup.
            LocalNode node = cluster.getNode("node1");
            String config = formatConfigOption(node);
            runBlipDb(0, "backup", "restore", config, backup);
            cluster.start();
            executeSql(node, "INSERT INTO shop.bookings VALUES (2)");
            cluster.kill();
            Path data = node.getConfig().dataDirectory();
            Path table = listFiles(data).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] contents = Files.readAllBytes(table);
            contents[0] ^= 1;
            Files.write(table, contents);
            Map<Path, HashCode> hashes = hashData(data);

            assertThat(runBlipDb(1, "node", "recover", config, "--confirm-data-loss"))
                    .contains("node1 cannot be the origin", "is corrupt")
                    .doesNotContain("empty data directories");
            assertThat(hashData(data)).isEqualTo(hashes);

            Directories.deleteRecursively(data.resolve("store"));
            assertThat(runBlipDb(1, "node", "recover", config, "--confirm-data-loss"))
                    .contains("the store needs the log from seqno 1");
        }
    }

    @Test
    void dryRunKeepsTheSegmentsOfALogWithoutManifests() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            BookingWriter.createTable(node);
            node.stop();
            Path data = node.getConfig().dataDirectory();
            Files.writeString(data.resolve("log/manifest-a"), "damaged");
            Files.writeString(data.resolve("log/manifest-b"), "damaged");
            Map<Path, HashCode> hashes = hashData(data);

            runBlipDb(1, "node", "recover", formatConfigOption(node));

            assertThat(hashData(data)).isEqualTo(hashes);
        }
    }

    @Test
    void interruptedRestoreKeepsTheNodeFromStartingAndCanBeRepeated() throws Exception {
        Path backup = createBackup();
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = cluster.getNode("node1");
            String config = formatConfigOption(node);
            // Reading a pipe blocks the restore at a fixed point.
            Path manifest = backup.resolve("backup.manifest");
            Path savedManifest = Files.move(manifest, directory.resolve("saved"));
            Operator.runProcess(0, new ProcessBuilder("mkfifo", manifest.toString()));
            Process restore = new ProcessBuilder(
                            Operator.HOME.resolve("blipdb").toString(), "backup", "restore", config, backup.toString())
                    .start();
            try {
                Path marker = node.getConfig().dataDirectory().resolve("restoring");
                waitUntil("the restore has begun", () -> Files.exists(marker));
            } finally {
                restore.destroyForcibly().waitFor();
            }

            assertThat(runBlipDb(1, "node", "start", config)).contains("was interrupted");
            assertThat(runBlipDb(1, "node", "recover", config, "--confirm-data-loss"))
                    .contains("was interrupted");

            Files.delete(manifest);
            Files.move(savedManifest, manifest);
            runBlipDb(0, "backup", "restore", config, backup);
            cluster.start();
            assertThat(executeSql(node, "SELECT id FROM shop.bookings")).containsExactly("1");
        }
    }

    private Path createBackup() throws Exception {
        Path backup = directory.resolve("backup");
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 1)) {
            original.start();
            LocalNode node = original.getNode("node1");
            BookingWriter.createTable(node);
            executeSql(node, "INSERT INTO shop.bookings VALUES (1)");
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
        }
        return backup;
    }

    private static Map<Path, HashCode> hashData(Path dataDirectory) throws IOException {
        Map<Path, HashCode> hashes = new TreeMap<>();
        for (String name : List.of("log", "store")) {
            for (Path file : listFiles(dataDirectory.resolve(name))) {
                hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.crc32c()));
            }
        }
        return hashes;
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
