package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.MemberConfig.Ports;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.server.local.FreePorts;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalProcess;
import io.blipdb.server.local.LocalRouter;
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
    private static final int DEFAULT_ROUTER_PORT = 6446;
    private static final int DEFAULT_ROUTER_ADMIN_PORT = 7446;
    private static final String ROUTER_NAME = "router";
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
            description =
                    "Create the cluster if needed, start its stopped nodes and its router, and wait until all are ready.")
    int startCluster(
            @Option(names = "--nodes", paramLabel = "N", description = "Nodes in a new cluster. Default: 5.") @Nullable
                    Integer nodeCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "PORT",
                            description = "The first of consecutive SQL ports. Default: 3307.")
                    @Nullable
                    Integer basePort,
            @Option(
                            names = "--replicas",
                            paramLabel = "N",
                            description = "Add replicas until there are this many. Default: 0.")
                    int replicaCount)
            throws IOException {
        checkArgument(
                replicaCount >= 0 && replicaCount <= Member.ID_LIMIT,
                "--replicas must be 0 to %s, got %s",
                Member.ID_LIMIT,
                replicaCount);
        LocalCluster cluster = LocalCluster.existsIn(directory)
                ? LocalCluster.open(directory)
                : createCluster(
                        requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
                        requireNonNullElse(basePort, DEFAULT_BASE_PORT));
        NodeConfig first = cluster.getNodes().getFirst().getConfig();
        checkUnchanged("--nodes", nodeCount, cluster.getNodes().size());
        checkUnchanged("--base-port", basePort, first.local().ports().sql());
        addReplicas(cluster, replicaCount);
        LocalRouter router = findRouter().isPresent()
                ? findRouter().orElseThrow()
                : createRouter(first.local().ports().sql());
        startStoppedProcesses(cluster, router);
        int exitCode = printStatus();
        System.out.printf(
                "%nTo connect:%n  export %s=$(cat '%s')%n",
                RootPassword.VARIABLE_NAME, first.getCredentials().getRootPasswordFile());
        System.out.printf(
                "  mysql -h %s -P %d -u root -p\"$%s\"%n",
                router.getConfig().listenAddress().getHost(),
                router.getConfig().listenAddress().getPort(),
                RootPassword.VARIABLE_NAME);
        return exitCode;
    }

    @Command(name = "status", description = "Show each node's state. The exit code is 0 only if all are ready.")
    int printStatus() throws IOException {
        TextTable table = new TextTable("NAME", "ZONE", "PID", "SQL", "STATUS PAGE", "STATE");
        boolean areAllReady = true;
        List<LocalNode> nodes = LocalCluster.open(directory).getAllNodes();
        Optional<LocalRouter> router = findRouter();
        if (router.isPresent()) {
            RouterConfig config = router.orElseThrow().getConfig();
            areAllReady = addStatusRow(
                    table, router.orElseThrow(), "-", config.listenAddress(), config.adminAddress() + "/metrics");
        }
        for (LocalNode node : nodes) {
            MemberConfig member = node.getMember();
            areAllReady &= addStatusRow(
                    table,
                    node,
                    member.zone(),
                    member.getSqlAddress(),
                    member.getAdminAddress().toString());
        }
        table.printRows();
        return areAllReady ? 0 : 1;
    }

    @Command(name = "stop", description = "Shut all nodes down gracefully and keep their data.")
    void stopCluster() throws IOException {
        LocalCluster cluster = LocalCluster.open(directory);
        Optional<LocalRouter> router = findRouter();
        if (router.isPresent()) {
            router.orElseThrow().stop();
        }
        cluster.stop();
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

    private static void addReplicas(LocalCluster cluster, int replicaCount) throws IOException {
        int basePort = cluster.getNodes().getFirst().getMember().ports().sql();
        for (int index = 0; index < replicaCount; index++) {
            String name = "replica" + (index + 1);
            if (cluster.getLearners().stream().noneMatch(node -> node.getName().equals(name))) {
                String zone = cluster.getNodes()
                        .get(index % cluster.getNodes().size())
                        .getMember()
                        .zone();
                var _ = cluster.addLearner(
                        LearnerRole.REPLICA,
                        name + "=127.0.0.1,zone=" + zone,
                        new Ports(
                                findPortOutside(basePort, Member.ID_LIMIT),
                                findPortOutside(basePort, Member.ID_LIMIT),
                                findPortOutside(basePort, Member.ID_LIMIT)),
                        Map.of());
            }
        }
    }

    private Optional<LocalRouter> findRouter() throws IOException {
        Path file = directory.resolve(ROUTER_NAME).resolve(RouterConfig.FILE_NAME);
        return Files.exists(file) ? Optional.of(new LocalRouter(RouterConfig.read(file))) : Optional.empty();
    }

    private LocalRouter createRouter(int basePort) throws IOException {
        return basePort == DEFAULT_BASE_PORT
                ? LocalRouter.create(
                        directory,
                        ROUTER_NAME,
                        FreePorts.findPort(DEFAULT_ROUTER_PORT),
                        FreePorts.findPort(DEFAULT_ROUTER_ADMIN_PORT))
                : LocalRouter.create(
                        directory,
                        ROUTER_NAME,
                        findPortOutside(basePort, Member.ID_LIMIT),
                        findPortOutside(basePort, Member.ID_LIMIT));
    }

    private static int findPortOutside(int firstPort, int portCount) throws IOException {
        int port;
        do {
            port = FreePorts.findPort();
        } while (port >= firstPort && port < firstPort + portCount);
        return port;
    }

    private static void startStoppedProcesses(LocalCluster cluster, LocalRouter router) throws IOException {
        // Detaches a process from the terminal's signals.
        List<String> detachPrefix = List.of(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
        List<LocalProcess> stoppedProcesses = new ArrayList<>();
        if (router.findProcess().isEmpty()) {
            router.setCommandPrefix(detachPrefix);
            stoppedProcesses.add(router);
        }
        for (LocalNode node : cluster.getAllNodes()) {
            if (node.findProcess().isEmpty()) {
                List<String> prefix = new ArrayList<>(detachPrefix);
                if (node.getConfig().limits().coreCount().isEmpty()) {
                    prefix.addAll(CpuAffinity.getWindowPrefix(
                            cluster.getAllNodes().indexOf(node),
                            cluster.getAllNodes().size()));
                }
                node.setCommandPrefix(prefix);
                stoppedProcesses.add(node);
            }
        }
        try {
            router.start();
            cluster.start();
            router.awaitReady(LocalCluster.READY_TIMEOUT);
        } catch (IOException e) {
            for (LocalProcess process : stoppedProcesses) {
                process.kill();
            }
            throw e;
        }
    }

    /** Returns whether {@code process} is ready. */
    private static boolean addStatusRow(
            TextTable table, LocalProcess process, String zone, HostAndPort sqlAddress, String page)
            throws IOException {
        Optional<String> pid = process.findProcess().map(handle -> Long.toString(handle.pid()));
        String state = pid.isPresent() ? fetchState(process) : "stopped";
        table.addRow(process.getName(), zone, pid.orElse("-"), sqlAddress, "http://" + page, state);
        return state.equals(READY);
    }

    private static String fetchState(LocalProcess process) {
        try {
            process.checkReady();
            return READY;
        } catch (IOException e) {
            return "unavailable: " + e.getMessage();
        }
    }
}
