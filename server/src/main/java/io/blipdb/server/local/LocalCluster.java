package io.blipdb.server.local;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.ConfigGenerator;
import io.blipdb.server.config.ConfigReader;
import io.blipdb.server.config.LearnerGenerator;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.MemberConfig.Ports;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.SecretFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** The nodes whose configurations lie in one directory, each run as a process through the {@code blipdb} launcher. */
public final class LocalCluster implements Closeable {
    /** Covers a first build, and log replay on a loaded machine. */
    public static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    private static final int ZONE_COUNT = 3;

    private interface NodeAction {
        void run(LocalNode node) throws IOException;
    }

    private final List<LocalNode> nodes;

    private final List<LocalNode> learners = new CopyOnWriteArrayList<>();

    private LocalCluster(List<LocalNode> allNodes) {
        nodes = allNodes.stream()
                .filter(node -> node.getConfig().learner() == null)
                .toList();
        allNodes.stream().filter(node -> node.getConfig().learner() != null).forEach(learners::add);
    }

    /**
     * Generates {@code nodeCount} members on free loopback ports, with a random root password and no warm-up. Starts
     * nothing.
     */
    public static LocalCluster create(Path directory, int nodeCount) throws IOException {
        return create(
                directory,
                createLoopbackMembers(nodeCount),
                SecretFiles.generateSecret(),
                Map.of("warm_up_timeout", "\"0s\""));
    }

    /** Generates a cluster as {@link ConfigGenerator#generateCluster} does. Starts nothing. */
    public static LocalCluster create(
            Path directory, List<MemberConfig> members, String rootPassword, Map<String, String> settings)
            throws IOException {
        ConfigGenerator.generateCluster(directory, members, rootPassword, settings);
        return open(directory);
    }

    public static boolean existsIn(Path directory) throws IOException {
        return !listConfigFiles(directory).isEmpty();
    }

    public static LocalCluster open(Path directory) throws IOException {
        List<LocalNode> nodes = new ArrayList<>();
        for (Path file : listConfigFiles(directory)) {
            nodes.add(new LocalNode(ConfigReader.readConfig(file)));
        }
        checkArgument(!nodes.isEmpty(), "no cluster in %s", directory.toAbsolutePath());
        nodes.sort(Comparator.comparingInt(node -> node.getMember().id()));
        return new LocalCluster(nodes);
    }

    /** Returns members named {@code node1} and up, on free ports of 127.0.0.1. */
    public static List<MemberConfig> createLoopbackMembers(int nodeCount) throws IOException {
        List<MemberConfig> members = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            members.add(createMember(index, nodeCount, "127.0.0.1", FreePorts.findPorts()));
        }
        return members;
    }

    /** Returns the member at {@code index} of {@code nodeCount} that fill three zones in order: 2+2+1 for five. */
    public static MemberConfig createMember(int index, int nodeCount, String host, Ports ports) {
        char zoneLetter = (char) ('a' + getZoneIndex(index, nodeCount));
        return new MemberConfig(index, "node" + (index + 1), host, "zone-" + zoneLetter, 1, ports);
    }

    /** Returns the zone in which {@link #createMember} puts the member at {@code index}. */
    public static int getZoneIndex(int index, int nodeCount) {
        return index * ZONE_COUNT / nodeCount;
    }

    /** Returns the members in the order of their ids. */
    public List<LocalNode> getNodes() {
        return nodes;
    }

    public List<LocalNode> getLearners() {
        return List.copyOf(learners);
    }

    /** Returns the members, and then the replicas. */
    public List<LocalNode> getServingNodes() {
        return getAllNodes().stream().filter(node -> !node.isStandby()).toList();
    }

    /** Returns the members, and then the replicas and standbys. */
    public List<LocalNode> getAllNodes() {
        return Stream.concat(nodes.stream(), learners.stream()).toList();
    }

    /** Generates a replica or standby on free loopback ports. {@code options} are like ",pool=reports". Starts nothing. */
    public LocalNode addLearner(LearnerRole role, String name, String options) throws IOException {
        return addLearner(role, name + "=127.0.0.1" + options, FreePorts.findPorts(), Map.of());
    }

    /** Generates a replica or standby with the timeouts of the first member. Starts nothing. */
    public LocalNode addLearner(LearnerRole role, String specification, Ports ports, Map<String, String> settings)
            throws IOException {
        NodeConfig first = nodes.getFirst().getConfig();
        Path directory = first.file().resolveSibling("..").normalize();
        Map<String, String> allSettings = new HashMap<>(settings);
        allSettings.put("handover_timeout", formatDuration(first.handoverTimeout()));
        allSettings.put("eviction_timeout", formatDuration(first.evictionTimeout()));
        allSettings.put("warm_up_timeout", formatDuration(first.sql().warmUpTimeout()));
        Learner learner = LearnerGenerator.generateLearner(
                directory,
                role,
                "%s,sql_port=%d,peer_port=%d,admin_port=%d"
                        .formatted(specification, ports.sql(), ports.peer(), ports.admin()),
                allSettings);
        learners.add(
                new LocalNode(ConfigReader.readConfig(ConfigGenerator.getConfigFile(directory, learner.getName()))));
        return learners.getLast();
    }

    public LocalNode getNode(String name) {
        return getAllNodes().stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node named '" + name + "'"));
    }

    public String readRootPassword() throws IOException {
        return nodes.getFirst().getConfig().getCredentials().readRootPassword();
    }

    /** Starts the nodes that are not running and waits until all are ready. Fails as soon as one exits. */
    public void start() throws IOException {
        for (LocalNode node : getAllNodes()) {
            node.start();
        }
        runOnAllNodes(node -> node.awaitReady(READY_TIMEOUT));
    }

    /** Shuts all nodes down gracefully. */
    public void stop() throws IOException {
        runOnAllNodes(LocalNode::stop);
    }

    /** Kills all nodes at once. They can be started again. */
    public void kill() throws IOException {
        runOnAllNodes(LocalNode::kill);
    }

    /** Kills all nodes and keeps their files. */
    @Override
    public void close() throws IOException {
        kill();
    }

    private static String formatDuration(Duration duration) {
        return "\"%dms\"".formatted(duration.toMillis());
    }

    private static List<Path> listConfigFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> child.resolve(NodeConfig.FILE_NAME))
                    .filter(Files::isRegularFile)
                    .toList();
        }
    }

    private void runOnAllNodes(NodeAction action) throws IOException {
        List<ListenableFuture<LocalNode>> results = new ArrayList<>();
        for (LocalNode node : getAllNodes()) {
            results.add(Futures.submit(
                    () -> {
                        action.run(node);
                        return node;
                    },
                    Thread::startVirtualThread));
        }
        try {
            Uninterruptibles.getUninterruptibly(Futures.allAsList(results));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        }
    }
}
