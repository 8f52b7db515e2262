package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.formatConfigOption;
import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalRouter;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouterOperationsTest {
    @TempDir
    Path directory;

    @Test
    void sessionFollowsTheMembersAndTheCertificateOfItsRouterCannotJoin() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            cluster.start();
            routers.start();
            LocalNode first = cluster.getNode("node1");
            LocalRouter router = routers.getRouters().getFirst();
            String member = "node2=127.0.0.1,sql_port=%d,peer_port=%d,admin_port=%d"
                    .formatted(FreePorts.findPort(), FreePorts.findPort(), FreePorts.findPort());
            runBlipDb(0, "config", "add-member", "--output-dir", directory, "--member", member);
            try (LocalCluster enlarged = LocalCluster.open(directory);
                    Connection session =
                            Operator.openConnection(router.getConfig().listenAddress())) {
                executeSql(session, "SET @cart = 'kept'");
                LocalNode second = enlarged.getNode("node2");
                second.start();
                Operator.waitForLogMessage(second, "waiting for node1");
                runBlipDb(
                        0,
                        "member",
                        "add",
                        formatConfigOption(first),
                        "--id",
                        1,
                        "--member",
                        member,
                        "--confirm-no-earlier-snapshots");
                Operator.waitUntil(
                        "the router uses node2",
                        () -> router.getAdminClient().fetchText("/metrics").contains("node_healthy{node=\"node2\"} 1"));
                first.kill();
                Path memberFiles = Files.createDirectory(directory.resolve("saved"));
                copyCredentials(directory.resolve("node1/node"), memberFiles.resolve("node"));
                copyCredentials(directory.resolve("router1/router"), directory.resolve("node1/node"));
                first.start();
                Operator.waitForLogMessage(second, "OU=router");

                first.kill();
                copyCredentials(memberFiles.resolve("node"), directory.resolve("node1/node"));
                enlarged.start();
                runBlipDb(0, "member", "remove", formatConfigOption(second), "node1");
                first.kill();

                assertThat(executeSql(session, "SELECT @@hostname, @cart")).containsExactly("node2", "kept");
            }
        }
    }

    @Test
    void badInputIsRefusedAndWritesNothing() throws Exception {
        assertThat(addRouter(1, "app", "127.0.0.1:6446")).contains(directory.toString());
        Operator.createCluster(directory, 1);
        assertThat(addRouter(1, "../app", "127.0.0.1:6446")).contains("router name");
        assertThat(addRouter(1, "node1", "127.0.0.1:6446")).contains("already");
        assertThat(addRouter(1, "app", "127.0.0.1:70000")).contains("--listen must have the form HOST:PORT");
        assertThat(addRouter(1, "app", "127.0.0.1:6446", "--admin-listen=127.0.0.1:6446"))
                .contains("both");
        assertThat(directory.resolve("app")).doesNotExist();

        Path file = directory.resolve("app/router.toml");
        assertThat(runBlipDb(1, "router", "start", "--config", file)).contains(file.toString());
        try (ServerSocket occupant = new ServerSocket(FreePorts.findPort(), 1, InetAddress.getLoopbackAddress())) {
            addRouter(0, "app", "127.0.0.1:" + occupant.getLocalPort());
            assertThat(runBlipDb(1, "router", "start", "--config", file)).contains("cannot listen");
        }
        Files.writeString(file, "thread = 2\n" + Files.readString(file));
        assertThat(runBlipDb(1, "router", "start", "--config", file)).contains("'thread'");
    }

    @Test
    void routerIsAddedToAListWithoutAFinalNewline() throws Exception {
        Operator.createCluster(directory, 1);
        Files.writeString(directory.resolve("routers.toml"), "[[router]]\nname = \"app1\"\nhost = \"127.0.0.1\"");

        addRouter(0, "app2", "127.0.0.1:6446");

        runBlipDb(0, "certificate", "reissue", "--output-dir", directory);
    }

    private static void copyCredentials(Path sourceStem, Path targetStem) throws IOException {
        for (String extension : List.of(".pem", ".key")) {
            Files.copy(
                    Path.of(sourceStem + extension),
                    Path.of(targetStem + extension),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private String addRouter(int expectedExitCode, String name, String listenAddress, String... options)
            throws Exception {
        Object[] arguments = {
            "config", "add-router", "--output-dir", directory, "--name", name, "--listen", listenAddress
        };
        return runBlipDb(expectedExitCode, ObjectArrays.concat(arguments, options, Object.class));
    }
}
