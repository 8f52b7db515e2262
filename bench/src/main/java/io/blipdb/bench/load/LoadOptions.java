package io.blipdb.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The traffic to generate, over all nodes.
 *
 * @param writeRate write transactions per second
 * @param readsPerWrite reads for each write transaction
 * @param closedLoop ignore {@code writeRate} and keep every connection busy, to find the maximum throughput
 * @param threadCount with a multiple of the node count, each thread serves one node's clients; otherwise all nodes'
 */
public record LoadOptions(
        int writeRate, double readsPerWrite, boolean closedLoop, int connectionsPerNode, int threadCount, long seed) {
    public static final double DEFAULT_READS_PER_WRITE = 20.0 / 3;

    public LoadOptions {
        checkArgument(writeRate > 0, "the write rate must be positive, but is %s", writeRate);
        checkArgument(readsPerWrite >= 0, "reads per write must not be negative, but is %s", readsPerWrite);
        checkArgument(
                threadCount > 0 && connectionsPerNode >= threadCount,
                "the thread count (%s) must be between 1 and the connections per node (%s)",
                threadCount,
                connectionsPerNode);
    }

    /** Returns open-loop options with threads and connections in proportion to {@code writeRate}. */
    public static LoadOptions forRate(int writeRate, long seed) {
        return new LoadOptions(
                writeRate,
                DEFAULT_READS_PER_WRITE,
                false,
                Math.clamp(writeRate / 15, 64, 768),
                Math.clamp(writeRate / 750, 1, 7),
                seed);
    }

    /** Rounds the thread count up to a multiple of {@code nodeCount}, so that no two nodes' clients share a thread. */
    public LoadOptions withThreadsPerNode(int nodeCount) {
        return new LoadOptions(
                writeRate,
                readsPerWrite,
                closedLoop,
                connectionsPerNode,
                Math.ceilDiv(threadCount, nodeCount) * nodeCount,
                seed);
    }

    int countThreadsPerNode(int nodeCount) {
        return threadCount % nodeCount == 0 ? threadCount / nodeCount : threadCount;
    }

    /** Returns a thread's share of the connections of each node that it serves. The first threads take the remainder. */
    int computePoolSize(int threadIndex, int nodeCount) {
        int threadsPerNode = countThreadsPerNode(nodeCount);
        int indexAtNode = threadIndex * threadsPerNode / threadCount;
        return Math.ceilDiv(connectionsPerNode - indexAtNode, threadsPerNode);
    }
}
