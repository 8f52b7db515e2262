package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.PointInTimeRecoveryTest.waitUntilArchived;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.backup.ObjectStore;
import io.blipdb.server.backup.S3ObjectStore;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.FaultyHttpProxy.Fault;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the backup commands against a cluster and a real S3 server. Each test has its own prefix. */
class S3BackupTest {
    private static final String PASSPHRASE = "passphrase of the test";
    private static final String DOCUMENT_QUERY = "SELECT id, MD5(body) FROM files.documents ORDER BY id";
    private static final Pattern CREATE_OUTPUT = Pattern.compile("backup (\\S+) at .* Uploaded (\\d+) of its (\\d+)");

    private record Backup(String name, long uploadedBytes, long sizeBytes) {}

    @TempDir
    static Path directory;

    private static S3Server server;
    private static LocalCluster cluster;
    private static LocalNode node;

    @BeforeAll
    static void startServers() throws Exception {
        server = new S3Server(directory.resolve("s3"));
        cluster = Operator.createCluster(directory.resolve("original"), 3);
        cluster.start();
        node = cluster.getNode("node1");
        executeSql(node, "CREATE DATABASE files");
        executeSql(node, "CREATE TABLE files.documents (id INT PRIMARY KEY, body LONGBLOB)");
        try (var connection = Operator.openConnection(node);
                var insert = connection.prepareStatement("INSERT INTO files.documents VALUES (?, ?)")) {
            var random = new Random(1);
            for (int id = 0; id < 20; id++) {
                byte[] body = new byte[1 << 20];
                random.nextBytes(body);
                insert.setInt(1, id);
                insert.setBytes(2, body);
                insert.executeUpdate();
            }
        }
        server.createBucket();
    }

    @AfterAll
    static void stopServers() throws Exception {
        try (var _ = server;
                var _ = cluster) {}
    }

    @Test
    void backupUnderWritesRestoresAfterPruningThroughAnUnreliableNetwork() throws Exception {
        String url = "s3://backups/site/one";
        long startSeconds = Instant.now().getEpochSecond();
        Backup first = createBackup(server.getPort(), url);
        Backup unchanged = createBackup(server.getPort(), url);
        assertThat(first.uploadedBytes()).isEqualTo(first.sizeBytes()).isGreaterThan(20 << 20);
        assertThat(unchanged.uploadedBytes()).isLessThan(unchanged.sizeBytes() / 100);
        assertThat(readLastBackupSeconds())
                .isBetween(startSeconds - 1, Instant.now().getEpochSecond());

        Map<String, AtomicInteger> attemptCounts = new ConcurrentHashMap<>();
        try (var proxy = new FaultyHttpProxy(server.getPort(), request -> {
                    int attempt = attemptCounts
                            .computeIfAbsent(request, _ -> new AtomicInteger())
                            .getAndIncrement();
                    return attempt == 0 ? Fault.THROTTLE : attempt == 1 ? Fault.TRUNCATE_RESPONSE : Fault.NONE;
                });
                LocalCluster restored = Operator.createCluster(directory.resolve("restored"), 2)) {
            List<String> acknowledgedIds;
            Backup last;
            try (var _ = new BookingWriter(cluster.getNodes())) {
                acknowledgedIds = executeSql(node, "SELECT id FROM shop.bookings");
                last = createBackup(proxy.getPort(), url);
            }
            assertThat(runBackup(0, proxy.getPort(), "prune", "--keep=1", url)).contains("Deleted 2 backups");
            assertThat(runBackup(0, server.getPort(), "list", url).lines().skip(1))
                    .singleElement()
                    .asString()
                    .containsSubsequence(last.name(), " complete ");

            runBackup(0, proxy.getPort(), "restore", formatConfigOption(restored.getNode("node1")), url);
            restored.start();

            LocalNode copy = restored.getNode("node2");
            assertThat(executeSql(copy, DOCUMENT_QUERY)).isEqualTo(executeSql(node, DOCUMENT_QUERY));
            assertThat(executeSql(copy, "SELECT id FROM shop.bookings")).containsAll(acknowledgedIds);
            assertNoTransferRemains(restored.getNode("node1"));

            assertThat(runBackup(1, server.getPort(), "create", formatConfigOption(copy), url))
                    .contains("another cluster");
            runBackup(0, server.getPort(), "create", formatConfigOption(cluster.getNode("node2")), url);
        }
    }

