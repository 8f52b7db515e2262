package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The writes that one node accepts although its volume is full. */
class FullVolumeTest {
    private static final long VOLUME_BYTES = 512L << 20;
    private static final int CUSTOMER_COUNT = 2000;

    /** The default of ext4. On so small a volume, many table files are below 1 MiB. */
    private static final int BYTES_PER_INODE = 16 << 10;

    /** Less than the margin of 32 MiB that a node reserves. */
    private static final long FREE_BYTES = 28L << 20;

    /** Each batch has 2 MB of rows. */
    private static final int MIN_BATCH_COUNT = 60;

    private static final int REFILL_COUNT = 15;
    private static final int TABLE_FULL = 1114;
    private static final String INSERT_TICKETS =
            "INSERT INTO shop.ticket SELECT NULL, id, RANDOM_BYTES(1000) FROM shop.customer";
    private static final String DELETE_CUSTOMERS = "DELETE FROM shop.customer LIMIT 40";

    private final Closer closer = Closer.create();
    private LocalCluster cluster;
    private LocalNode node;

    @BeforeEach
    void startNode(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        cluster = Operator.createCluster(directory, 1);
        node = cluster.getNode("node1");
        closer.register(new LoopVolume(
                directory.resolve("node1.img"), node.getConfig().dataDirectory(), VOLUME_BYTES, BYTES_PER_INODE));
        closer.register(cluster).start();
        executeSql(node, "CREATE DATABASE shop");
        executeSql(node, "CREATE TABLE shop.customer (id INT PRIMARY KEY)");
        executeSql(
                node,
                IntStream.range(0, CUSTOMER_COUNT)
                        .mapToObj(id -> "(" + id + ")")
                        .collect(Collectors.joining(", ", "INSERT INTO shop.customer VALUES ", "")));
    }

    @AfterEach
    void stopNode() throws IOException {
        closer.close();
    }

    @Test
    void deletionsOfLongKeysLeaveRoomForARestartAndFreeTheVolume() throws Exception {
        executeSql(node, "CREATE TABLE shop.token (code VARBINARY(1000) PRIMARY KEY)");
        String insert = "INSERT INTO shop.token SELECT RANDOM_BYTES(1000) FROM shop.customer";
        String delete = "DELETE FROM shop.token LIMIT 4000";
        fillVolume(insert);

        Future<?> deletions = ForkJoinPool.commonPool().submit(() -> {
            deleteUnderSnapshot(delete, () -> false);
            return true;
        });
        waitUntil("the deletions lack space", () -> deletions.isDone() || hasReleasedSnapshot());
        assertThat(deletions.state()).isNotEqualTo(Future.State.FAILED);
        cluster.kill();
        waitUntil("the deletions end", deletions::isDone);
        cluster.start();

        for (int batch = 0; batch < 5; batch++) {
            executeSql(node, delete);
        }
        waitForInsert("INSERT INTO shop.customer VALUES (-1)");
    }

    @Test
    void deletionsThatRewriteChildRowsResumeAfterAnOldTransaction() throws Exception {
        fillVolumeWithTickets();

        deleteUnderSnapshot(DELETE_CUSTOMERS, this::hasReleasedSnapshot);

        executeSql(node, DELETE_CUSTOMERS);
        executeSql(node, "DELETE FROM shop.ticket LIMIT 50000");
        waitForInsert("INSERT INTO shop.customer VALUES (-1)");
    }

    @Test
    void allRowsAreDeletedBesideAnOldTransaction() throws Exception {
        fillVolumeWithTickets();
        refillVolumeAfterCompactions();

        deleteUnderSnapshot(DELETE_CUSTOMERS, () -> false);

        assertThat(executeSql(node, "SELECT COUNT(*) FROM shop.customer"))
                .as("the remaining customers")
                .containsExactly("0");
    }

    @Test
    void rootPasswordIsResetOnAFullVolume() throws Exception {
        Path dataDirectory = node.getConfig().dataDirectory();
        long fillerBytes = dataDirectory.toFile().getUsableSpace() - FREE_BYTES;
        SystemCommands.runCommand("fallocate", "--length", "" + fillerBytes, dataDirectory.resolve("filler"));
        Operator.waitForLogMessage(node, "The disk is full");

        Operator.runBlipDb(0, "node", "reset-root-password", Operator.formatConfigOption(node));
    }

    private void fillVolumeWithTickets() throws Exception {
        executeSql(node, """
                CREATE TABLE shop.ticket (id BIGINT AUTO_INCREMENT PRIMARY KEY, customer_id INT, image BLOB,
                    FOREIGN KEY (customer_id) REFERENCES shop.customer (id) ON DELETE SET NULL)""");
        fillVolume(INSERT_TICKETS);
    }

    /** A backlog of compaction can cause a refusal while the volume has room for a second version of every ticket. */
    private void refillVolumeAfterCompactions() throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            for (int attempt = 0; attempt < REFILL_COUNT; attempt++) {
                Thread.sleep(1000);
                repeatUntilRefused(connection, INSERT_TICKETS);
            }
        }
    }

    /** The first refusals end with the backlog of compaction. */
    private void fillVolume(String insert) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            for (int batch = 0; batch < MIN_BATCH_COUNT; batch++) {
                waitUntil("a batch fits", () -> tryExecuteSql(connection, insert));
            }
            repeatUntilRefused(connection, insert);
        }
    }

    private boolean hasReleasedSnapshot() throws IOException {
        return Files.readString(node.getLogFile()).contains("Releasing the snapshot");
    }

    /** Repeats {@code delete} beside an old transaction, until it affects no row or {@code isFinished}. */
    private void deleteUnderSnapshot(String delete, Callable<Boolean> isFinished) throws Exception {
        try (Connection reader = Operator.openConnection(node);
                Connection writer = Operator.openConnection(node)) {
            executeScript(reader, "BEGIN; SELECT COUNT(*) FROM shop.customer");
            do {
                executeSql(writer, delete);
            } while (!executeSql(writer, "SELECT ROW_COUNT()").contains("0") && !isFinished.call());
        }
    }

    private void waitForInsert(String insert) throws Exception {
        try (Connection connection = Operator.openConnection(node)) {
            waitUntil("inserts resume", () -> tryExecuteSql(connection, insert));
        }
    }

    /** Also returns once {@code sql} affects no row. */
    private static void repeatUntilRefused(Connection connection, String sql) throws SQLException {
        while (tryExecuteSql(connection, sql)) {
            if (executeSql(connection, "SELECT ROW_COUNT()").contains("0")) {
                return;
            }
        }
    }

    /** Returns false for error 1114, and fails the test for any other. */
    private static boolean tryExecuteSql(Connection connection, String sql) {
        try {
            executeSql(connection, sql);
            return true;
        } catch (SQLException failure) {
            assertThat(failure.getErrorCode()).as("%s: %s", sql, failure).isEqualTo(TABLE_FULL);
            return false;
        }
    }
}
