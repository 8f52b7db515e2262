package io.blipdb.storage.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * A B+tree from keys to 40-bit references, without deletion. One thread at a time writes, and readers never wait for
 * it. A full node is replaced by two copies, so a search sees every write that ended before the search began.
 */
public final class KeyTree {
    public static final long NO_REFERENCE = -1;

    /** The number of keys that descend together. Their nodes fit in the first-level CPU cache. */
    private static final int GROUP_SIZE = 32;

    /** Higher levels have so few nodes that they stay in the CPU cache. */
    private static final int PREFETCHED_LEVEL_COUNT = 3;

    /** Creates the reference that replaces {@code previousReference}, which is NO_REFERENCE for a new key. */
    @FunctionalInterface
    public interface ReferenceFactory {
        long createReference(int keyIndex, long previousReference);
    }

    /** Leaves have level 0. */
    private record Root(int node, int level) {}

    private record Split(int left, int right) {}

    private final NodePool pool = new NodePool();
    private final KeyResolver resolver;
    private final NodeTable nodes;
    private final int[] groupNodes = new int[GROUP_SIZE];
    private final long[] prefetchResults = new long[GROUP_SIZE];
    private volatile Root root;

    public KeyTree(KeyResolver resolver) {
        this.resolver = resolver;
        this.nodes = new NodeTable(pool, resolver);
        this.root = new Root(nodes.createNode(NO_REFERENCE), 0);
    }

    public long getSizeBytes() {
        return pool.getSizeBytes();
    }

    /** Returns the reference of {@code key}, or NO_REFERENCE. */
    public long findReference(SearchKey key) {
        return searchKey(key, false);
    }

    /** Returns the reference of the greatest key at or before {@code key}, or NO_REFERENCE. */
    public long findFloorReference(SearchKey key) {
        return searchKey(key, true);
    }

    /** Visits all references in key order. No write may run concurrently. */
    public void forEachReference(LongConsumer consumer) {
        visitNode(root.node(), root.level(), consumer);
    }

    /** Adds or replaces the keys with the indexes below {@code keyCount}, in that order. */
    public void putKeys(int keyCount, IntFunction<byte[]> keys, ReferenceFactory factory) {
        for (int startIndex = 0; startIndex < keyCount; startIndex += GROUP_SIZE) {
            var group = new SearchKey[Math.min(GROUP_SIZE, keyCount - startIndex)];
            for (int index = 0; index < group.length; index++) {
                group[index] = SearchKey.of(keys.apply(startIndex + index));
            }
            pool.recycleNodes();
            findLeaves(group);
            for (int index = 0; index < group.length; index++) {
                putKey(group[index], groupNodes[index], factory, startIndex + index);
            }
        }
    }

    NodePool getPool() {
        return pool;
    }

    NodeTable getNodes() {
        return nodes;
    }

    SearchKey readKey(long reference) {
        return SearchKey.of(resolver.readKey(reference));
    }

    /**
     * Returns the node of {@code level} whose range holds {@code key} if {@code inclusive}, or else its predecessor.
     */
    int findNode(SearchKey key, boolean inclusive, int level) {
        Root start = root;
        int node = start.node();
        for (int remainingCount = start.level() - level; remainingCount > 0; remainingCount--) {
            node = findChild(node, key, inclusive);
        }
        return node;
    }

    private long searchKey(SearchKey key, boolean floor) {
        while (true) {
            long generation = pool.getGeneration();
            int leaf = findNode(key, true, 0);
            long permutation = nodes.getPermutation(leaf);
            int searchResult = nodes.findRank(leaf, permutation, key);
            int rank = searchResult < 0 && floor ? ~searchResult - 1 : searchResult;
            long reference = rank < 0 ? NO_REFERENCE : nodes.getReference(leaf, permutation, rank);
            if (pool.isGeneration(generation)) {
                return reference;
            }
        }
    }

    private int findChild(int node, SearchKey key, boolean inclusive) {
        while (true) {
            long permutation = nodes.getPermutation(node);
            int searchResult = nodes.findRank(node, permutation, key);
            int rank = searchResult < 0 ? ~searchResult - 1 : inclusive ? searchResult : searchResult - 1;
            int child = nodes.getChild(node, permutation, Math.max(0, rank));
            // After a split, the slot holds only the left half of the child that the permutation describes.
            if (nodes.getPermutation(node) == permutation) {
                return child;
            }
        }
    }

