package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.runBlipDb;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.LocalRouters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRotationTest {
    @TempDir
    Path directory;

    @TempDir
    Path oldFiles;

    @Test
    void lostAuthorityIsReplacedUnderLoadAndItsCertificatesAreThenRefused() throws Exception {
        Path authorityFile = directory.resolve("ca.pem");
        try (LocalCluster cluster = Operator.createCluster(directory, 3);
                LocalRouters routers = new LocalRouters(cluster, 1)) {
            LocalNode first = cluster.getNode("node1");
            Path oldAuthorityFile = Files.copy(authorityFile, oldFiles.resolve("old-ca.pem"));
            Files.delete(directory.resolve("ca.key"));
            cluster.start();
            routers.start();
            try (BookingWriter writer = new BookingWriter(cluster.getNodes())) {
                installStep("add-authority", cluster, routers, writer);
                // These trust the new authority, so that only the peers can refuse the connection.
                copyCredentials(directory.resolve("node1"), oldFiles);
                installStep("reissue", cluster, routers, writer);
                installStep("remove-old-authority", cluster, routers, writer);
                assertThat(connectWithVerification(1, first, oldAuthorityFile)).contains("certificate verify failed");

                first.stop();
                copyCredentials(oldFiles, directory.resolve("node1"));
                Files.delete(first.getLogFile());
                first.start();
                Operator.waitForLogMessage(cluster.getNode("node2"), "TLS failed");
                Operator.waitForLogMessage(first, "waiting for node2, node3");
                writer.assertNothingLost(cluster.getNode("node2"));
            }
        }
    }

    private void installStep(String step, LocalCluster cluster, LocalRouters routers, BookingWriter writer)
            throws Exception {
        assertThat(runBlipDb(0, "certificate", step, "--output-dir", directory))
                .containsPattern("For each router.*" + (step.equals("reissue") ? "router.key" : "ca.pem"));
        for (LocalNode node : cluster.getNodes()) {
            connectWithVerification(0, node, directory.resolve("ca.pem"));
            node.stop();
            node.start();
            writer.waitForCommits();
            node.awaitReady(LocalCluster.READY_TIMEOUT);
            connectWithVerification(0, node, directory.resolve("ca.pem"));
        }
        // The router still has the files of the previous step.
        HostAndPort routerAddress = routers.listClientEndpoints().getFirst();
        connectWithVerification(0, routerAddress.getPort(), directory.resolve("ca.pem"));
        routers.close();
        routers.start();
        connectWithVerification(0, routerAddress.getPort(), directory.resolve("ca.pem"));
    }

    private static void copyCredentials(Path source, Path target) throws Exception {
        for (String name : List.of("ca.pem", "node.pem", "node.key")) {
            Files.copy(source.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private static String connectWithVerification(int expectedExitCode, LocalNode node, Path authorityFile)
            throws Exception {
        return connectWithVerification(
                expectedExitCode, node.getMember().ports().sql(), authorityFile);
    }

    private static String connectWithVerification(int expectedExitCode, int port, Path authorityFile) throws Exception {
        return Operator.runProcess(
                expectedExitCode,
                new ProcessBuilder(
                        Operator.HOME.resolve("build/tools/mysql/bin/mysql").toString(),
                        "--no-defaults",
                        "--host=127.0.0.1",
                        "--port=" + port,
                        "--user=root",
                        "--password=" + Operator.ROOT_PASSWORD,
                        "--ssl-mode=VERIFY_IDENTITY",
                        "--ssl-ca=" + authorityFile,
                        "--execute=DO 1"));
    }
}
