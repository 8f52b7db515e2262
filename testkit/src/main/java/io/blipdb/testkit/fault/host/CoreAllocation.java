package io.blipdb.testkit.fault.host;

import io.blipdb.server.local.CpuAffinity;
import java.io.IOException;
import java.util.List;

/** Divides the cores of this process among the nodes and the load generator, so that they do not compete. */
public final class CoreAllocation {
    private static final int MINIMUM_CORES_PER_NODE = 2;

    private final List<Integer> cores;
    private final int nodeCount;
    private final int coresPerNode;

    /**
     * Leaves {@code clientPercent} of the cores or more to the load generator. With too few cores, every process gets
     * all.
     */
    public CoreAllocation(int nodeCount, int clientPercent) throws IOException {
        this.cores = CpuAffinity.readAllowedCores();
        this.nodeCount = nodeCount;
        this.coresPerNode = (cores.size() - cores.size() * clientPercent / 100) / nodeCount;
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

    /** Moves every thread of a running process to {@code cores}. */
    public static void setAffinity(long processId, List<Integer> cores) throws IOException {
        // One call per thread, since "taskset --all-tasks" stops at a thread that has just ended.
        SystemCommands.runCommand(
                "sh",
                "-c",
                "cd /proc/$1/task && for task in *; do taskset -cp $0 $task; done; taskset -cp $0 $1",
                CpuAffinity.formatCores(cores),
                processId);
    }

    private List<Integer> getShare(int fromIndex, int toIndex) {
        return coresPerNode < MINIMUM_CORES_PER_NODE ? getAllCores() : List.copyOf(cores.subList(fromIndex, toIndex));
    }
}
