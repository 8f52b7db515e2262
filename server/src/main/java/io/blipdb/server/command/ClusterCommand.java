package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.group.Member;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.MemberConfig.Ports;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code blipdb cluster}. */
@Command(name = "cluster", description = "Run a cluster on this machine, one process per node.")
public final class ClusterCommand {
    private static final int DEFAULT_NODE_COUNT = 5;
    private static final int DEFAULT_BASE_PORT = 3307;
    private static final String READY = "ready";
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The cluster's directory. Default: blipdb-data.")
    Path directory = Path.of("blipdb-data");

    @Command(
            name = "start",
            description = "Create the cluster if needed, start its stopped nodes and wait until all are ready.")
    int startCluster(
            @Option(names = "--nodes", paramLabel = "N", description = "Nodes in a new cluster. Default: 5.") @Nullable
                    Integer nodeCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "PORT",
                            description = "The first of consecutive SQL ports. Default: 3307.")
                    @Nullable
                    Integer basePort)
            throws IOException {
        LocalCluster cluster = LocalCluster.existsIn(directory)
                ? LocalCluster.open(directory)
                : createCluster(
                        requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
                        requireNonNullElse(basePort, DEFAULT_BASE_PORT));
        NodeConfig first = cluster.getNodes().getFirst().getConfig();
        checkUnchanged("--nodes", nodeCount, cluster.getNodes().size());
        checkUnchanged("--base-port", basePort, first.local().ports().sql());
        startStoppedNodes(cluster);
        int exitCode = printStatus();
        System.out.printf(
                "%nTo connect:%n  export %s=$(cat '%s')%n",
                RootPassword.VARIABLE_NAME, first.getCredentials().getRootPasswordFile());
        System.out.printf(
                "  mysql -h %s -P %d -u root -p\"$%s\"%n",
                first.local().host(), first.local().ports().sql(), RootPassword.VARIABLE_NAME);
        return exitCode;
    }

    @Command(name = "status", description = "Show each node's state. The exit code is 0 only if all are ready.")
    int printStatus() throws IOException {
        TextTable table = new TextTable("NODE", "ZONE", "PID", "SQL", "STATUS PAGE", "STATE");
        boolean areAllReady = true;
        for (LocalNode node : LocalCluster.open(directory).getNodes()) {
            Optional<String> pid = node.findProcess().map(process -> Long.toString(process.pid()));
            String state = pid.isPresent() ? fetchState(node) : "stopped";
            MemberConfig member = node.getMember();
            table.addRow(
                    member.name(),
                    member.zone(),
                    pid.orElse("-"),
                    member.getSqlAddress(),
                    "http://" + member.getAdminAddress(),
                    state);
            areAllReady &= state.equals(READY);
        }
        table.printRows();
        return areAllReady ? 0 : 1;
    }

    @Command(name = "stop", description = "Shut all nodes down gracefully and keep their data.")
    void stopCluster() throws IOException {
        LocalCluster.open(directory).stop();
        System.out.println("Stopped the cluster. Its data remains in " + directory + ".");
    }

    private void checkUnchanged(String option, @Nullable Integer requested, int actual) {
        checkArgument(
                requested == null || requested == actual,
                "the cluster in %s has %s %s, not %s; choose another --data-dir for a new cluster",
                directory,
                option,
                actual,
                requested);
    }

    private LocalCluster createCluster(int nodeCount, int basePort) throws IOException {
        checkArgument(
                nodeCount >= 1 && nodeCount <= Member.ID_LIMIT,
                "--nodes must be 1 to %s, got %s",
                Member.ID_LIMIT,
                nodeCount);
        int maxBasePort = Ports.MAX_PORT - nodeCount + 1;
        checkArgument(
                basePort >= 1 && basePort <= maxBasePort, "--base-port must be 1 to %s, got %s", maxBasePort, basePort);
        List<MemberConfig> members = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            int sqlPort = basePort + index;
            checkArgument(FreePorts.isFree(sqlPort), "port %s is in use; choose another --base-port", sqlPort);
            Ports ports = basePort == DEFAULT_BASE_PORT
                    ? new Ports(
                            sqlPort,
                            FreePorts.findPort(Ports.DEFAULT.peer() + 1 + index),
                            FreePorts.findPort(Ports.DEFAULT.admin() + 1 + index))
                    : new Ports(sqlPort, findPortOutside(basePort, nodeCount), findPortOutside(basePort, nodeCount));
            members.add(LocalCluster.createMember(index, nodeCount, "127.0.0.1", ports));
        }
        RootPassword password = RootPassword.readOrGenerate();
        LocalCluster cluster = LocalCluster.create(directory, members, password.value(), Map.of());
        password.printIfGenerated();
        return cluster;
    }

    private static int findPortOutside(int firstPort, int portCount) throws IOException {
        int port;
        do {
            port = FreePorts.findPort();
        } while (port >= firstPort && port < firstPort + portCount);
        return port;
    }

    private static void startStoppedNodes(LocalCluster cluster) throws IOException {
        List<LocalNode> stoppedNodes = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            if (node.findProcess().isEmpty()) {
                // Detaches the node from the terminal's signals.
                List<String> prefix =
                        new ArrayList<>(List.of(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup"));
                if (node.getConfig().limits().coreCount().isEmpty()) {
                    prefix.addAll(CpuAffinity.getWindowPrefix(
                            cluster.getNodes().indexOf(node), cluster.getNodes().size()));
                }
                node.setCommandPrefix(prefix);
                stoppedNodes.add(node);
            }
        }
        try {
            cluster.start();
        } catch (IOException e) {
            for (LocalNode node : stoppedNodes) {
                node.kill();
            }
            throw e;
        }
    }

    private static String fetchState(LocalNode node) {
        try {
            node.getAdminClient().fetchText("/ready");
            return READY;
        } catch (IOException e) {
            return "unavailable: " + e.getMessage();
        }
    }
}