    private void visitNode(int node, int level, LongConsumer consumer) {
        long permutation = nodes.getPermutation(node);
        for (int rank = 0; rank < NodeTable.getKeyCount(permutation); rank++) {
            if (level == 0) {
                consumer.accept(nodes.getReference(node, permutation, rank));
            } else {
                visitNode(nodes.getChild(node, permutation, rank), level - 1, consumer);
            }
        }
    }

    /** Moves all keys down one level at a time, so that their CPU cache misses overlap. */
    private void findLeaves(SearchKey[] group) {
        Arrays.fill(groupNodes, root.node());
        for (int level = root.level() - 1; level >= 0; level--) {
            for (int index = 0; index < group.length; index++) {
                groupNodes[index] = findChild(groupNodes[index], group[index], true);
            }
            for (int index = 0; index < group.length && level < PREFETCHED_LEVEL_COUNT; index++) {
                prefetchResults[index] = nodes.prefetchNode(groupNodes[index]);
            }
        }
    }

    private void putKey(SearchKey key, int foundLeaf, ReferenceFactory factory, int keyIndex) {
        // An earlier key of the group may have replaced the leaf, but only if it is full.
        int leaf = nodes.isFull(foundLeaf) ? findNode(key, true, 0) : foundLeaf;
        long permutation = nodes.getPermutation(leaf);
        int rank = nodes.findRank(leaf, permutation, key);
        long reference = factory.createReference(
                keyIndex, rank < 0 ? NO_REFERENCE : nodes.getReference(leaf, permutation, rank));
        if (rank >= 0) {
            nodes.setReference(leaf, rank, reference);
        } else if (nodes.isFull(leaf)) {
            splitNode(key, leaf, 0, ~rank, new NodeSlot(key.high(), key.low(), reference));
        } else {
            nodes.insertSlot(leaf, ~rank, new NodeSlot(key.high(), key.low(), reference));
        }
    }

    /** Replaces the full {@code node} on the path of {@code key} by two that also hold {@code slot} at {@code rank}. */
    @CanIgnoreReturnValue
    private Split splitNode(SearchKey key, int node, int level, int rank, NodeSlot slot) {
        int splitRank = nodes.chooseSplitRank(node, rank);
        int left = nodes.copyRange(node, 0, splitRank);
        int right = nodes.copyRange(node, splitRank, NodeTable.CAPACITY);
        if (rank <= splitRank && splitRank < NodeTable.CAPACITY) {
            nodes.insertSlot(left, rank, slot);
        } else {
            nodes.insertSlot(right, rank - splitRank, slot);
        }
        nodes.setEndReference(left, nodes.getReference(right, nodes.getPermutation(right), 0));
        pool.retireNode(node);
        if (level == root.level()) {
            addRoot(left, right);
        } else {
            linkChildren(key, level + 1, left, right);
        }
        return new Split(left, right);
    }

    private void linkChildren(SearchKey key, int parentLevel, int left, int right) {
        int parent = findNode(key, true, parentLevel);
        int searchResult = nodes.findRank(parent, nodes.getPermutation(parent), key);
        int rank = searchResult < 0 ? ~searchResult - 1 : searchResult;
        // This order keeps every key reachable: the full node serves the left range until it is replaced.
        if (nodes.isFull(parent)) {
            Split parents = splitNode(key, parent, parentLevel, rank + 1, nodes.createSeparator(right));
            int leftCount = NodeTable.getKeyCount(nodes.getPermutation(parents.left()));
            parent = rank < leftCount ? parents.left() : parents.right();
            rank = rank < leftCount ? rank : rank - leftCount;
        } else {
            nodes.insertSlot(parent, rank + 1, nodes.createSeparator(right));
        }
        nodes.setChild(parent, rank, left);
    }

    private void addRoot(int left, int right) {
        int node = nodes.createNode(NO_REFERENCE);
        long leftPayload = nodes.createSeparator(left).payload();
        nodes.insertSlot(node, 0, new NodeSlot(SearchKey.EMPTY.high(), SearchKey.EMPTY.low(), leftPayload));
        nodes.insertSlot(node, 1, nodes.createSeparator(right));
        int level = root.level() + 1;
        root = new Root(node, level);
    }
}
