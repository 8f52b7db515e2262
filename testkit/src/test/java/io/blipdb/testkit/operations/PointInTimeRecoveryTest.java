package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.node.WitnessFile;
import io.blipdb.storage.Directories;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointInTimeRecoveryTest {
    private static final String ROWS_QUERY =
            "SELECT CONCAT(id, ':', COALESCE(MD5(note), '')) FROM shop.bookings ORDER BY id";

    @TempDir
    Path directory;

    @Test
    void restoreToJustBeforeADeleteReturnsEveryRow() throws Exception {
        Path backup = directory.resolve("backup");
        Path archive = directory.resolve("archive");
        List<String> expectedRows;
        long seqno;
        Instant time;
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 3);
                ServerSocket silentSource = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            LocalNode node = original.getNode("node1");
            setArchiveDirectory(node, archive);
            original.start();
            try (BookingWriter writer = new BookingWriter(original.getNodes())) {
                runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
                Operator.waitForLogMessage(node, "Cannot write to the archive");
                writer.waitForCommits();
                Files.createDirectory(archive);
                waitUntilArchived(node);
                node.kill();
                writer.waitForCommits();
                node.start();
                node.awaitReady(Duration.ofMinutes(1));
            }
            executeSql(
                    node,
                    "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_USER = 'u', SOURCE_GTID_SET = '', SOURCE_PORT = "
                            + silentSource.getLocalPort());
            executeSql(node, "START REPLICA");
            Operator.waitUntil(
                    "a node applies",
                    () -> !executeSql(node, "SHOW REPLICA STATUS").getFirst().isEmpty());
            executeSql(node, "ALTER TABLE shop.bookings ADD note LONGTEXT");
            executeSql(node, "INSERT INTO shop.bookings VALUES (0, REPEAT('fragmented', 600000))");
            expectedRows = executeSql(node, ROWS_QUERY);
            seqno = readStatus(node, "wsrep_last_committed");
            Thread.sleep(1000);
            time = Instant.now();
            executeSql(original.getNode("node2"), "DELETE FROM shop.bookings");
            assertThat(executeSql(node, ROWS_QUERY)).isEmpty();
            waitUntilArchived(node);
            node.stop();
        }

        for (String target : List.of("--until-seqno=" + seqno, "--until-time=" + time)) {
            int nodeCount = target.contains("seqno") ? 1 : 2;
            try (LocalCluster restored = Operator.createCluster(directory.resolve("restored" + nodeCount), nodeCount)) {
                String config = formatConfigOption(restored.getNode("node1"));
                assertThat(runBlipDb(
                                1, "backup", "restore", config, backup, "--archive", archive, "--until-seqno=99999999"))
                        .contains("cannot restore seqno 99999999");
                runBlipDb(0, "backup", "restore", config, backup, "--archive", archive, target);
                restored.start();

                assertThat(executeSql(restored.getNodes().getLast(), ROWS_QUERY))
                        .isEqualTo(expectedRows);
                executeSql(restored.getNodes().getLast(), "INSERT INTO shop.bookings (id) VALUES (-1)");
                Operator.waitUntil(
                        "replication from the source stops",
                        () -> executeSql(restored.getNode("node1"), "SHOW REPLICA STATUS")
                                .toString()
                                .contains("The cluster was restored"));
                runBlipDb(0, "verify", config);
            }
        }
    }

    @Test
    void fullArchiveIsReportedAndPruningFreesItForALargeWriteset() throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path archive = directory.resolve("archive");
        Path oldBackup = directory.resolve("old-backup");
        Path backup = directory.resolve("backup");
        String query = "SELECT COUNT(*), SUM(CRC32(CONCAT(id, note))) FROM shop.notes";
        try (var _ = new LoopVolume(directory.resolve("archive.img"), archive, 48 << 20);
                LocalCluster original = Operator.createCluster(directory.resolve("original"), 1);
                LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = original.getNode("node1");
            setArchiveDirectory(node, archive);
            original.start();
            executeSql(node, "CREATE DATABASE shop");
            executeSql(node, "CREATE TABLE shop.notes (id INT PRIMARY KEY, note LONGTEXT)");
            runBlipDb(0, "backup", "create", formatConfigOption(node), oldBackup);
            // The restart ends a file that is larger than the writeset below.
            executeSql(node, "INSERT INTO shop.notes VALUES (0, REPEAT('x', 24000000))");
            waitUntilArchived(node);
            node.stop();
            node.start();
            node.awaitReady(Duration.ofMinutes(1));
            executeSql(node, "DELETE FROM shop.notes");
            waitUntilArchived(node);
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
            Files.write(
                    archive.resolve("filler"),
                    new byte[(int) Files.getFileStore(archive).getUsableSpace()]);

            executeSql(
                    node,
                    "INSERT INTO shop.notes WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 299)"
                            + " SELECT a.id * 300 + b.id, REPEAT(MD5(a.id + b.id), 4) FROM ids a, ids b");
            Operator.waitForLogMessage(node, "No space left on device");
            executeSql(node, "UPDATE shop.notes SET note = 'committed meanwhile' WHERE id = 7");
            List<String> expectedValues = executeSql(node, query);
            long seqno = readStatus(node, "wsrep_last_committed");
            executeSql(node, "DELETE FROM shop.notes WHERE id < 1000");
            assertThat(readStatus(node, "blipdb_archived_seqno")).isLessThan(seqno);
            runBlipDb(0, "backup", "prune-archive", formatConfigOption(node), backup);
            waitUntilArchived(node);
            assertThat(readStatus(node, "blipdb_archive_gap_seqno")).isZero();

            String config = formatConfigOption(restored.getNode("node1"));
            assertThat(runBlipDb(
                            1, "backup", "restore", config, oldBackup, "--archive", archive, "--until-seqno", seqno))
                    .contains("has a gap");
            runBlipDb(0, "backup", "restore", config, backup, "--archive", archive, "--until-seqno", seqno);
            restored.start();
            assertThat(executeSql(restored.getNode("node1"), query)).isEqualTo(expectedValues);
        }
    }

    @Test
    void historyThatARollbackOfTheWholeClusterAbandonedIsKeptApart() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Path copy = directory.resolve("copy");
        Path abandonedBackup = directory.resolve("abandoned-backup");
        Path backup = directory.resolve("backup");
        String query = "SELECT id FROM shop.bookings";
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 1);
                LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = original.getNode("node1");
            Path dataDirectory = node.getConfig().dataDirectory();
            setArchiveDirectory(node, archive);
            original.start();
            BookingWriter.createTable(node);
            node.stop();
            SystemCommands.runCommand("cp", "-a", dataDirectory, copy);
            original.start();
            insertBookings(node, 0, 50);
            runBlipDb(0, "backup", "create", formatConfigOption(node), abandonedBackup);
            waitUntilArchived(node);
            node.stop();

            Directories.deleteRecursively(dataDirectory);
            Files.move(copy, dataDirectory);
            Files.delete(WitnessFile.getPath(node.getConfig()));
            original.start();
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
            executeSql(node, "INSERT INTO shop.bookings VALUES (100)");
            long seqno = readStatus(node, "wsrep_last_committed");
            waitUntilArchived(node);
            node.stop();

            String config = formatConfigOption(restored.getNode("node1"));
            runBlipDb(0, "backup", "restore", config, backup, "--archive", archive, "--until-seqno", seqno);
            restored.start();
            assertThat(executeSql(restored.getNode("node1"), query)).containsExactly("100");

            original.start();
            waitUntilArchived(node);
            assertThat(readStatus(node, "blipdb_archive_gap_seqno"))
                    .as("the report outlasts a restart")
                    .isPositive();

            // The new history is first behind the abandoned backup's seqno, and then beyond it.
            for (int firstId : new int[] {200, 400}) {
                assertThat(runBlipDb(1, "backup", "prune-archive", formatConfigOption(node), abandonedBackup))
                        .contains("another history");
                insertBookings(node, firstId, firstId + 200);
                waitUntilArchived(node);
            }
            assertThat(runBlipDb(
                            1,
                            "backup",
                            "restore",
                            config,
                            abandonedBackup,
                            "--archive",
                            archive,
                            "--until-seqno",
                            400))
                    .contains("another history");
            runBlipDb(0, "backup", "prune-archive", formatConfigOption(node), backup);
        }
    }

    @Test
    void volumeThatIsMountedAfterTheStartGetsTheEntriesThatItLacks() throws Exception {
        Path volume = Files.createDirectory(directory.resolve("volume"));
        Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
        Path archive = Files.createSymbolicLink(directory.resolve("archive"), volume);
        Path backup = directory.resolve("backup");
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 1);
                LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = original.getNode("node1");
            setArchiveDirectory(node, archive);
            original.start();
            BookingWriter.createTable(node);
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
            waitUntilArchived(node);
            node.stop();
            SystemCommands.runCommand("ln", "-sfT", mountPoint, archive);
            original.start();
            insertBookings(node, 0, 5);
            waitUntilArchived(node);

            SystemCommands.runCommand("ln", "-sfT", volume, archive);
            insertBookings(node, 5, 10);
            long seqno = readStatus(node, "wsrep_last_committed");
            waitUntilArchived(node);

            assertThat(readStatus(node, "blipdb_archive_gap_seqno")).isZero();
            String config = formatConfigOption(restored.getNode("node1"));
            runBlipDb(0, "backup", "restore", config, backup, "--archive", volume, "--until-seqno", seqno);
        }
    }

    @Test
    void archiverThatTakesAFullCopyAfterARollbackAbandonsItsArchive() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Path detachedArchive = directory.resolve("detached");
        Path backup = directory.resolve("backup");
        try (LocalCluster origin = Operator.createCluster(directory.resolve("origin"), 1)) {
            origin.start();
            BookingWriter.createTable(origin.getNode("node1"));
            runBlipDb(0, "backup", "create", formatConfigOption(origin.getNode("node1")), backup);
        }
        // The log of a restored cluster starts after seqno 1, so an empty member needs a full copy.
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 3)) {
            LocalNode writer = cluster.getNode("node1");
            LocalNode archiver = cluster.getNode("node3");
            setArchiveDirectory(archiver, archive);
            runBlipDb(0, "backup", "restore", formatConfigOption(writer), backup);
            cluster.start();
            waitUntilArchived(archiver);
            for (LocalNode node : cluster.getNodes()) {
                SystemCommands.runCommand("kill", "-STOP", node.getPid());
            }
            for (LocalNode node : cluster.getNodes()) {
                SystemCommands.runCommand(
                        "cp", "-a", node.getConfig().dataDirectory(), directory.resolve(node.getName()));
            }
            for (LocalNode node : cluster.getNodes()) {
                SystemCommands.runCommand("kill", "-CONT", node.getPid());
            }
            insertBookings(archiver, 0, 20);
            waitUntilArchived(archiver);
            for (LocalNode node : cluster.getNodes().reversed()) {
                node.kill();
                Directories.deleteRecursively(node.getConfig().dataDirectory());
                Files.move(directory.resolve(node.getName()), node.getConfig().dataDirectory());
                Files.delete(WitnessFile.getPath(node.getConfig()));
            }
            Files.move(archive, detachedArchive);
            cluster.start();
            archiver.stop();
            Files.move(detachedArchive, archive);
            insertBookings(writer, 100, 200);
            Directories.deleteRecursively(archiver.getConfig().dataDirectory());

            archiver.start();
            archiver.awaitReady(Duration.ofMinutes(1));
            insertBookings(archiver, 200, 201);
            waitUntilArchived(archiver);

            assertThat(Files.readString(archiver.getLogFile())).contains("the cluster was rolled back");
            assertThat(readStatus(archiver, "blipdb_archive_gap_seqno")).isPositive();
        }
    }

    @Test
    void backupOfBothHistoriesIsRestoredWithAnArchiveThatStartsLater() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Path shortArchive = directory.resolve("short-archive");
        Path copy = directory.resolve("copy");
        Path backup = directory.resolve("backup");
        try (LocalCluster original = Operator.createCluster(directory.resolve("original"), 1);
                LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 1)) {
            LocalNode node = original.getNode("node1");
            Path dataDirectory = node.getConfig().dataDirectory();
            setArchiveDirectory(node, archive);
            original.start();
            BookingWriter.createTable(node);
            runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
            node.stop();
            SystemCommands.runCommand("cp", "-a", dataDirectory, copy);
            original.start();
            insertBookings(node, 0, 50);
            waitUntilArchived(node);
            node.stop();
            Directories.deleteRecursively(dataDirectory);
            Files.move(copy, dataDirectory);
            Files.delete(WitnessFile.getPath(node.getConfig()));
            original.start();
            executeSql(node, "INSERT INTO shop.bookings VALUES (100)");
            long seqno = readStatus(node, "wsrep_last_committed");
            waitUntilArchived(node);
            node.stop();

            // This is the archive of a node whose log began after the backup when the cluster was rolled back.
            SystemCommands.runCommand("cp", "-a", archive, shortArchive);
            SystemCommands.runCommand("find", shortArchive, "-maxdepth", "2", "-name", "*.entries", "-delete");

            runBlipDb(
                    0,
                    "backup",
                    "restore",
                    formatConfigOption(restored.getNode("node1")),
                    backup,
                    "--archive=" + archive,
                    "--archive=" + shortArchive,
                    "--until-seqno=" + seqno);
        }
    }

    private static void setArchiveDirectory(LocalNode node, Path archive) throws Exception {
        Path configFile = node.getConfig().file();
        Files.writeString(configFile, "archive_dir = '" + archive + "'\n" + Files.readString(configFile));
    }

    private static void insertBookings(LocalNode node, int firstId, int endId) throws SQLException {
        for (int id = firstId; id < endId; id++) {
            executeSql(node, "INSERT INTO shop.bookings VALUES (" + id + ")");
        }
    }

    static void waitUntilArchived(LocalNode node) throws Exception {
        long seqno = readStatus(node, "wsrep_last_committed");
        Operator.waitUntil("seqno " + seqno + " is archived", () -> readStatus(node, "blipdb_archived_seqno") >= seqno);
    }

    private static long readStatus(LocalNode node, String name) throws SQLException {
        return Long.parseLong(
                executeSql(node, "SHOW STATUS LIKE '" + name + "'").getLast());
    }
}
