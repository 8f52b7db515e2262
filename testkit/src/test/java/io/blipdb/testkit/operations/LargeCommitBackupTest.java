package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.replication.apply.PersistentState;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import io.blipdb.storage.rocks.Backups;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCommitBackupTest {
    private static final int DOCUMENT_BYTES = 12_000_000;
    private static final int SPLIT_BACKUP_COUNT = 2;
    private static final int MAX_ATTEMPT_COUNT = 200;

    @TempDir
    Path directory;

    @Test
    void backupBetweenTheFragmentsOfACommitRestoresIntoAWritableCluster() throws Exception {
        for (Path backup : createSplitBackups()) {
            try (LocalCluster restored = Operator.createCluster(directory.resolve(backup + "-restored"), 2)) {
                LocalNode origin = restored.getNode("node1");
                runBlipDb(0, "backup", "restore", formatConfigOption(origin), backup);
                restored.start();

                executeSql(origin, "INSERT INTO shop.bookings VALUES (1)");
                executeSql(restored.getNode("node2"), formatLargeWrite(0));

                assertThat(executeSql(restored.getNode("node2"), "SELECT id FROM shop.bookings"))
                        .containsExactly("1");
                assertThat(executeSql(origin, "SELECT DISTINCT LENGTH(body) FROM shop.documents"))
                        .containsExactly("" + DOCUMENT_BYTES);
                runBlipDb(0, "verify", formatConfigOption(origin));
            }
        }
    }

    /** Returns backups whose seqno lies after the position from which they need the log. */
    private List<Path> createSplitBackups() throws Exception {
        List<Path> backups = new ArrayList<>();
        var isWriting = new AtomicBoolean(true);
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("original"), 3);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            BookingWriter.createTable(node);
            executeSql(node, "CREATE TABLE shop.documents (id INT PRIMARY KEY, body LONGBLOB)");
            List<Future<?>> writers = new ArrayList<>();
            for (LocalNode writer : cluster.getNodes().subList(1, 3)) {
                int documentId = writers.size() + 1;
                writers.add(executor.submit(() -> {
                    while (isWriting.get()) {
                        executeSql(writer, formatLargeWrite(documentId));
                    }
                    return null;
                }));
            }
            try {
                for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && backups.size() < SPLIT_BACKUP_COUNT; attempt++) {
                    Path backup = directory.resolve("backup" + attempt);
                    runBlipDb(0, "backup", "create", formatConfigOption(node), backup);
                    DeliveryPosition position = PersistentState.decodePosition(Backups.readRecoveryPoint(backup));
                    if (ResumePoint.decode(position, List.of()).position().seqno() < position.seqno()) {
                        backups.add(backup);
                    } else {
                        Directories.deleteRecursively(backup);
                    }
                }
            } finally {
                isWriting.set(false);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        assertThat(backups).hasSize(SPLIT_BACKUP_COUNT);
        return backups;
    }

    private static String formatLargeWrite(int documentId) {
        return "REPLACE INTO shop.documents VALUES (%d, REPEAT(LEFT(MD5(RAND()), 10), %d))"
                .formatted(documentId, DOCUMENT_BYTES / 10);
    }
}