    @Test
    void archiveInS3RestoresToATimeAfterAnOutageACrashAndPruning() throws Exception {
        String url = "s3://backups/archived";
        String rowsQuery = "SELECT id FROM shop.bookings ORDER BY id";
        var isDown = new AtomicBoolean();
        List<String> expectedRows;
        Instant time;
        try (var proxy = new FaultyHttpProxy(server.getPort(), _ -> isDown.get() ? Fault.THROTTLE : Fault.NONE);
                LocalCluster original = Operator.createCluster(directory.resolve("archived"), 3)) {
            LocalNode archiver = original.getNode("node1");
            String configOption = formatConfigOption(archiver);
            Path configFile = archiver.getConfig().file();
            Files.writeString(configFile, "archive_dir = '" + url + "'\n" + Files.readString(configFile));
            Map<String, String> environment = new HashMap<>(S3Server.getEnvironment(proxy.getPort()));
            environment.put("BLIPDB_BACKUP_PASSPHRASE", PASSPHRASE);
            archiver.setEnvironment(environment);
            original.start();
            try (var writer = new BookingWriter(original.getNodes())) {
                for (int restartCount = 0; restartCount < 2; restartCount++) {
                    waitUntilArchived(archiver);
                    isDown.set(true);
                    writer.waitForCommits();
                    archiver.kill();
                    archiver.start();
                    archiver.awaitReady(Duration.ofMinutes(1));
                    isDown.set(false);
                    waitUntilArchived(archiver);
                    if (restartCount == 0) {
                        runBackup(0, server.getPort(), "create", configOption, url);
                    }
                }
            }
            expectedRows = executeSql(archiver, rowsQuery);
            Thread.sleep(1000);
            time = Instant.now();
            executeSql(original.getNode("node2"), "DELETE FROM shop.bookings");
            assertThat(executeSql(archiver, rowsQuery)).isEmpty();
            waitUntilArchived(archiver);
            assertThat(runBackup(0, server.getPort(), "prune-archive", configOption, url))
                    .containsPattern("Deleted [1-9]");
            archiver.stop();
        }

        try (LocalCluster restored = Operator.createCluster(directory.resolve("recovered"), 1)) {
            LocalNode copy = restored.getNode("node1");
            Map<List<String>, String> errorsByOptions = Map.of(
                    List.of("--archive=" + url + "-other", "--until-seqno=5"), "holds no archive",
                    List.of("--archive=" + url, "--until-time=2020-01-01T00:00:00Z"), "records no time",
                    List.of("--archive=" + url, "--until-seqno=1"), "use an earlier backup",
                    List.of("--archive=" + url, "--until-seqno=99999999"), "ends after seqno");
            for (Map.Entry<List<String>, String> error : errorsByOptions.entrySet()) {
                List<String> options = error.getKey();
                assertThat(runBackup(
                                1,
                                server.getPort(),
                                "restore",
                                formatConfigOption(copy),
                                url,
                                options.getFirst(),
                                options.getLast()))
                        .contains(error.getValue())
                        .doesNotContain("Downloading");
            }
            runBackup(
                    0,
                    server.getPort(),
                    "restore",
                    formatConfigOption(copy),
                    url,
                    "--archive",
                    url,
                    "--until-time=" + time);
            restored.start();
            assertThat(executeSql(copy, rowsQuery)).isEqualTo(expectedRows);
        }
    }

