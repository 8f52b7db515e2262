package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorLimitTest {
    private static final int DESCRIPTOR_LIMIT = 1024;

    @Test
    void clientsCannotTakeTheDescriptorsOfTheLogAndTheStore(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Process process = startLimitedNode(node);
            List<AutoCloseable> clients = new ArrayList<>();
            try {
                waitForLogin(node);
                Connection writer = Operator.openConnection(node);
                clients.add(writer);
                assertThatThrownBy(() -> {
                            while (clients.size() < DESCRIPTOR_LIMIT) {
                                clients.add(Operator.openConnection(node));
                            }
                        })
                        .hasMessageContaining("Too many connections");
                HostAndPort address = node.getMember().getSqlAddress();
                for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
                    clients.add(new Socket(address.getHost(), address.getPort()));
                }

                Operator.executeScript(writer, "CREATE DATABASE shop; CREATE TABLE shop.poster (image LONGBLOB)");
                for (int index = 0; index < 32; index++) {
                    executeSql(writer, "INSERT INTO shop.poster VALUES (REPEAT(UUID(), 30000))");
                }
                new ControlClient(node.getConfig()).createBackup(directory.resolve("backup"));

                closeClients(clients);
                waitForLogin(node);
                assertThat(process.isAlive()).isTrue();
            } finally {
                process.destroyForcibly().waitFor();
                closeClients(clients);
            }
        }
    }

    private static Process startLimitedNode(LocalNode node) throws Exception {
        var builder = new ProcessBuilder(
                "prlimit",
                "--nofile=" + DESCRIPTOR_LIMIT,
                Operator.HOME.resolve("blipdb").toString(),
                "node",
                "start",
                Operator.formatConfigOption(node));
        builder.environment().put("BLIPDB_ROOT_PASSWORD", Operator.ROOT_PASSWORD);
        // The heap admits more connections than DESCRIPTOR_LIMIT, and each event loop takes descriptors.
        builder.environment().put("BLIPDB_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=2");
        return builder.redirectErrorStream(true)
                .redirectOutput(node.getLogFile().toFile())
                .start();
    }

    private static void waitForLogin(LocalNode node) throws Exception {
        waitUntil("a client can log in", () -> catchThrowable(() -> executeSql(node, "SHOW DATABASES")) == null);
    }

    private static void closeClients(List<AutoCloseable> clients) throws Exception {
        while (!clients.isEmpty()) {
            clients.removeLast().close();
        }
    }
}
