package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node must not exit with ENOSPC after other files have taken the blocks or inodes of its volume. */
class ExhaustedVolumeTest {
    private static final long VOLUME_BYTES = 512L << 20;
    private static final int FREE_INODE_COUNT = 8;
    private static final int BATCH_COUNT = 64;
    private static final String NO_SPACE = "No space left on device";

    private final Closer closer = Closer.create();
    private LocalCluster cluster;
    private LocalNode node;
    private Path dataDirectory;

    @BeforeEach
    void startNode(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        // With a short log, the space that a start frees does not depend on earlier flushes.
        cluster = LocalCluster.create(
                directory,
                LocalCluster.createLoopbackMembers(1),
                Operator.ROOT_PASSWORD,
                Map.of("log_retention", "\"4MiB\"", "warm_up_timeout", "\"0s\""));
        node = cluster.getNode("node1");
        dataDirectory = node.getConfig().dataDirectory();
        closer.register(new LoopVolume(directory.resolve("node1.img"), dataDirectory, VOLUME_BYTES));
        closer.register(cluster).start();
        executeSql(node, "CREATE DATABASE shop");
        executeSql(node, "CREATE TABLE shop.customer (id INT AUTO_INCREMENT PRIMARY KEY)");
        executeSql(node, "INSERT INTO shop.customer VALUES " + String.join(", ", Collections.nCopies(500, "()")));
    }

    @AfterEach
    void stopNode() throws IOException {
        closer.close();
    }

    @Test
    void longKeysAreDeletedAfterAStartOnAnExhaustedVolume() throws Exception {
        insertLongKeys();
        cluster.stop();
        fillVolume();

        Throwable failure = catchThrowable(() -> {
            cluster.start();
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                executeSql(node, "DELETE FROM shop.token LIMIT 500");
            }
        });

        stopNodeAndCheckLog();
        assertThat(failure).isNull();
    }

    @Test
    void nodeFlushesWithLessFreeSpaceThanItsConflictWindowTakes() throws Exception {
        restartWithMinimalBallast();

        executeSql(node, "DELETE FROM shop.token LIMIT 500");

        assertThat(executeSql(node, "SELECT COUNT(*) FROM shop.token")).containsExactly("31500");
        stopNodeAndCheckLog();
    }

    @Test
    @ExpectedFailure(issue = "small_ballast_limits_deletions", message = "The table is full")
    void longKeysAreDeletedWithAMinimalBallast() throws Exception {
        restartWithMinimalBallast();

        try (Connection connection = Operator.openConnection(node)) {
            executeSql(connection, "SET innodb_lock_wait_timeout = 10");
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                assertThat(catchThrowable(() -> executeSql(connection, "DELETE FROM shop.token LIMIT 500")))
                        .isNull();
            }
        }
    }

    @Test
    void insertsAreRefusedBeforeTheLastInodeIsUsed() throws Exception {
        executeSql(node, "CREATE TABLE shop.poster (id INT AUTO_INCREMENT PRIMARY KEY, image BLOB)");
        int inodeCount =
                Integer.parseInt(SystemCommands.runCommand("stat", "--file-system", "--format=%d", dataDirectory));
        for (int index = FREE_INODE_COUNT; index < inodeCount; index++) {
            Files.createFile(dataDirectory.resolve("filler" + index));
        }

        Throwable failure = catchThrowable(() -> {
            while (true) {
                executeSql(node, "INSERT INTO shop.poster SELECT NULL, RANDOM_BYTES(1000) FROM shop.customer");
            }
        });

        stopNodeAndCheckLog();
        assertThat(failure).hasMessageContaining("The table is full");
    }

    /** The ballast stays that small if the headroom does not let it grow. */
    private void restartWithMinimalBallast() throws Exception {
        insertLongKeys();
        cluster.stop();
        SystemCommands.runCommand("truncate", "--size", VOLUME_BYTES / 32, dataDirectory.resolve("ballast"));
        fillVolume();
        cluster.start();
    }

    private void insertLongKeys() throws Exception {
        executeSql(node, "CREATE TABLE shop.token (code VARBINARY(1000) PRIMARY KEY)");
        String insert = "INSERT INTO shop.token SELECT RANDOM_BYTES(1000) FROM shop.customer";
        // 32 MB of keys fill the conflict window. A compaction backlog can cause a temporary error 1114.
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            Operator.waitUntil("a batch fits", () -> catchThrowable(() -> executeSql(node, insert)) == null);
        }
    }

    private void fillVolume() {
        assertThatThrownBy(
                        () -> SystemCommands.runCommand("fallocate", "--length", "1G", dataDirectory.resolve("filler")))
                .hasMessageContaining("No space");
    }

    private void stopNodeAndCheckLog() throws IOException {
        cluster.stop();
        assertThat(Files.readAllLines(node.getLogFile()))
                .filteredOn(line -> line.contains(NO_SPACE) || line.contains("compaction failed"))
                .isEmpty();
    }
}