    @Test
    void killedUploadIsIncompleteAndTheNextOneResumesIt() throws Exception {
        String url = "s3://backups/killed";
        var killed = new CountDownLatch(1);
        var chunkCount = new AtomicInteger();
        try (var proxy = new FaultyHttpProxy(server.getPort(), request -> {
            if (request.matches("PUT .*/chunks/.*") && chunkCount.incrementAndGet() == 1) {
                Uninterruptibles.awaitUninterruptibly(killed);
                return Fault.THROTTLE;
            }
            return Fault.NONE;
        })) {
            long lastBackupSeconds = readLastBackupSeconds();
            Process upload = createCommand(proxy.getPort(), "create", formatConfigOption(node), url)
                    .start();
            try {
                ObjectStore store = openStore(url);
                Operator.waitUntil(
                        "a large chunk is stored",
                        () -> store.listObjects("chunks/").values().stream()
                                .anyMatch(chunk -> chunk.sizeBytes() > 1 << 20));
                assertThat(runBackup(1, server.getPort(), "create", formatConfigOption(node), url))
                        .contains("another backup command");
                String uploaderId =
                        Long.toString(upload.children().findAny().orElseThrow().pid());
                assertThat(Operator.runProcess(0, new ProcessBuilder("ps", "-o", "nice=,sid=", uploaderId)))
                        .isEqualToIgnoringWhitespace("19 " + uploaderId);
            } finally {
                upload.destroyForcibly().waitFor();
                killed.countDown();
            }
            assertThat(readLastBackupSeconds()).isEqualTo(lastBackupSeconds);
        }
        assertNoTransferRemains(node);
        assertThat(runBackup(1, server.getPort(), "verify", url)).contains("running or was interrupted");

        Backup resumed = createBackup(server.getPort(), url);

        assertThat(resumed.uploadedBytes()).isLessThan(resumed.sizeBytes() - (1 << 20));
        assertThat(runBackup(0, server.getPort(), "verify", url)).contains(resumed.name(), "intact");
    }

    @Test
    void damagedObjectOrWrongPassphraseIsRefusedAndALaterRestoreSucceeds() throws Exception {
        String url = "s3://backups/damaged";
        Backup damaged = createBackup(server.getPort(), url);
        Backup full = createBackup(server.getPort(), "--full", url);
        assertThat(full.uploadedBytes()).isEqualTo(full.sizeBytes());
        ObjectStore store = openStore(url);
        String key = store.listObjects("chunks/").firstKey();
        byte[] content = store.readObject(key).orElseThrow();
        Path passphraseFile = directory.resolve("passphrase");
        String passphraseOption = "--passphrase-file=" + passphraseFile;
        String nameOption = "--name=" + damaged.name();

        try (LocalCluster restored = Operator.createCluster(directory.resolve("refused"), 1)) {
            String configOption = formatConfigOption(restored.getNode("node1"));
            store.writeObject(key, Arrays.copyOf(content, content.length - 1));
            assertThat(runBackup(1, server.getPort(), "restore", configOption, nameOption, url))
                    .contains(key + " was truncated or changed");
            store.deleteObject(key);
            assertThat(runBackup(1, server.getPort(), "verify", nameOption, url))
                    .contains(key + " is missing");
            SecretFiles.writeSecret(passphraseFile, "wrong");
            assertThat(runBackup(1, server.getPort(), "restore", configOption, passphraseOption, url))
                    .contains("the passphrase is wrong");
            assertNoTransferRemains(restored.getNode("node1"));

            SecretFiles.writeSecret(passphraseFile, PASSPHRASE);
            assertThat(runBackup(0, server.getPort(), "restore", configOption, passphraseOption, url))
                    .contains(full.name());
        }
        assertThat(runBackup(1, server.getPort(), "restore", formatConfigOption(node), url))
                .contains("in use by a running node")
                .doesNotContain("Downloading");
    }

    @Test
    void listingHasEveryPageAndNoObjectOfASiblingPrefix() throws Exception {
        ObjectStore store = openStore("s3://backups/paged");
        openStore("s3://backups/paged2").writeObject("chunks/sibling", new byte[1]);
        Set<String> keys = Set.copyOf(IntStream.range(0, 1100)
                .mapToObj(index -> "chunks/" + index % 3 + "/" + index)
                .toList());
        for (String key : keys) {
            store.writeObject(key, new byte[1]);
        }

        assertThat(store.listObjects("chunks/").keySet()).isEqualTo(keys);
    }

