package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.runProcess;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.log.FileSystemLogDirectory;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.LogExecutors;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.log.SegmentedLog;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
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
            extractFixture(archive, node.getConfig().dataDirectory(), "log", "store");
            cluster.start();
            assertFixtureIsWhole(archive, node);
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void backupOfEveryReleaseIsRestored(Path archive) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            extractFixture(archive, directory, "backup");
            Operator.runBlipDb(0, "backup", "restore", Operator.formatConfigOption(node), directory.resolve("backup"));
            cluster.start();
            assertFixtureIsWhole(archive, node);
        }
    }

    /** Release 0.1.0 had no log archive. */
    static List<Path> listFixturesWithLogArchive() {
        return listFixtures().stream()
                .filter(path -> !path.endsWith("0.1.0.tar.gz"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listFixturesWithLogArchive")
    void logArchiveOfEveryReleaseIsReplayed(Path archive) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            extractFixture(archive, directory, "backup", "archive", "archived-seqno");
            Operator.runBlipDb(
                    0,
                    "backup",
                    "restore",
                    Operator.formatConfigOption(node),
                    directory.resolve("backup"),
                    "--archive",
                    directory.resolve("archive"),
                    "--until-seqno",
                    Files.readString(directory.resolve("archived-seqno")).strip());
            cluster.start();
            assertThat(executeSql(node, "SELECT body FROM shop.note ORDER BY body"))
                    .containsExactly("archived", "Straße");
            assertFixtureIsWhole(archive, node);
        }
    }

    /** Stored programs, replicas and standbys began with release 0.4.0. */
    static List<Path> listFixturesWithPromotedCluster() {
        return listFixtures().stream()
                .filter(path -> !path.getFileName().toString().matches("0\\.[123]\\..*"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listFixturesWithPromotedCluster")
    void promotedClusterOfEveryReleaseOpensWithItsReplicaAndPrograms(Path archive) throws Exception {
        extractFixture(archive, directory, "promoted");
        configureNodes(directory.resolve("promoted"));
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("promoted"))) {
            LocalNode replica = cluster.getNode("replica1");
            cluster.start();

            try (Connection clerk = openClerkConnection(replica)) {
                executeSql(clerk, "CALL shop.join_waitlist('Barbara')");
            }
            for (LocalNode node : cluster.getAllNodes()) {
                assertThat(executeSql(node, "SELECT body FROM shop.note ORDER BY body"))
                        .containsExactly("archived", "promoted", "Straße");
                assertThat(executeSql(node, "SELECT * FROM shop.waitlist WHERE id > 2"))
                        .containsExactly("3", "Barbara ✓", "Opéra");
                assertThat(executeSql(node, "SHOW STATUS LIKE 'blipdb_snapshot_transfers'"))
                        .contains("0");
            }
            assertFixtureIsWhole(archive, replica);
            Operator.runBlipDb(0, "verify", Operator.formatConfigOption(cluster.getNode("standby1")));
        }
    }

    @Test
    void directoryOfASingleNodeClusterIsRefusedInALargerOne() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 3)) {
            LocalNode node = cluster.getNode("node1");
            try (LocalCluster single = Operator.createCluster(directory.resolve("single"), 1)) {
                single.start();
                single.kill();
                Files.move(
                        single.getNode("node1").getConfig().dataDirectory(),
                        node.getConfig().dataDirectory());
            }
            node.start();

            assertThatThrownBy(() -> node.awaitReady(LocalCluster.READY_TIMEOUT))
                    .hasMessageContaining("which has one member, but the configuration lists 3");
        }
    }

    @Test
    void logOfALaterClusterVersionIsRefusedWithTheRemedy() throws Exception {
        int laterVersion = VersionRange.SUPPORTED.newest() + 1;
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Membership membership =
                    Membership.createUnformed(1, List.of(node.getMember().toMember()), 0);
            writeLog(node, MembershipCodec.encode(membership.withClusterVersion(laterVersion)));

            assertThatThrownBy(cluster::start)
                    .hasMessageContainingAll(
                            "is not running", "has cluster version " + laterVersion, "install a later release");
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

    @Test
    void nodeWithACorruptStoreGivesNoAnswerAndIsRebuiltByAFullCopy() throws Exception {
        String query = "SELECT SUM(CRC32(image)) FROM shop.posters";
        try (LocalCluster cluster = LocalCluster.create(
                directory,
                LocalCluster.createLoopbackMembers(3),
                Operator.ROOT_PASSWORD,
                Map.of("log_retention", "\"1MiB\""))) {
            LocalNode healthy = cluster.getNode("node1");
            LocalNode corrupt = cluster.getNode("node2");
            cluster.start();
            BookingWriter.createTable(healthy);
            executeSql(healthy, "CREATE TABLE shop.posters (image LONGBLOB)");
            insertPosters(healthy);
            cluster.stop();
            corruptLargestTableFile(corrupt);
            cluster.start();
            insertPosters(healthy);

            assertThatThrownBy(() -> executeSql(corrupt, query)).isInstanceOf(SQLException.class);
            waitUntil("the node exits", () -> corrupt.findProcess().isEmpty());
            assertThat(Files.readString(corrupt.getLogFile())).containsPattern("Stopping: .*is corrupt");
            Directories.deleteRecursively(corrupt.getConfig().dataDirectory().resolve("log"));
            cluster.start();

            assertThat(executeSql(corrupt, query)).isEqualTo(executeSql(healthy, query));
            assertThat(executeSql(corrupt, "SHOW STATUS LIKE 'blipdb_snapshot_transfers'"))
                    .contains("1");
        }
    }

    private static void extractFixture(Path archive, Path outputDirectory, String... entryNames) throws Exception {
        Files.createDirectories(outputDirectory);
        var builder = new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", outputDirectory.toString());
        builder.command().addAll(List.of(entryNames));
        runProcess(0, builder);
    }

    private void assertFixtureIsWhole(Path archive, LocalNode node) throws Exception {
        extractFixture(archive, directory, "answers.tsv");
        assertAnswersOfRelease(node);
        waitUntil(
                "the collations are migrated",
                () -> executeSql(node, "SELECT phase FROM performance_schema.blipdb_schema_changes")
                        .isEmpty());
        assertAnswersOfRelease(node);

        assertThat(executeSql(node, "SHOW STATUS LIKE 'blipdb_cluster_version'"))
                .containsExactly("blipdb_cluster_version", Integer.toString(VersionRange.SUPPORTED.newest()));
        executeSql(node, "REPLACE INTO shop.seats (id, buyer) VALUES (3, 'O''Brien'), (4, 'O’Brien')");
        assertThat(executeSql(node, "SELECT id FROM shop.seats WHERE buyer > 'a' ORDER BY buyer"))
                .containsExactly("2", "3", "4", "1");
        executeSql(node, "INSERT INTO shop.sale (venue, quantity) VALUES ('musikverein', 9)");
        executeSql(node, "DELETE FROM shop.venue WHERE name = 'Opéra'");
        try (Connection clerk = openClerkConnection(node)) {
            assertThat(executeSql(clerk, "SELECT quantity FROM shop.sale ORDER BY id"))
                    .containsExactly("3", "9");
        }
    }

    private static Connection openClerkConnection(LocalNode node) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + node.getMember().getSqlAddress(), "clerk", "clerk-password");
    }

    /** Gives the nodes free ports, the root password of these tests, and no warm-up. */
    private static void configureNodes(Path clusterDirectory) throws IOException {
        Map<String, String> newPortsByOldPort = new HashMap<>();
        Pattern portPattern = Pattern.compile("(?<=_port = )\\d+");
        for (Path nodeDirectory : Directories.listEntries(clusterDirectory)) {
            Path file = nodeDirectory.resolve(NodeConfig.FILE_NAME);
            String text = Files.readString(file).replaceAll("#?warm_up_timeout = .*", "warm_up_timeout = \"0s\"");
            Files.writeString(nodeDirectory.resolve("root-password"), Operator.ROOT_PASSWORD);
            for (MatchResult port : portPattern.matcher(text).results().toList()) {
                newPortsByOldPort.putIfAbsent(port.group(), Integer.toString(FreePorts.findPort()));
            }
            Files.writeString(file, portPattern.matcher(text).replaceAll(port -> newPortsByOldPort.get(port.group())));
        }
    }

    private void assertAnswersOfRelease(LocalNode node) throws Exception {
        assertThat(Files.readAllLines(directory.resolve("answers.tsv")))
                .isNotEmpty()
                .allSatisfy(line -> {
                    List<String> fields = Splitter.on('\t').splitToList(line);
                    assertThat(executeSql(node, fields.getFirst())).isEqualTo(fields.subList(1, fields.size()));
                });
    }

    private static void writeLog(LocalNode node, byte[] payload) throws IOException {
        Queue<Runnable> tasks = new ArrayDeque<>();
        try (SegmentedLog log = SegmentedLog.open(
                new FileSystemLogDirectory(node.getConfig().dataDirectory().resolve("log")),
                new LogOptions(4096, Long.MAX_VALUE, 4096),
                new LogExecutors(tasks::add, tasks::add, tasks::add, tasks::add, Assertions::fail))) {
            log.append(new LogEntry(1, 1, payload));
            log.sync(() -> {});
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private static void insertPosters(LocalNode node) throws SQLException {
        for (int index = 0; index < 20; index++) {
            executeSql(node, "INSERT INTO shop.posters VALUES (REPEAT(SHA2(UUID(), 512), 4000))");
        }
    }

    /**
     * Flips a bit in a block of rows. The catalog and the recovery record, which a start reads, lie at the file's ends.
     */
    private static void corruptLargestTableFile(LocalNode node) throws IOException {
        try (Stream<Path> files = Files.walk(node.getConfig().dataDirectory())) {
            Path file = files.filter(path -> path.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content);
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
