package io.blipdb.testkit.fault.host;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the cores of this process among the nodes and the load generator, so that they do not compete. */
public final class CoreAllocation {
    private static final int MINIMUM_CORES_PER_NODE = 2;

    private final List<Integer> cores = new ArrayList<>();
    private final int nodeCount;
    private final int coresPerNode;

    /** Leaves a sixth of the cores or more to the load generator. With too few cores, every process gets all. */
    public CoreAllocation(int nodeCount) throws IOException {
        String affinity = SystemCommands.runCommand(
                "taskset", "--cpu-list", "--pid", ProcessHandle.current().pid());
        for (String range : Splitter.on(',').split(affinity.substring(affinity.lastIndexOf(' ') + 1))) {
            List<Integer> bounds =
                    Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
            IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).forEach(cores::add);
        }
        this.nodeCount = nodeCount;
        this.coresPerNode = (cores.size() - cores.size() / 6) / nodeCount;
    }

    public List<Integer> getAllCores() {
        return List.copyOf(cores);
    }

    public List<Integer> getNodeCores(int nodeIndex) {
        return getShare(nodeIndex * coresPerNode, (nodeIndex + 1) * coresPerNode);
    }

    public List<Integer> getClientCores() {
        return getShare(nodeCount * coresPerNode, cores.size());
    }

    /** Returns the prefix that runs a command on {@code cores}. */
    public static List<String> getCommandPrefix(List<Integer> cores) {
        return List.of("taskset", "--cpu-list", formatCores(cores));
    }

    /** Moves every thread of a running process to {@code cores}. */
    public static void setAffinity(long processId, List<Integer> cores) throws IOException {
        // One call per thread, since "taskset --all-tasks" stops at a thread that has just ended.
        SystemCommands.runCommand(
                "sh",
                "-c",
                "cd /proc/$1/task && for task in *; do taskset -cp $0 $task; done; taskset -cp $0 $1",
                formatCores(cores),
                processId);
    }

    private List<Integer> getShare(int fromIndex, int toIndex) {
        return coresPerNode < MINIMUM_CORES_PER_NODE ? getAllCores() : List.copyOf(cores.subList(fromIndex, toIndex));
    }

    private static String formatCores(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