    @Test
    void listingWithoutABodyIsNotTakenForAnEmptyOne() throws Exception {
        String url = "s3://backups/cut";
        openStore(url).writeObject("backups/key", new byte[1]);
        try (var proxy = new FaultyHttpProxy(server.getPort(), _ -> Fault.DROP_BODY)) {
            var store = new S3ObjectStore(S3Prefix.parseUrl(url), S3Server.getEnvironment(proxy.getPort()));

            assertThatIOException()
                    .isThrownBy(() -> store.listObjects("backups/"))
                    .withMessageContaining("is incomplete");
        }
    }

    @Test
    void conditionalWriteKeepsAnExistingObject() throws Exception {
        ObjectStore store = openStore("s3://backups/conditional");
        store.writeObjectIfAbsent("key", new byte[] {1});
        store.writeObjectIfAbsent("key", new byte[] {2});

        assertThat(store.readObject("key").orElseThrow()).containsExactly(1);
    }

    @Test
    void directoryIsVerifiedAndTakesNoPassphrase() throws Exception {
        Path backup = directory.resolve("local");
        assertThat(runBackup(
                        1,
                        server.getPort(),
                        "create",
                        formatConfigOption(node),
                        "--passphrase-file=key",
                        backup.toString()))
                .contains("a directory is not encrypted");
        runBackup(0, server.getPort(), "create", formatConfigOption(node), backup.toString());
        assertThat(runBackup(0, server.getPort(), "verify", backup.toString())).contains("intact");

        Path digestFile = backup.resolve("log-entry.sha256");
        String digest = Files.readString(digestFile);
        Files.writeString(digestFile, "0".repeat(digest.length()));
        assertThat(runBackup(1, server.getPort(), "verify", backup.toString()))
                .contains("log-entry.sha256 does not match");
        Files.writeString(digestFile, digest);

        Files.writeString(backup.resolve("backup.manifest"), "blipdb-backup 1 seqno 1\n");

        assertThat(runBackup(1, server.getPort(), "verify", backup.toString())).contains("the backup is damaged");
    }

    private static Backup createBackup(int port, String... arguments) throws Exception {
        String output = runBackup(
                0,
                port,
                Lists.asList("create", formatConfigOption(node), arguments).toArray(String[]::new));
        Matcher matcher = CREATE_OUTPUT.matcher(output);
        assertThat(matcher.find()).as(output).isTrue();
        return new Backup(matcher.group(1), Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }

    private static String runBackup(int expectedExitCode, int port, String... arguments) throws Exception {
        return Operator.runProcess(expectedExitCode, createCommand(port, arguments));
    }

    private static ProcessBuilder createCommand(int port, String... arguments) {
        var builder =
                new ProcessBuilder(Lists.asList(Operator.HOME.resolve("blipdb").toString(), "backup", arguments));
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(S3Server.getEnvironment(port));
        builder.environment().put("BLIPDB_BACKUP_PASSPHRASE", PASSPHRASE);
        return builder;
    }

    private static ObjectStore openStore(String url) {
        return new S3ObjectStore(S3Prefix.parseUrl(url), S3Server.getEnvironment(server.getPort()));
    }

    private static void assertNoTransferRemains(LocalNode owner) {
        assertThat(owner.getConfig().dataDirectory().resolve("backup-transfer"))
                .isDirectoryNotContaining(Files::isDirectory);
    }

    private static long readLastBackupSeconds() throws Exception {
        String url = "http://127.0.0.1:" + node.getMember().ports().admin() + "/metrics";
        try (var body = URI.create(url).toURL().openStream()) {
            Matcher matcher = Pattern.compile("\nblipdb_last_backup_timestamp_seconds (\\S+)")
                    .matcher(new String(body.readAllBytes(), StandardCharsets.UTF_8));
            assertThat(matcher.find()).isTrue();
            return (long) Double.parseDouble(matcher.group(1));
        }
    }
}
