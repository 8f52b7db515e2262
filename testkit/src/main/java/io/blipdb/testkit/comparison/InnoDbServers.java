package io.blipdb.testkit.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.blipdb.bench.client.Target;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The MariaDB or MySQL server processes of one cluster, one on each host. */
final class InnoDbServers {
    static final String USER = "bench";

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final TestHosts hosts;
    private final List<Process> processes = new ArrayList<>();
    private final String password = UUID.randomUUID().toString().substring(0, 23);

    /** Writes each node's option file from {@code innodb.cnf} and the resource {@code templateName}. */
    InnoDbServers(TestHosts hosts, String templateName, boolean separateVolumes) throws IOException {
        this.hosts = hosts;
        String template = readTemplate("innodb.cnf") + readTemplate(templateName);
        String peers = listEndpoints(4567).stream().map(HostAndPort::toString).collect(Collectors.joining(","));
        for (int nodeIndex = 0; nodeIndex < hosts.getNodeCount(); nodeIndex++) {
            Path directory = Files.createDirectories(getDirectory(nodeIndex));
            if (separateVolumes) {
                hosts.mountVolume(nodeIndex, directory);
            }
            Files.writeString(
                    directory.resolve("my.cnf"),
                    template.replace("{directory}", directory.toString())
                            .replace("{address}", hosts.getNetwork().getAddress(nodeIndex))
                            .replace("{number}", Integer.toString(nodeIndex + 1))
                            .replace("{peers}", peers));
        }
    }

    Path getDirectory(int nodeIndex) {
        return hosts.getDirectory().resolve("n" + nodeIndex).toAbsolutePath();
    }

    String getDefaultsOption(int nodeIndex) {
        return "--defaults-file=" + getDirectory(nodeIndex).resolve("my.cnf");
    }

    String getPassword() {
        return password;
    }

    String formatCreateUser() {
        return "CREATE USER " + USER + " IDENTIFIED BY '" + password + "'; GRANT ALL ON *.* TO " + USER + ";";
    }

    /** Starts the next node and returns once it answers a query on a table. */
    void startServer(int nodeIndex, String program, String... options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(hosts.getCommandPrefix(nodeIndex));
        command.addAll(List.of(program, getDefaultsOption(nodeIndex)));
        command.addAll(List.of(options));
        Path logFile = getDirectory(nodeIndex).resolve("server.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        hosts.registerTeardown(() -> process.destroyForcibly().onExit().join());
        processes.add(process);
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (true) {
            try {
                executeAsRoot(nodeIndex, "SELECT COUNT(*) FROM mysql.db");
                return;
            } catch (IOException notReady) {
                if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
                    throw new IOException(program + " did not start:\n" + Files.readString(logFile), notReady);
                }
                Thread.sleep(200);
            }
        }
    }

    /** Runs {@code sql} over the node's Unix socket and returns the rows as text. */
    String executeAsRoot(int nodeIndex, String sql) throws IOException {
        return SystemCommands.runCommand(
                "mariadb",
                "--no-defaults",
                "--user=root",
                "--skip-column-names",
                "--socket=" + getDirectory(nodeIndex).resolve("sql.sock"),
                "--execute=" + sql);
    }

    ClusterUnderTest describeCluster() {
        return new ClusterUnderTest(
                new Target(listEndpoints(3306), USER, password, "onsale", null),
                processes.stream().map(Process::pid).toList());
    }

    private List<HostAndPort> listEndpoints(int port) {
        return IntStream.range(0, hosts.getNodeCount())
                .mapToObj(nodeIndex -> HostAndPort.fromParts(hosts.getNetwork().getAddress(nodeIndex), port))
                .toList();
    }

    private static String readTemplate(String name) throws IOException {
        return Resources.toString(Resources.getResource(InnoDbServers.class, name), UTF_8);
    }
}
