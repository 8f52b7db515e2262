package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitForLogMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.blipdb.server.config.ConfigReader;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mistakes and changes around one of three nodes, while the cluster is under load. */
class EnvironmentFaultTest {
    private final Closer closer = Closer.create();

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private LocalNode healthy;
    private LocalNode affected;
    private BookingWriter writer;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = closer.register(Operator.createCluster(directory, 3));
        healthy = cluster.getNode("node1");
        affected = cluster.getNode("node3");
    }

    @AfterEach
    void stopCluster() throws IOException {
        closer.close();
    }

    @Test
    void secondProcessWithAMembersNameIsToldSoAndLosesNoCommit() throws Exception {
        Path copy = directory.resolve("copy");
        Operator.runProcess(
                0, new ProcessBuilder("cp", "-a", directory.resolve("node3").toString(), copy.toString()));
        LocalNode duplicate = moveAffectedMember(copy.resolve("blipdb.toml"), "127.0.0.2");
        startUnderLoad();

        duplicate.start();
        // If the original is starved of CPU, the duplicate connects first and the original is refused.
        Operator.waitUntil(
                "one of the two processes is refused",
                () -> (Files.readString(duplicate.getLogFile()) + Files.readString(affected.getLogFile()))
                        .contains("duplicate node name"));
        writer.waitForCommits();
        duplicate.kill();

        assertRejoins(affected);
    }

    @Test
    void memberWithAnUnresolvableNameIsReportedAndRejoinsFromANewAddress() throws Exception {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 node3.test\n");
        LocalNode moved = moveAffectedMember(affected.getConfig().file(), "127.0.0.2");
        for (LocalNode node : List.of(healthy, cluster.getNode("node2"), affected, moved)) {
            moveAffectedMember(node.getConfig().file(), "node3.test");
            node.setEnvironment(Map.of("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile));
        }
        startUnderLoad();

        affected.kill();
        Files.writeString(hostsFile, "");
        waitForLogMessage(healthy, "Cannot resolve the peer host node3.test");
        moved.start();
        waitForLogMessage(moved, "Waiting until 'node3.test' resolves");
        writer.waitForCommits();
        Files.writeString(hostsFile, "127.0.0.2 node3.test\n");

        moved.awaitReady(LocalCluster.READY_TIMEOUT);
        assertRejoins(moved);
    }

    @Test
    void memberWithAnotherClustersDataDirectoryIsNamedAndServesNothing() throws Exception {
        Path dataDirectory = affected.getConfig().dataDirectory();
        Path foreignDirectory;
        try (LocalCluster other = Operator.createCluster(directory.resolve("other"), 3)) {
            other.start();
            BookingWriter.createTable(other.getNode("node3"));
            foreignDirectory = other.getNode("node3").getConfig().dataDirectory();
        }
        startUnderLoad();

        affected.kill();
        Files.delete(affected.getLogFile());
        Directories.deleteRecursively(dataDirectory);
        Files.move(foreignDirectory, dataDirectory);
        affected.start();
        waitForLogMessage(healthy, "ignoring node3: its data directory belongs to cluster");
        waitForLogMessage(affected, "Started node3");
        assertThatThrownBy(() -> executeSql(affected, "SELECT id FROM shop.bookings"))
                .hasFieldOrPropertyWithValue("errorCode", 1047);
        writer.waitForCommits();

        affected.kill();
        Directories.deleteRecursively(dataDirectory);
        assertRejoins(affected);
    }

    @Test
    void memberWhoseClockJumpsByDecadesKeepsCommittingAndAcceptingPeers() throws Exception {
        Path offsetFile = Files.writeString(directory.resolve("clock-offset"), "+0");
        affected.setEnvironment(Map.of(
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DISABLE_SHM", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1"));
        startUnderLoad();

        setClockOffset(offsetFile, Duration.ofDays(50 * 365));
        executeSql(affected, "INSERT INTO shop.bookings VALUES (-1)");
        setClockOffset(offsetFile, Duration.ofDays(-50 * 365));
        // The quorum then needs the affected member, and a TLS handshake under its clock.
        cluster.getNode("node2").kill();
        healthy.kill();

        assertRejoins(healthy);
        assertThat(executeSql(healthy, "SELECT id FROM shop.bookings WHERE id < 0"))
                .containsExactly("-1");
    }

    private void startUnderLoad() throws Exception {
        cluster.start();
        writer = new BookingWriter(cluster.getNodes());
        closer.register(writer::close);
    }

    private void assertRejoins(LocalNode node) throws Exception {
        node.start();
        node.awaitReady(LocalCluster.READY_TIMEOUT);
        writer.waitForCommits();
        writer.assertNothingLost(node);
    }

    /** Sets the host of node3 in {@code configFile}, and returns the node of that file. */
    private LocalNode moveAffectedMember(Path configFile, String host) throws IOException {
        Files.writeString(
                configFile, Files.readString(configFile).replaceFirst("(\"node3\"\nhost = ).*", "$1\"" + host + "\""));
        LocalNode node = new LocalNode(ConfigReader.readConfig(configFile));
        closer.register(node::kill);
        return node;
    }

    private void setClockOffset(Path offsetFile, Duration offset) throws Exception {
        Path nextFile = Files.writeString(directory.resolve("next-offset"), "%+d".formatted(offset.toSeconds()));
        Files.move(nextFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
        Operator.waitUntil("the clock has jumped", () -> {
            long seconds = Long.parseLong(
                    executeSql(affected, "SELECT UNIX_TIMESTAMP()").getFirst());
            return Duration.between(Instant.now().plus(offset), Instant.ofEpochSecond(seconds))
                            .toDays()
                    == 0;
        });
    }
}
