package io.blipdb.storage.index;

import com.google.common.primitives.Ints;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Allocates the nodes of a {@link KeyTree} in large arrays. A node is therefore one CPU cache miss away from its id,
 * and the garbage collector traces none. Each reuse of retired nodes starts a new generation, and a reader repeats a
 * search during which the generation changed.
 */
final class NodePool {
    static final int WORDS_PER_NODE = 48;

    /** Keeps a chunk below 256 KiB, the limit of ZGC's small pages. */
    private static final int CHUNK_SHIFT = 9;

    private static final int NODES_PER_CHUNK = 1 << CHUNK_SHIFT;

    /**
     * Large enough that searches are seldom repeated, and small enough that reused nodes are still in the CPU cache.
     */
    private static final int MIN_RECYCLED_COUNT = 32;

    private volatile long[][] chunks = new long[0][];
    private volatile long generation;
    private int nodeCount;

    /** The reusable nodes, followed by the nodes that were retired in this generation. */
    private int[] unusedNodes = new int[0];

    private int reusableCount;
    private int unusedCount;

    /** Returns the index of the first word of {@code node} in {@link #getWords}. */
    static int getOffset(int node) {
        return (node & (NODES_PER_CHUNK - 1)) * WORDS_PER_NODE;
    }

    long[] getWords(int node) {
        return chunks[node >>> CHUNK_SHIFT];
    }

    long getGeneration() {
        return generation;
    }

    /** Returns whether no node was reused since {@link #getGeneration} returned {@code expectedGeneration}. */
    boolean isGeneration(long expectedGeneration) {
        VarHandle.acquireFence();
        return generation == expectedGeneration;
    }

    int allocateNode() {
        if (reusableCount > 0) {
            int node = unusedNodes[--reusableCount];
            unusedNodes[reusableCount] = unusedNodes[--unusedCount];
            return node;
        }
        if (nodeCount % NODES_PER_CHUNK == 0) {
            long[][] extended = Arrays.copyOf(chunks, chunks.length + 1);
            extended[extended.length - 1] = new long[NODES_PER_CHUNK * WORDS_PER_NODE];
            chunks = extended;
        }
        return nodeCount++;
    }

    /** Leaves {@code node} unchanged until {@link #recycleNodes}. */
    void retireNode(int node) {
        unusedNodes = Ints.ensureCapacity(unusedNodes, unusedCount + 1, MIN_RECYCLED_COUNT);
        unusedNodes[unusedCount++] = node;
    }

    /** No retired node may be reachable from the root. */
    void recycleNodes() {
        if (unusedCount - reusableCount >= MIN_RECYCLED_COUNT) {
            long nextGeneration = generation + 1;
            generation = nextGeneration;
            VarHandle.storeStoreFence();
            reusableCount = unusedCount;
        }
    }
}
