package io.blipdb.testkit.fault.host;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.blipdb.server.local.CpuAffinity;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Emulates one machine per node on this one: a network namespace, a share of the cores and optionally a volume.
 * Faults act from outside the server. Everything is removed on close, or when the JVM is terminated. Needs root.
 */
public final class TestHosts implements Closeable {
    private static final int DEFAULT_CLIENT_CORE_PERCENT = 17;
    private static final int BUSY_LOOP_COUNT = 16;

    private final Closer teardown = Closer.create();
    private final Map<Integer, LoopVolume> volumes = new TreeMap<>();
    private final Path directory;
    private final int nodeCount;
    private final CoreAllocation cores;
    private final TestNetwork network;

    /** Creates the hosts, with a new directory under {@code parentDirectory} for their files. */
    public TestHosts(int nodeCount, Path parentDirectory) throws IOException {
        this(nodeCount, parentDirectory, DEFAULT_CLIENT_CORE_PERCENT);
    }

    /** Creates hosts that leave at least {@code clientCorePercent} of the cores to the load generator. */
    public TestHosts(int nodeCount, Path parentDirectory, int clientCorePercent) throws IOException {
        checkArgument(SystemCommands.isRoot(), "network namespaces need root; 'blipdb demo' shows blips without it");
        this.nodeCount = nodeCount;
        this.cores = new CoreAllocation(nodeCount, clientCorePercent);
        this.directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "blipdb-hosts");
        teardown.register(() -> MoreFiles.deleteRecursively(directory));
        this.network = teardown.register(new TestNetwork(nodeCount));
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public int getNodeCount() {
        return nodeCount;
    }

    public Path getDirectory() {
        return directory;
    }

    public TestNetwork getNetwork() {
        return network;
    }

    public CoreAllocation getCores() {
        return cores;
    }

    /** Returns the prefix that runs a command on a node's host. */
    public List<String> getCommandPrefix(int nodeIndex) {
        return Stream.concat(
                        network.getCommandPrefix(nodeIndex).stream(),
                        CpuAffinity.getCommandPrefix(cores.getNodeCores(nodeIndex)).stream())
                .toList();
    }

    /** Closes {@code resource} before everything that was created or registered earlier. */
    public synchronized void registerTeardown(Closeable resource) {
        teardown.register(resource);
    }

    /** Confines this process, which generates the load, to the cores that no node uses. */
    public void pinLoadGenerator() throws IOException {
        long processId = ProcessHandle.current().pid();
        CoreAllocation.setAffinity(processId, cores.getClientCores());
        registerTeardown(() -> CoreAllocation.setAffinity(processId, cores.getAllCores()));
    }

    /** Mounts a volume that {@link #stallDisk} can freeze. */
    public synchronized void mountVolume(int nodeIndex, Path mountPoint) throws IOException {
        volumes.put(nodeIndex, teardown.register(new LoopVolume(directory.resolve("volume" + nodeIndex), mountPoint)));
    }

    public synchronized LoopVolume getVolume(int nodeIndex) {
        return requireNonNull(volumes.get(nodeIndex), "mountVolume was not called for the node");
    }

    /** Blocks every write to a node's volume until the result is closed. */
    public Closeable stallDisk(int nodeIndex) throws IOException {
        LoopVolume volume = getVolume(nodeIndex);
        volume.setFrozen(true);
        return () -> volume.setFrozen(false);
    }

    /** Stops a process until the result is closed. Needs no privilege. */
    public static Closeable pauseProcess(long processId) throws IOException {
        SystemCommands.sendSignal("STOP", processId);
        return () -> SystemCommands.sendSignal("CONT", processId);
    }

    /** Makes a node share one of its cores with 16 busy loops until the result is closed. */
    public static Closeable starveProcess(List<Integer> nodeCores, long processId) throws IOException {
        List<String> command = new ArrayList<>(CpuAffinity.getCommandPrefix(nodeCores.subList(0, 1)));
        command.addAll(List.of("sh", "-c", "while kill -0 $PPID; do :; done"));
        Closer recovery = Closer.create();
        recovery.register(() -> CoreAllocation.setAffinity(processId, nodeCores));
        CoreAllocation.setAffinity(processId, nodeCores.subList(0, 1));
        for (int index = 0; index < BUSY_LOOP_COUNT; index++) {
            recovery.register(new ProcessBuilder(command).start()::destroyForcibly);
        }
        return recovery;
    }

    @Override
    public synchronized void close() {
        try (teardown) {
            // A process that is blocked on a frozen volume cannot be killed.
            for (LoopVolume volume : volumes.values()) {
                volume.setFrozen(false);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
